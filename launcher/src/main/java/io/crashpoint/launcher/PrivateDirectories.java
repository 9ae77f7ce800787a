package io.crashpoint.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates directories whose files only their owner can reach. */
public final class PrivateDirectories {
  private PrivateDirectories() {}

  /**
   * Creates {@code directory} and its parents, and returns it. An existing directory is restricted
   * too, so {@code directory} must hold only this program's files.
   */
  public static Path createDirectory(Path directory) throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
  }
}
