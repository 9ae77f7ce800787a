package io.crashpoint.targets.ratis;

import io.crashpoint.target.Capability;
import io.crashpoint.target.LogRetention;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.PayloadCodec;
import io.crashpoint.target.SizeLimits;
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
import java.util.TreeSet;
import org.apache.ratis.conf.RaftProperties;
import org.jspecify.annotations.Nullable;

/** Declares Ratis and starts its servers. */
public final class RatisTarget implements Target {
  private static final String PREFIX = "raft.server.";
  private static final int BATCH_BYTES = 32 << 10;
  private static final int ENTRY_HEADER_BYTES = 128;

  @Override
  public ProtocolProfile getProtocolProfile() {
    return ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.MESSAGES);
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(
        Capability.LINEARIZABLE_READS,
        Capability.LEADERSHIP_TRANSFER,
        Capability.IO_ERROR_HANDLING,
        Capability.STATE_MACHINE_ERROR_HANDLING,
        Capability.CLEAN_STOP,
        Capability.WALL_CLOCK_JUMPS);
  }

  /**
   * Each name is a Ratis property without {@link #PREFIX}, and with underscores for its dots. Only
   * {@link RatisStateMachine#DIGEST_SETTING} is a choice of the application.
   */
  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(
        Map.of(
            "log_segment_size_max",
            List.of("1024", "256", "16384"),
            "log_purge_gap",
            List.of("1", "16"),
            "log_purge_upto_snapshot_index",
            List.of("true", "true", "true", "false"),
            "log_async-flush_enabled",
            List.of("false", "false", "false", "true"),
            "log_appender_buffer_element-limit",
            List.of("0", "1", "8"),
            "snapshot_retention_file_num",
            List.of("1", "3"),
            RatisStateMachine.DIGEST_SETTING,
            List.of("true", "true", "false"),
            "leaderelection_pre-vote",
            List.of("true", "true", "false")));
  }

  @Override
  public Set<String> getChangeableSettings() {
    Set<String> names = new TreeSet<>(getSettingChoices().keySet());
    names.addAll(List.of("snapshot.chunk_bytes", "snapshot.interval"));
    return names;
  }

  /** With Ratis's default, a leader retains its log for a follower that is catching up. */
  @Override
  public Map<String, String> getLoadSettings() {
    return Map.of("log_purge_upto_snapshot_index", "false");
  }

  @Override
  public PayloadCodec getPayloadCodec() {
    return new RatisCodec();
  }

  /** The chunk size and the entry count are Ratis's defaults. */
  @Override
  public SizeLimits getSizeLimits() {
    return new SizeLimits(BATCH_BYTES - ENTRY_HEADER_BYTES, Long.MAX_VALUE, 16 << 20, 4096);
  }

  /** By default, Ratis retains every entry that some peer has not committed. */
  @Override
  public @Nullable LogRetention getLogRetention(NodeSettings settings) {
    Map<String, String> library = settings.library();
    return Boolean.parseBoolean(library.get("log_purge_upto_snapshot_index"))
        ? new LogRetention(
            Long.parseLong(library.get("log_purge_gap")),
            Long.parseLong(library.get("log_segment_size_max")),
            /* segmentsOpen= */ false)
        : null;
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
    properties.setInt(PREFIX + "log.write.buffer.size", BATCH_BYTES + ENTRY_HEADER_BYTES);
    properties.setInt(PREFIX + "log.appender.buffer.byte-limit", BATCH_BYTES);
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
