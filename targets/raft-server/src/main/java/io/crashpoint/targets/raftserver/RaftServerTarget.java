package io.crashpoint.targets.raftserver;

import io.crashpoint.launcher.AtomicFiles;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.server.NodeProcess;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.ClusterDirectory;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.server.config.ServerSettings;
import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.target.server.ServerTarget;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** Runs the unmodified {@code crashpoint server}, without the parser of its command line. */
public final class RaftServerTarget implements ServerTarget {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final long POLL_INTERVAL_MILLIS = 20;

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(
        Capability.CLIENT_VOTER_CHANGES,
        Capability.EVERY_VOTER_SERVES,
        Capability.REJOIN_AFTER_REMOVAL,
        Capability.SINGLE_VOTER,
        Capability.IO_ERROR_HANDLING,
        Capability.LOST_DISK_RECOVERY,
        Capability.FOREIGN_FILES,
        Capability.WALL_CLOCK_JUMPS,
        Capability.ANY_CLOCK_ORIGIN);
  }

  @Override
  public List<String> getDiskModels() {
    return List.of("process", "linux", "portable", "torn");
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(
        Map.of(
            "retained_entries", List.of("0", "8", "2048"),
            "segment_bytes", List.of("4096", "512", "8388608"),
            "snapshot_padding_bytes", List.of("0", "200000")));
  }

  /** Writes what {@code crashpoint cluster init} creates for one machine. */
  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {
    ClusterDirectory directory = new ClusterDirectory(environment.getDataDirectory());
    ClusterConfig config = createConfig(environment);
    writeSharedFiles(directory, config);
    RaftNode.formatStorage(
        CLUSTER_ID,
        environment.getNodeId(),
        Files.createDirectory(directory.getNodeDirectory(environment.getNodeId())),
        NodeNames.parseNames(config.initialVoters()));
  }

  private static void writeSharedFiles(ClusterDirectory directory, ClusterConfig config)
      throws IOException {
    AtomicFiles.replaceFile(directory.getTokenFile(), HttpKeyClient.TOKEN);
    AtomicFiles.replaceFile(directory.getPeerKeyFile(), "peer-key");
    directory.writeConfig(config);
  }

  private static ClusterConfig createConfig(NodeEnvironment environment) {
    SortedMap<String, String> addresses = new TreeMap<>();
    for (int node : environment.getNodeIds()) {
      addresses.put(
          NodeSet.formatNode(node),
          ProcessEnvironment.getHostName(node) + ":" + HttpKeyClient.PORT);
    }
    NodeSettings settings = environment.getSettings();
    return new ClusterConfig(
        ClusterConfig.VERSION,
        CLUSTER_ID,
        Arrays.stream(NodeSet.toArray(environment.getInitialConfiguration().voters()))
            .mapToObj(NodeSet::formatNode)
            .toList(),
        addresses,
        new ServerSettings(
            (int) settings.heartbeatIntervalMillis(),
            (int) settings.electionTimeoutMillis(),
            settings.snapshotIntervalEntries(),
            settings.getLibraryInteger("retained_entries", 0),
            settings.getLibraryInteger("snapshot_padding_bytes", 0),
            ServerSettings.DEFAULTS.traceEncoding(),
            /* traceLimitBytes= */ 0,
            settings.getLibraryInteger("segment_bytes", 1)));
  }

  /** Waits for the status, as a readiness probe would. The server has no clean stop. */
  @Override
  public AutoCloseable startServer(NodeEnvironment environment)
      throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(environment.getDataDirectory());
    if (Files.notExists(directory.getConfigFile())) {
      // An operator copies these to a replaced disk.
      writeSharedFiles(directory, createConfig(environment));
    }
    NodeProcess process =
        new NodeProcess(directory, NodeSet.formatNode(environment.getNodeId()), null, null);
    new Thread(() -> environment.getObserver().reportFailure(runProcess(process)), "main").start();
    do {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    } while (!HttpKeyClient.isReady(environment));
    return () -> {};
  }

  private static Throwable runProcess(NodeProcess process) {
    try {
      return process.runNode();
    } catch (IOException | RuntimeException exception) {
      return exception;
    }
  }

  @Override
  public TargetClient openClient(ProcessEnvironment environment, int node) throws IOException {
    return new HttpKeyClient(environment, node);
  }
}
