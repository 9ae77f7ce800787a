package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.BackupSummary;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;

/** Writes backup files. Each is a {@link TemporaryFile} that is verified before its rename. */
public final class BackupWriter {
  private static final int BUFFER_BYTES = 1 << 20;

  private BackupWriter() {}

  /** See {@code Backups.saveBackup}. */
  public static BackupSummary saveBackup(InputStream backup, Path file) throws IOException {
    Path target = file.toAbsolutePath();
    StorageFiles files = new StorageFiles();
    TemporaryFile temporaryFile = new TemporaryFile(files, target, ".partial");
    // An interrupted call may have left the file.
    temporaryFile.deleteFile();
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
    } finally {
      temporaryFile.deleteFile();
    }
  }
}
