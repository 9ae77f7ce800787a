package io.crashpoint.server;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option {@code --output}. */
final class OutputOption {
  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "The backup: a new file. It appears only once it is complete.")
  private Path file = Path.of("");

  Path getNewFile() {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
        || !Files.isWritable(file.toAbsolutePath().resolveSibling("."))) {
      throw new IllegalArgumentException(
          "--output " + file + " must be a new file in a writable directory");
    }
    return file;
  }
}
