package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.BackupSummary;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;

/** Writes backup files. Each is a {@link TemporaryFile} that is verified before its rename. */
public final class BackupWriter {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final String QUALIFIER = ".partial";

  private BackupWriter() {}

  /** See {@code Backups.saveBackup}. */
  public static BackupSummary saveBackup(InputStream backup, Path file) throws IOException {
    Path target = file.toAbsolutePath();
    StorageFiles files = new StorageFiles();
    // With a shared name, a call could rename the incomplete file of an overlapping call.
    String qualifier =
        QUALIFIER + "-" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    TemporaryFile temporaryFile = new TemporaryFile(files, target, qualifier);
    deleteTemporaryFiles(target);
    try {
      byte[] bytes;
      do {
        bytes = backup.readNBytes(BUFFER_BYTES);
        temporaryFile.appendBytes(ByteBuffer.wrap(bytes));
      } while (bytes.length == BUFFER_BYTES);
      temporaryFile.syncContent();
      BackupSummary summary = BackupReader.verifyFile(temporaryFile.getPath());
      temporaryFile.renameToTarget();
      StorageFiles.syncDirectory(Objects.requireNonNull(target.getParent()));
      return summary;
    } catch (NoSuchFileException e) {
      throw temporaryFile.getPath().toString().equals(e.getFile())
          ? new IOException(e.getFile() + " was deleted, such as by a later backup to " + file, e)
          : e;
    } finally {
      temporaryFile.deleteFile();
    }
  }

  /** Deletes the files of interrupted calls. An overlapping call that loses its file fails. */
  private static void deleteTemporaryFiles(Path target) throws IOException {
    String pattern =
        Pattern.quote(target + QUALIFIER)
            + "(-[0-9a-f]+)?"
            + Pattern.quote(StorageFiles.TEMPORARY_SUFFIX);
    Path directory = Objects.requireNonNull(target.getParent());
    for (Path path : StorageFiles.listFiles(directory, StorageFiles.TEMPORARY_SUFFIX)) {
      if (path.toString().matches(pattern)) {
        Files.deleteIfExists(path);
      }
    }
  }
}
