package io.crashpoint.targets.kafka;

import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.SettingType;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.MetadataLogConfig;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.snapshot.FileRawSnapshotWriter;
import org.apache.kafka.snapshot.RecordsSnapshotWriter;
import org.apache.kafka.snapshot.SnapshotWriter;
import org.apache.kafka.snapshot.Snapshots;

/** Apache Kafka's KRaft, from version 4.4.0. */
public final class KafkaTarget implements Target {
  private static final int MAX_BATCH_OVERHEAD_BYTES = 128;
  private static final String DEFAULT_RETENTION_BYTES =
      Long.toString(MetadataLogConfig.METADATA_MAX_RETENTION_BYTES_DEFAULT);

  @Override
  public ProtocolProfile getProtocolProfile() {
    return new ProtocolProfile(
        ProtocolProfile.MembershipChange.SINGLE_SERVER,
        ProtocolProfile.ConfigurationEffect.ON_APPEND,
        ProtocolProfile.CommitQuorum.MAJORITY,
        true);
  }

  @Override
  public Set<Capability> getCapabilities() {
    return EnumSet.of(
        Capability.REJOIN_AFTER_REMOVAL,
        Capability.LEADERSHIP_TRANSFER,
        Capability.PROGRESS_UNDER_LOAD,
        Capability.IO_ERROR_HANDLING,
        Capability.CLEAN_STOP,
        Capability.ANY_CLOCK_ORIGIN,
        Capability.FOREIGN_FILES,
        Capability.SHORT_READS,
        Capability.SMALL_GROUPS,
        Capability.PROGRESS_WITH_MAJORITY,
        Capability.STALE_MESSAGES);
  }

  @Override
  public boolean toleratesPartialPartitions(NodeSettings settings) {
    return true;
  }

  /** A command must fit one batch with its headers; {@code prepareAppend} refuses a larger one. */
  @Override
  public SizeLimits getSizeLimits() {
    int batchBytes = KafkaRaftClient.MAX_BATCH_SIZE_BYTES;
    return new SizeLimits(
        batchBytes - MAX_BATCH_OVERHEAD_BYTES, Long.MAX_VALUE, batchBytes, Integer.MAX_VALUE);
  }

  /** {@code BatchAccumulator} starts a new batch for a command that does not fit the open one. */
  @Override
  public int getAcceptedCommandBytes(NodeSettings settings) {
    return getSizeLimits().maxCommandBytes();
  }

  @Override
  public List<String> getDiskModels() {
    return List.of("process", "linux");
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(
        Map.of(
            // With 0, each cleaning keeps only the latest snapshot and the log after it.
            MetadataLogConfig.METADATA_MAX_RETENTION_BYTES_CONFIG,
            List.of("0", "0", "0", DEFAULT_RETENTION_BYTES),
            MetadataLogConfig.METADATA_LOG_SEGMENT_MILLIS_CONFIG,
            List.of("604800000", "2000", "200"),
            QuorumConfig.QUORUM_LINGER_MS_CONFIG,
            List.of("25", "0", "2"),
            QuorumConfig.QUORUM_FETCH_MAX_BYTES_CONFIG,
            List.of("1048576", "1024"),
            QuorumConfig.QUORUM_RETRY_BACKOFF_MS_CONFIG,
            List.of("20", "20", "1"),
            KafkaSettings.STATIC_QUORUM,
            List.of("false", "false", "false", "false", "false", "true"),
            KafkaSettings.STOP_AT_REQUEST_ERROR,
            List.of("true", "false", "false", "false"),
            KafkaSettings.DISCONNECTS,
            List.of("false", "true"),
            KafkaSettings.FILE_SEND_DELAY,
            List.of("0", "0", "0", "75"),
            KafkaSettings.APPLY_IN_LISTENER,
            List.of("false", "false", "false", "true")));
  }

  @Override
  public Map<String, SettingType> getSettingTypes() {
    return Map.of(
        MetadataLogConfig.METADATA_MAX_RETENTION_BYTES_CONFIG,
        new SettingType.SizeRange(0, Long.MAX_VALUE),
        MetadataLogConfig.METADATA_LOG_SEGMENT_MILLIS_CONFIG,
        new SettingType.IntegerRange(1, Long.MAX_VALUE),
        QuorumConfig.QUORUM_LINGER_MS_CONFIG,
        new SettingType.IntegerRange(0, 600_000),
        QuorumConfig.QUORUM_RETRY_BACKOFF_MS_CONFIG,
        new SettingType.IntegerRange(0, 600_000),
        QuorumConfig.QUORUM_FETCH_MAX_BYTES_CONFIG,
        new SettingType.SizeRange(1, Integer.MAX_VALUE));
  }

  /**
   * Only Kafka's default retention keeps a snapshot for the length of a slow download, and only a
   * dynamic quorum changes its voters.
   */
  @Override
  public Map<String, String> getLoadSettings() {
    return Map.of(
        MetadataLogConfig.METADATA_MAX_RETENTION_BYTES_CONFIG,
        DEFAULT_RETENTION_BYTES,
        KafkaSettings.STATIC_QUORUM,
        "false");
  }

  @Override
  public Set<String> getChangeableSettings() {
    Set<String> names = new TreeSet<>(getSettingChoices().keySet());
    names.remove(KafkaSettings.STATIC_QUORUM);
    names.addAll(List.of("snapshot.chunk_bytes", "snapshot.interval"));
    return names;
  }

  /** Does what {@code kafka-storage format} does, with or without initial controllers. */
  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {
    Path logDirectory = Files.createDirectory(KafkaSettings.getLogDirectory(environment));
    long voters = initialConfiguration.voters();
    KafkaSettings.saveBootstrapServers(environment, voters);
    if (NodeSet.contains(voters, environment.getNodeId())
        && !environment.getSettings().isLibraryEnabled(KafkaSettings.STATIC_QUORUM)) {
      try (SnapshotWriter<byte[]> writer =
          new RecordsSnapshotWriter.Builder()
              .setMaxBatchSizeBytes(RecordCodec.MAX_CONTROL_BATCH_BYTES)
              .setRawSnapshotWriter(
                  FileRawSnapshotWriter.create(logDirectory, Snapshots.BOOTSTRAP_SNAPSHOT_ID))
              .setVoterSet(Optional.of(Replicas.toVoterSet(voters)))
              .build(RecordCodec.SERDE)) {
        writer.freeze();
      }
    }
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    KafkaSettings.checkSettings(environment.getSettings());
    return new KafkaNode(environment);
  }
}
