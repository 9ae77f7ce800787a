package io.crashpoint.targets.zookeeper;

import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.SettingType;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes ZooKeeper's configuration files, and starts its server from them. */
public final class ZooKeeperTarget implements Target {
  static final String CONFIG_FILE = "/conf/zoo.cfg";
  static final int CLIENT_PORT = 2181;

  @Override
  public ProtocolProfile getProtocolProfile() {
    return new ProtocolProfile(
            ProtocolProfile.MembershipChange.JOINT,
            ProtocolProfile.ConfigurationEffect.ON_DISCOVERY,
            ProtocolProfile.CommitQuorum.MAJORITY,
            /* durableVoteRequests= */ false)
        .withClaimLevel(ClaimLevel.VOTERS)
        .withIndexGaps();
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(
        Capability.REJOIN_AFTER_REMOVAL, Capability.SMALL_GROUPS, Capability.ADDRESS_CHANGES);
  }

  /** The election and the client have fixed waits of up to a second. */
  @Override
  public int getTimeScale() {
    return 10;
  }

  @Override
  public boolean keepsOwnSnapshots() {
    return true;
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(
        Map.of(
            "commit_log_count", List.of("4", "500"),
            "local_sessions", List.of("false", "true"),
            "sync_from_log_files", List.of("false", "true"),
            "use_netty", List.of("false", "false", "false", "true")));
  }

  @Override
  public Map<String, SettingType> getSettingTypes() {
    return Map.of("commit_log_count", new SettingType.IntegerRange(1, 1_000_000));
  }

  @Override
  public String getFileRole(String path) {
    return path.replaceAll("\\.[0-9a-f]+(?=$|\\.)", ".N");
  }

  /** As ZooKeeper's manual advises, a spare lists the voters, and itself as an observer. */
  @Override
  public void formatNode(NodeEnvironment environment, Configuration initial) throws IOException {
    long spare = NodeSet.createSingleton(environment.getNodeId()) & ~initial.voters();
    NodeSettings settings = environment.getSettings();
    List<String> lines = new ArrayList<>(formatServers(initial.voters(), "participant"));
    lines.addAll(formatServers(spare, "observer"));
    lines.addAll(
        List.of(
            "clientPort=" + CLIENT_PORT,
            "dataDir=/data",
            "tickTime=" + settings.electionTimeoutMillis() / 2,
            "initLimit=5",
            "syncLimit=2",
            "reconfigEnabled=true",
            "standaloneEnabled=false",
            "localSessionsEnabled=" + settings.isLibraryEnabled("local_sessions"),
            "metricsProvider.className=org.apache.zookeeper.metrics.impl.NullMetricsProvider"));
    Files.createDirectories(Path.of("/conf"));
    Files.createDirectories(Path.of("/data"));
    Files.write(Path.of(CONFIG_FILE), lines);
    Files.writeString(Path.of("/data/myid"), String.valueOf(environment.getNodeId() + 1));
  }

  static List<String> formatServers(long nodes, String role) {
    return Arrays.stream(NodeSet.toArray(nodes))
        .mapToObj(
            id ->
                "server.%s=%s:2888:3888:%s"
                    .formatted(id + 1, ProcessEnvironment.getHostName(id), role))
        .toList();
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) {
    NodeSettings settings = environment.getSettings();
    if (settings.snapshotIntervalEntries() > 0) {
      setProperty("snapCount", settings.snapshotIntervalEntries());
    }
    if (settings.isLibraryEnabled("use_netty")) {
      setProperty("serverCnxnFactory", "org.apache.zookeeper.server.NettyServerCnxnFactory");
      setProperty("clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocketNetty");
    }
    setProperty("preAllocSize", 8); // In KiB; the default is 64 MiB.
    setProperty("skipACL", "yes"); // Otherwise only a superuser may reconfigure.
    setProperty("admin.enableServer", false);
    setProperty("jmx.log4j.disable", true);
    setProperty("sasl.client", false);
    ZooKeeperNode node = new ZooKeeperNode(environment);
    node.startServer();
    return node;
  }

  @Override
  public boolean hasClients() {
    return true;
  }

  @Override
  public TargetClient openClient(ProcessEnvironment environment, int node) throws IOException {
    setProperty("sasl.client", false);
    return new KeyClient(environment, node);
  }

  private static void setProperty(String name, Object value) {
    System.setProperty("zookeeper." + name, value.toString());
  }
}
