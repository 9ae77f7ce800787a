package io.crashpoint.launcher;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;

/** Creates directories whose files only their owner can reach. */
public final class PrivateDirectories {
  private PrivateDirectories() {}

  /**
   * Creates {@code directory} and its parents, and returns it. An existing directory is restricted
   * too, so {@code directory} must hold only this program's files.
   */
  public static Path createDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    try {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    } catch (FileSystemException exception) {
      // For example a mount point that root owns, whose permissions an administrator has chosen.
      System.getLogger(PrivateDirectories.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "cannot restrict a directory to its owner: {0}",
              exception.getMessage());
    }
    return directory;
  }

  /**
   * Like {@link #createDirectory}, and deletes all that {@code directory} holds. Follows no link.
   */
  public static Path createEmptyDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(createDirectory(directory))) {
      for (Path path : paths.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
    return directory;
  }
}
