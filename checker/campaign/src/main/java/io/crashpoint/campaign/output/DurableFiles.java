package io.crashpoint.campaign.output;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** File operations that survive a power loss once they have returned. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically, through its sibling {@code temporaryName}. */
  public static void writeFile(Path file, InputStream content, String temporaryName)
      throws IOException {
    Path temporary = createDirectories(getParent(file)).resolve(temporaryName);
    Files.copy(content, temporary, StandardCopyOption.REPLACE_EXISTING);
    syncPath(temporary);
    renameFile(temporary, file);
  }

  /**
   * Replaces {@code target} atomically, and creates its directory. Between two file systems, {@code
   * source} is deleted once its copy is durable.
   */
  public static void moveFile(Path source, Path target) throws IOException {
    try {
      renameFile(source, target);
    } catch (AtomicMoveNotSupportedException crossDevice) {
      try (InputStream content = Files.newInputStream(source)) {
        writeFile(target, content, FileManifest.TEMPORARY_NAME);
      }
      deleteFile(source);
    }
  }

  private static void renameFile(Path source, Path target) throws IOException {
    Path directory = createDirectories(getParent(target));
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(directory);
    if (!getParent(source).equals(directory)) {
      syncPath(getParent(source));
    }
  }

  static void deleteFile(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      syncPath(getParent(file));
    }
  }

  static Path createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncPath(parent);
    }
    return directory;
  }

  /** Syncs the content of a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
