package io.crashpoint.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.FreePorts;
import io.crashpoint.launcher.ProcessSupervisor;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.server.http.ApiClient;
import io.crashpoint.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code crashpoint cluster up}: all nodes on this machine, one process each. */
@Command(
    name = "up",
    description = "Runs a cluster on loopback until interrupted; creates it if DIR holds none.")
final class ClusterUpCommand implements Callable<Integer> {
  private static final int DEFAULT_VOTER_COUNT = 3;
  private static final int TOTAL_HEAP_PERCENT = 60;
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  @Mixin private DataOption data = new DataOption();
  @Mixin private RestoreOption restore = new RestoreOption();

  @Option(
      names = "--voters",
      paramLabel = "N",
      description = "The voters of a new cluster. Default: " + DEFAULT_VOTER_COUNT + ".")
  private @Nullable Integer voterCount;

  @Option(
      names = "--spares",
      paramLabel = "N",
      description = "Run at least N nodes beside the initial voters; they can become voters.")
  private int spareCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterInitCommand.requireCounts(Objects.requireNonNullElse(voterCount, 1), spareCount);
    ClusterDirectory directory = data.getDirectory();
    try (ProcessSupervisor supervisor = new ProcessSupervisor(directory.path())) {
      ClusterConfig config = prepareCluster(directory);
      ApiClient client = new ApiClient(AccessToken.readOrCreateFile(directory.getTokenFile()));
      for (String name : config.nodes().keySet()) {
        List<String> command =
            ProcessSupervisor.createJavaCommand(
                List.of(
                    "-XX:MaxRAMPercentage=" + TOTAL_HEAP_PERCENT / config.nodes().size(),
                    "-XX:+ExitOnOutOfMemoryError"),
                Main.class.getName(),
                List.of("server", "--data", directory.path().toString(), "--node", name));
        supervisor.startProcess("server", name, new ProcessBuilder(command));
      }
      Collection<NodeAddress> addresses = config.getAddresses().values();
      supervisor.waitUntil(
          "the voters agree on a leader", READY_TIMEOUT, () -> isReady(client, addresses));
      List<String> urls = addresses.stream().map(NodeAddress::formatUrl).toList();
      config.nodes().forEach((name, address) -> System.out.println(name + "  http://" + address));
      System.out.println("Ready. The token is in " + directory.getTokenFile() + ". Ctrl-C stops.");
      supervisor.superviseProcesses(urls, directory.getTokenFile(), System.err::println);
    }
    return 0;
  }

  private ClusterConfig prepareCluster(ClusterDirectory directory) throws IOException {
    if (!Files.exists(directory.getConfigFile())) {
      int count = Objects.requireNonNullElse(voterCount, DEFAULT_VOTER_COUNT);
      restore.createCluster(
          directory, ClusterInitCommand.createConfig(count, findAddresses(count + spareCount)));
    } else if (restore.isPresent()) {
      throw new IllegalArgumentException(
          directory.path()
              + " already holds a cluster. Omit --from to resume that one, or restore into a new --data");
    }
    ClusterConfig config = directory.readConfig();
    // If a port of a resumed cluster is taken, its node reports that.
    config.getAddresses().values().forEach(address -> FreePorts.reservePort(address.port()));
    int initialCount = config.initialVoters().size();
    if (voterCount != null && voterCount != initialCount) {
      throw new IllegalArgumentException(
          "--voters is "
              + voterCount
              + ", but the cluster in "
              + directory.path()
              + " was created with "
              + initialCount
              + "; add nodes with --spares, then PUT /v1/voters");
    }
    ClusterInitCommand.requireCounts(initialCount, spareCount);
    int missingCount = initialCount + spareCount - config.nodes().size();
    if (missingCount > 0) {
      // An added node starts on an empty directory, like one that lost its disk.
      int nodeId = config.getAddresses().lastKey();
      SortedMap<String, String> nodes = new TreeMap<>(config.nodes());
      for (String address : findAddresses(missingCount)) {
        nodes.put(NodeNames.formatName(++nodeId), address);
      }
      config = config.withNodes(nodes);
      directory.writeConfig(config);
    }
    return config;
  }

  private static List<String> findAddresses(int count) {
    return FreePorts.reservePorts(count).stream().map(port -> "127.0.0.1:" + port).toList();
  }

  /**
   * Returns whether every node has recovered, and every voter is confirmed and follows the leader.
   */
  private static boolean isReady(ApiClient client, Collection<NodeAddress> addresses) {
    Map<String, String> leaderOfNode = new HashMap<>();
    JsonNode leader = null;
    for (NodeAddress address : addresses) {
      JsonNode status = client.findStatus(address);
      if (status == null) {
        return false;
      }
      boolean confirmed = status.path("storage_status").asText().equals("confirmed");
      leaderOfNode.put(
          status.path("node").asText(), confirmed ? status.path("leader").asText() : "");
      leader = status.path("role").asText().equals("leader") ? status : leader;
    }
    if (leader == null) {
      return false;
    }
    String leaderName = leader.path("node").asText();
    return leader
        .path("voters")
        .valueStream()
        .allMatch(
            voter -> leaderName.equals(leaderOfNode.getOrDefault(voter.asText(), leaderName)));
  }
}
