package io.crashpoint.server;

import io.crashpoint.raft.BackupSummary;
import io.crashpoint.raft.admin.Backups;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --from}. */
final class RestoreOption {
  @Option(
      names = "--from",
      paramLabel = "FILE",
      description =
          "Start the new cluster with the data of this backup. It gets a new id, peer key and token.")
  private @Nullable Path file;

  boolean isPresent() {
    return file != null;
  }

  /** Creates a cluster in {@code directory}, after it has verified the backup, if there is one. */
  void createCluster(ClusterDirectory directory, ClusterConfig config) throws IOException {
    if (file != null) {
      BackupSummary summary;
      try {
        summary = Backups.verifyBackup(file);
      } catch (IOException exception) {
        throw new IllegalArgumentException(
            "--from " + file + " is refused: " + Main.describeFailure(exception), exception);
      }
      System.out.println(
          "Restoring cluster "
              + summary.clusterId()
              + " through index "
              + summary.lastIndex()
              + " as the new cluster "
              + config.clusterId()
              + ".");
    }
    directory.createCluster(config, file);
  }
}
