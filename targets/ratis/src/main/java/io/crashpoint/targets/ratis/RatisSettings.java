package io.crashpoint.targets.ratis;

import io.crashpoint.target.LibraryRelease;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;

/** The choices that an application of Ratis has: its properties, and how it integrates. */
final class RatisSettings {
  /** The limit of a batch, and so of an entry. */
  static final String BATCH_BYTES = "log_appender_buffer_byte-limit";

  /** Ratis's default. */
  static final int MAX_BATCH_BYTES = 4 << 20;

  /** Each start of a node allocates a direct buffer of the batch size, so most runs have this. */
  static final int SMALL_BATCH_BYTES = 32 << 10;

  static final int ENTRY_HEADER_BYTES = 128;

  /** Whether commands are applied on a thread of the application. */
  static final String ASYNCHRONOUS_APPLY = "apply_asynchronously";

  /** The mode of a request that changes the members. */
  static final String CHANGE_MODE = "configuration_change_mode";

  /**
   * Whether Ratis is told a new snapshot's digest. If not, it computes one as it sends the file.
   */
  static final String REPORT_DIGEST = "report_snapshot_digest";

  /** Whether a snapshot's digest is computed as it is written, and not from the file by Ratis. */
  static final String STREAM_DIGEST = "stream_snapshot_digest";

  /** The {@link SnapshotStore}: file, cached or directory. */
  static final String SNAPSHOT_STORE = "snapshot_store";

  /** Whether only the first start names the group, so that later ones find it on the disk. */
  static final String START_FROM_DISK = "restart_from_disk_alone";

  /** Whether a spare starts in the role of a listener, as one must to be added as a listener. */
  static final String LISTENING_SPARES = "start_spares_as_listeners";

  /** Whether each command has {@link EntryData}. */
  static final String ENTRY_DATA = "attach_state_machine_data";

  /** Whether servers use Ratis's gRPC module, and not {@link RatisTransport}. */
  static final String GRPC = "use_grpc";

  /** Whether a follower gets snapshots by {@link SnapshotDownload}. It needs {@link #GRPC}. */
  static final String DOWNLOAD_SNAPSHOTS = "download_snapshots";

  /** Whether leadership is transferred by giving the successor the highest priority. */
  static final String TRANSFER_BY_PRIORITY = "transfer_by_priority";

  /**
   * Larger snapshots are always downloaded, since a gRPC leader keeps each sent chunk on its heap.
   */
  private static final long MAX_GRPC_SNAPSHOT_BYTES = 64 << 20;

  private static final String GRPC_NAME_PREFIX = "grpc_";
  private static final String PREFIX = "raft.server.";
  private static final List<String> MOSTLY_TRUE = List.of("true", "true", "true", "false");
  private static final List<String> MOSTLY_FALSE = List.of("false", "false", "false", "true");

  private RatisSettings() {}

  /**
   * Returns whether the release is 3.3 or later, in which a running listener can become a voter.
   */
  static boolean supportsPromotion() {
    return LibraryRelease.hasMethod(RaftServerConfigKeys.Log.class, "appendEntriesComposeEnabled");
  }

  /**
   * Each literal name is a property without "raft." or "raft.server.", and with underscores for its
   * dots.
   */
  static SortedMap<String, List<String>> listChoices() {
    SortedMap<String, List<String>> choices = listApplicationChoices();
    choices.put("grpc_server_heartbeat_channel", MOSTLY_TRUE);
    choices.put("grpc_server_leader_outstanding_appends_max", List.of("8", "128", "2"));
    choices.put("leaderelection_pre-vote", List.of("true", "true", "false"));
    choices.put("log_append-entries_compose_enabled", MOSTLY_TRUE);
    choices.put(BATCH_BYTES, List.of(Integer.toString(SMALL_BATCH_BYTES)));
    choices.put("log_appender_buffer_element-limit", List.of("0", "1", "8"));
    choices.put("log_async-flush_enabled", MOSTLY_FALSE);
    choices.put("log_force_sync_num", List.of("128", "128", "2"));
    choices.put("log_log-metadata_enabled", MOSTLY_TRUE);
    choices.put("log_preallocated_size", List.of("4096", "4096", "128"));
    choices.put("log_purge_gap", List.of("1", "16"));
    choices.put("log_purge_preservation_log_num", List.of("0", "0", "0", "8"));
    choices.put("log_purge_upto_snapshot_index", MOSTLY_TRUE);
    choices.put("log_queue_byte-limit", List.of("67108864", "67108864", "65536"));
    choices.put("log_queue_element-limit", List.of("4096", "4096", "4"));
    choices.put("log_segment_cache_num_max", List.of("6", "6", "1"));
    choices.put("log_segment_cache_size_max", List.of("209715200", "209715200", "2048"));
    choices.put("log_segment_size_max", List.of("1024", "256", "16384"));
    choices.put("log_statemachine_data_caching_enabled", List.of("false", "true"));
    choices.put("log_statemachine_data_sync", List.of("true", "false"));
    choices.put(
        "read_read-index_type",
        List.of("COMMIT_INDEX", "COMMIT_INDEX", "APPLIED_INDEX", "REPLIED_INDEX"));
    choices.put("snapshot_retention_file_num", List.of("1", "3"));
    choices.put("snapshot_trigger-when-stop_enabled", MOSTLY_TRUE);
    choices.put("staging_catchup_gap", List.of("1000", "10"));
    choices.put("threadpool_client_size", List.of("0", "0", "2"));
    choices.put("threadpool_server_size", List.of("0", "0", "2"));
    choices.put("write_element-limit", List.of("4096", "4096", "4096", "16"));
    return choices;
  }

  static SortedMap<String, List<String>> listApplicationChoices() {
    SortedMap<String, List<String>> choices = new TreeMap<>();
    choices.put(ASYNCHRONOUS_APPLY, MOSTLY_FALSE);
    choices.put(CHANGE_MODE, listChangeModes());
    choices.put(ENTRY_DATA, MOSTLY_FALSE);
    choices.put(GRPC, List.of("false", "true"));
    choices.put(DOWNLOAD_SNAPSHOTS, List.of("false", "false", "true"));
    choices.put(REPORT_DIGEST, List.of("true", "true", "false"));
    choices.put(STREAM_DIGEST, List.of("true", "false"));
    choices.put(
        TRANSFER_BY_PRIORITY,
        listChangeModes().contains("COMPARE_AND_SET") ? MOSTLY_FALSE : List.of("false"));
    choices.put(START_FROM_DISK, MOSTLY_FALSE);
    choices.put(
        LISTENING_SPARES,
        supportsPromotion() ? List.of("false", "false", "true") : List.of("false"));
    boolean reloadable =
        LibraryRelease.hasMethod(SimpleStateMachineStorage.class, "loadLatestSnapshot")
            && LibraryRelease.hasMethod(SimpleStateMachineStorage.class, "updateLatestSnapshot");
    choices.put(SNAPSHOT_STORE, List.of("file", reloadable ? "cached" : "file", "directory"));
    return choices;
  }

  static List<String> listChangeModes() {
    return Arrays.stream(SetConfigurationRequest.Mode.values()).map(Enum::name).toList();
  }

  static RaftProperties createProperties(NodeEnvironment environment) {
    NodeSettings settings = environment.getSettings();
    RaftProperties properties = createProperties(settings, environment.getDataDirectory());
    if (settings.isLibraryEnabled(GRPC)) {
      boolean downloading =
          settings.isLibraryEnabled(DOWNLOAD_SNAPSHOTS)
              || environment.getStateMachine().getSnapshotBytes() > MAX_GRPC_SNAPSHOT_BYTES;
      properties.set("raft.rpc.type", "GRPC");
      properties.set(
          "raft.grpc.server.install_snapshot.request.timeout",
          2 * settings.electionTimeoutMillis() + "ms");
      properties.setInt("raft.grpc.server.stub.pool.size", 1);
      properties.setBoolean(PREFIX + "log.appender.install.snapshot.enabled", !downloading);
    }
    return properties;
  }

  /** Returns the properties of a server that uses {@link RatisTransport}. */
  static RaftProperties createProperties(NodeSettings settings, Path directory) {
    long timeoutMillis = settings.electionTimeoutMillis();
    RaftProperties properties = new RaftProperties();
    settings
        .library()
        .forEach(
            (name, value) ->
                properties.set(
                    (name.startsWith(GRPC_NAME_PREFIX) ? "raft." : PREFIX) + name.replace('_', '.'),
                    value));
    properties.set("raft.rpc.type", RatisTransport.class.getName());
    properties.set(PREFIX + "storage.dir", directory.toString());
    properties.set(PREFIX + "rpc.timeout.min", timeoutMillis + "ms");
    properties.set(PREFIX + "rpc.timeout.max", 2 * timeoutMillis + "ms");
    properties.set(PREFIX + "read.option", "LINEARIZABLE");
    // Ratis requires its write buffer and its queue to hold the largest entry.
    int bufferBytes = settings.getLibraryInteger(BATCH_BYTES, 1) + ENTRY_HEADER_BYTES;
    properties.setInt(PREFIX + "log.write.buffer.size", bufferBytes);
    if (RaftServerConfigKeys.Log.queueByteLimit(properties).getSize() < bufferBytes) {
      properties.setInt(PREFIX + "log.queue.byte-limit", bufferBytes);
    }
    properties.setInt(
        PREFIX + "log.appender.snapshot.chunk.size.max", settings.snapshotChunkBytes());
    properties.setBoolean(
        PREFIX + "snapshot.auto.trigger.enabled", settings.snapshotIntervalEntries() > 0);
    properties.setInt(
        PREFIX + "snapshot.auto.trigger.threshold", settings.snapshotIntervalEntries());
    properties.setInt(PREFIX + "snapshot.creation.gap", 1);
    return properties;
  }
}
