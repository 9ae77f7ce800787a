package io.crashpoint.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.raft.BackupSummary;
import io.crashpoint.raft.admin.Backups;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.http.ApiClient;
import io.crashpoint.server.http.BackupDownload;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code crashpoint cluster backup}: a linearizable backup of a running cluster. */
@Command(
    name = "backup",
    description =
        "Saves a backup of a running cluster, with every write that was acknowledged before this command started.")
final class ClusterBackupCommand implements Callable<Integer> {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
  private static final long RETRY_INTERVAL_MILLIS = 200;

  /** The most that one attempt counts against RETRY_TIMEOUT, so that a long one is repeated too. */
  private static final Duration MAX_COUNTED_ATTEMPT = Duration.ofSeconds(3);

  @Mixin private DataOption data = new DataOption();
  @Mixin private OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path file = output.getNewFile();
    ClusterDirectory directory = data.getDirectory();
    ClusterConfig config = directory.readConfig();
    ApiClient client = new ApiClient(directory.readClientToken());
    long startNanos = System.nanoTime();
    String failure = "no node that accepts the token is the leader";
    do {
      for (NodeAddress address : config.getAddresses().values()) {
        JsonNode status = client.findStatus(address);
        if (status == null || !isLeader(status, config)) {
          continue;
        }
        long attemptStartNanos = System.nanoTime();
        try (InputStream download = new BackupDownload(client, address)) {
          BackupSummary summary = Backups.saveBackup(download, file);
          System.out.println(
              "Saved cluster "
                  + summary.clusterId()
                  + " through index "
                  + summary.lastIndex()
                  + " as "
                  + file
                  + ".");
          return 0;
        } catch (BackupDownload.NodeException exception) {
          failure = Main.describeFailure(exception);
          startNanos +=
              Math.max(0, System.nanoTime() - attemptStartNanos - MAX_COUNTED_ATTEMPT.toNanos());
        }
      }
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    } while (System.nanoTime() - startNanos < RETRY_TIMEOUT.toNanos());
    throw new IllegalStateException(
        "no backup within "
            + RETRY_TIMEOUT.toSeconds()
            + " s of retries: "
            + failure
            + ". If the cluster cannot serve, stop it and run `crashpoint cluster export`");
  }

  private static boolean isLeader(JsonNode status, ClusterConfig config) {
    UUID clusterId = config.clusterId();
    return status.path("role").asText().equals("leader")
        && (clusterId == null || status.path("cluster_id").asText().equals(clusterId.toString()));
  }
}
