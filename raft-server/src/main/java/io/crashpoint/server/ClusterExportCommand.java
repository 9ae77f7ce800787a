package io.crashpoint.server;

import io.crashpoint.raft.DirectorySummary;
import io.crashpoint.raft.ExportOptions;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.admin.Backups;
import io.crashpoint.server.config.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code crashpoint cluster export}: a backup of a cluster that cannot run. */
@Command(
    name = "export",
    description =
        "Saves the newest history in stopped node directories as a backup, and changes none of them. Name all that survive: the writes of an omitted one can be lost.")
final class ClusterExportCommand implements Callable<Integer> {
  @Mixin private OutputOption output = new OutputOption();

  @Option(
      names = "--accept-missing-entries",
      description = "Exports even if a damaged log lacks entries, whose writes are then lost.")
  private boolean acceptMissingEntries;

  @Parameters(
      arity = "1..*",
      paramLabel = "NODE_DIRECTORY",
      description = "Such as kv/A, of any release.")
  private List<Path> directories = List.of();

  @Override
  public Integer call() throws IOException {
    Path file = output.getNewFile();
    // The library does not see the id that release 0.4.0 kept in a file of its own.
    List<UUID> clusterIds = new ArrayList<>();
    for (Path directory : directories) {
      try {
        DirectorySummary summary = Backups.inspectDirectory(directory);
        UUID clusterId = Objects.requireNonNull(ClusterIdentity.findClusterId(directory));
        clusterIds.add(clusterId);
        printSummary(summary, clusterId);
      } catch (IOException exception) {
        throw new IllegalArgumentException(
            "cannot read " + directory + ": " + Main.describeFailure(exception), exception);
      }
    }
    if (clusterIds.stream().distinct().count() > 1) {
      throw new IllegalArgumentException(
          clusterIds.contains(RaftNode.NO_CLUSTER_ID)
              ? "the directories may belong to different clusters, since only some have a cluster id; if they do not, first run `crashpoint cluster adopt` for the others"
              : "the directories belong to different clusters; name those of one");
    }
    DirectorySummary newest =
        Backups.exportDirectories(
            directories,
            file,
            new ExportOptions(
                clusterIds.get(0), this::handleLoss, ClusterExportCommand::printWarning));
    System.out.println(
        "Saved "
            + newest.directory()
            + " through index "
            + newest.lastIndex()
            + " as "
            + file
            + ".");
    return 0;
  }

  private static void printSummary(DirectorySummary summary, UUID clusterId) {
    System.out.println(
        summary.directory()
            + ": cluster "
            + clusterId
            + ", last term "
            + summary.lastTerm()
            + ", last index "
            + summary.lastIndex());
  }

  private void handleLoss(String loss) {
    if (!acceptMissingEntries) {
      throw new IllegalArgumentException(
          loss + ". Name an intact copy, or pass --accept-missing-entries to lose their writes");
    }
    printWarning(loss);
  }

  private static void printWarning(String warning) {
    System.err.println("warning: " + warning);
  }
}
