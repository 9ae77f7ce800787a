package io.crashpoint.targets.ratis;

import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.ratis.conf.RaftProperties;

/** Declares Ratis and starts its servers. */
public final class RatisTarget implements Target {
  private static final String PREFIX = "raft.server.";

  @Override
  public ProtocolProfile getProtocolProfile() {
    return ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.MESSAGES);
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(
        Capability.LINEARIZABLE_READS,
        Capability.LEADERSHIP_TRANSFER,
        Capability.IO_ERROR_HANDLING);
  }

  /** Each name is a Ratis property without {@link #PREFIX}, and with underscores for its dots. */
  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(
        Map.of(
            "log_segment_size_max", List.of("1024", "256", "16384"),
            "log_purge_gap", List.of("1", "16"),
            "log_purge_upto_snapshot_index", List.of("true", "true", "true", "false"),
            "log_async-flush_enabled", List.of("false", "false", "false", "true"),
            "log_appender_buffer_element-limit", List.of("0", "1", "8"),
            "snapshot_retention_file_num", List.of("1", "3"),
            "leaderelection_pre-vote", List.of("true", "true", "false")));
  }

  /** Leaves out the group's directory, and the random name of a download's. */
  @Override
  public String getFileRole(String path) {
    return Target.super.getFileRole(path.replaceAll("\\p{XDigit}{8}-[-\\p{XDigit}]{27}", "ID"));
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    NodeSettings settings = environment.getSettings();
    long timeoutMillis = settings.electionTimeoutMillis();
    RaftProperties properties = new RaftProperties();
    settings
        .library()
        .forEach((name, value) -> properties.set(PREFIX + name.replace('_', '.'), value));
    properties.set("raft.rpc.type", RatisTransport.class.getName());
    properties.set(PREFIX + "storage.dir", environment.getDataDirectory().toString());
    properties.set(PREFIX + "rpc.timeout.min", timeoutMillis + "ms");
    properties.set(PREFIX + "rpc.timeout.max", 2 * timeoutMillis + "ms");
    properties.set(PREFIX + "read.option", "LINEARIZABLE");
    // The default buffers take megabytes for each start of a node.
    properties.setInt(PREFIX + "log.preallocated.size", 4096);
    properties.setInt(PREFIX + "log.write.buffer.size", 33 << 10);
    properties.setInt(PREFIX + "log.appender.buffer.byte-limit", 32 << 10);
    properties.setInt(
        PREFIX + "log.appender.snapshot.chunk.size.max", settings.snapshotChunkBytes());
    properties.setBoolean(
        PREFIX + "snapshot.auto.trigger.enabled", settings.snapshotIntervalEntries() > 0);
    properties.setInt(
        PREFIX + "snapshot.auto.trigger.threshold", settings.snapshotIntervalEntries());
    properties.setInt(PREFIX + "snapshot.creation.gap", 1);
    return new RatisNode(environment, properties);
  }
}
