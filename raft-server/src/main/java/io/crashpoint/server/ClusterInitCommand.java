package io.crashpoint.server;

import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.server.config.ServerSettings;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code crashpoint cluster init}: formats a cluster whose nodes run on several machines. */
@Command(
    name = "init",
    description = "Creates a cluster's files, to be copied to its machines. Starts nothing.")
final class ClusterInitCommand implements Callable<Integer> {
  @Mixin private DataOption data = new DataOption();
  @Mixin private RestoreOption restore = new RestoreOption();

  @Option(
      names = "--voters",
      paramLabel = "N",
      description = "The first N nodes are voters, the others spares. Default: all.")
  private @Nullable Integer voterCount;

  @Parameters(
      arity = "1..*",
      paramLabel = "HOST:PORT",
      description = "The addresses of the nodes A, B, C and so on.")
  private List<String> addresses = List.of();

  static ClusterConfig createConfig(int voterCount, List<String> addresses) {
    requireCounts(voterCount, addresses.size() - voterCount);
    if (voterCount == 2) {
      throw new IllegalArgumentException(
          "2 voters survive no failure: expected 1 voter, or at least 3");
    }
    SortedMap<String, String> nodes = new TreeMap<>();
    addresses.forEach(address -> nodes.put(NodeNames.formatName(nodes.size()), address));
    return new ClusterConfig(
        ClusterConfig.VERSION,
        UUID.randomUUID(),
        nodes.keySet().stream().limit(voterCount).toList(),
        nodes,
        ServerSettings.DEFAULTS);
  }

  static void requireCounts(int voterCount, int spareCount) {
    int maxNodeCount = io.crashpoint.trace.NodeSet.MAX_NODE_COUNT;
    if (voterCount < 1 || spareCount < 0 || (long) voterCount + spareCount > maxNodeCount) {
      throw new IllegalArgumentException(
          voterCount
              + " voters and "
              + spareCount
              + " spares: expected at least 1 voter, and at most "
              + maxNodeCount
              + " nodes in all");
    }
  }

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = data.getDirectory();
    restore.createCluster(
        directory,
        createConfig(Objects.requireNonNullElse(voterCount, addresses.size()), addresses));
    System.out.println(
        "Created "
            + directory.path()
            + ". Copy cluster.json, token and peer-key to each machine, and move each node's"
            + " directory to its machine. Keep no copy of a node's directory.");
    return 0;
  }
}
