package io.crashpoint.targets.sofajraft;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import io.crashpoint.target.Capability;
import io.crashpoint.target.DeclaredStore;
import io.crashpoint.target.LogRetention;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.PayloadCodec;
import io.crashpoint.target.SettingType;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Declares SOFAJRaft and starts its nodes. */
public final class SofaTarget implements Target {
  private static final String META_DIRECTORY = "meta";
  private static final String SNAPSHOT_DIRECTORY = "snapshots";

  /** The default, 16,384, allocates megabytes for each start of a node. */
  private static final int QUEUE_CAPACITY = 1024;

  @Override
  public ProtocolProfile getProtocolProfile() {
    return ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.MESSAGES);
  }

  @Override
  public Set<Capability> getCapabilities() {
    return Set.of(
        Capability.LINEARIZABLE_READS,
        Capability.LEADERSHIP_TRANSFER,
        Capability.REJOIN_AFTER_REMOVAL,
        Capability.IO_ERROR_HANDLING,
        Capability.STATE_MACHINE_ERROR_HANDLING,
        Capability.CLEAN_STOP,
        Capability.WALL_CLOCK_JUMPS,
        Capability.STEADY_STATE);
  }

  @Override
  public SizeLimits getSizeLimits() {
    return new SizeLimits(4 << 20, 64 << 20, 4 << 20, QUEUE_CAPACITY / 2);
  }

  @Override
  public Set<String> getChangeableSettings() {
    return Set.of(
        "max_entries_size",
        "filter_before_copy_remote",
        "snapshot.chunk_bytes",
        "snapshot.interval");
  }

  @Override
  public PayloadCodec getPayloadCodec() {
    return new Envelope.Codec();
  }

  /** RocksDB keeps its write-ahead log until a memtable of 64 MiB is full. */
  @Override
  public LogRetention getLogRetention(NodeSettings settings) {
    return new LogRetention(0, 64 << 20, false);
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(
        Map.of(
            "replicator_pipeline", List.of("true", "true", "false"),
            "max_entries_size", List.of("1024", "1", "8"),
            "filter_before_copy_remote", List.of("false", "false", "true")));
  }

  @Override
  public Map<String, SettingType> getSettingTypes() {
    return Map.of("max_entries_size", new SettingType.IntegerRange(1, 1 << 20));
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {
    DeclaredStore.formatJournal(environment);
    Files.createDirectory(environment.getDataDirectory().resolve(META_DIRECTORY));
    Files.createDirectory(environment.getDataDirectory().resolve(SNAPSHOT_DIRECTORY));
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    NodeSettings settings = environment.getSettings();
    // The buffer of a chunk grows in steps of this size, and each step copies it. At the default of
    // 1 KiB, one chunk of 20 MB copies 200 GB.
    System.setProperty(
        "jraft.byte_buf.size", String.valueOf(Math.max(1024, settings.snapshotChunkBytes() / 2)));
    int timeoutMillis = Math.toIntExact(settings.electionTimeoutMillis());
    NodeOptions options = new NodeOptions();
    options.setElectionTimeoutMs(timeoutMillis);
    options.setRpcDefaultTimeout(2 * timeoutMillis);
    options.setSnapshotIntervalSecs(0);
    options.setLogUri("/log");
    options.setRaftMetaUri(environment.getDataDirectory().resolve(META_DIRECTORY).toString());
    options.setSnapshotUri(environment.getDataDirectory().resolve(SNAPSHOT_DIRECTORY).toString());
    options.setFilterBeforeCopyRemote(settings.isLibraryEnabled("filter_before_copy_remote"));
    long voters = environment.getInitialConfiguration().voters();
    if ((voters & NodeSet.createSingleton(environment.getNodeId())) != 0) {
      options.setInitialConf(SofaConversions.createConfiguration(voters));
    }
    RaftOptions raftOptions = options.getRaftOptions();
    raftOptions.setMaxElectionDelayMs(timeoutMillis);
    raftOptions.setElectionHeartbeatFactor(
        (int) Math.max(2, timeoutMillis / settings.heartbeatIntervalMillis()));
    raftOptions.setMaxByteCountPerRpc(settings.snapshotChunkBytes());
    raftOptions.setReplicatorPipeline(settings.isLibraryEnabled("replicator_pipeline"));
    raftOptions.setMaxEntriesSize(settings.getLibraryInteger("max_entries_size", 1));
    raftOptions.setDisruptorBufferSize(QUEUE_CAPACITY);
    return new SofaNode(environment, options);
  }
}
