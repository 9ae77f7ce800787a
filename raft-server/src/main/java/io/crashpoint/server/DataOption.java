package io.crashpoint.server;

import io.crashpoint.server.config.ClusterDirectory;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option {@code --data}. */
final class DataOption {
  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's directory.")
  private Path path = Path.of("");

  ClusterDirectory getDirectory() {
    return new ClusterDirectory(path.toAbsolutePath());
  }
}
