package io.crashpoint.targets.jgroups;

import io.crashpoint.target.KeyValueStateMachine;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.SnapshotSink;
import io.crashpoint.target.SnapshotSource;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.jgroups.Address;
import org.jgroups.View;
import org.jgroups.conf.ClassConfigurator;
import org.jgroups.protocols.raft.FileBasedLog;
import org.jgroups.protocols.raft.InternalCommand;
import org.jgroups.protocols.raft.LogEntries;
import org.jgroups.protocols.raft.LogEntry;
import org.jgroups.protocols.raft.RAFT;
import org.jgroups.protocols.raft.Role;
import org.jgroups.raft.StateMachine;
import org.jgroups.raft.filelog.LogEntryStorage;
import org.jgroups.util.Bits;
import org.jgroups.util.ByteArrayDataInputStream;
import org.jgroups.util.ExtendedUUID;
import org.jgroups.util.Util;
import org.jspecify.annotations.Nullable;

/**
 * The library's protocol, with overrides that only observe. Its state machine interface carries no
 * index, so the index is that of the entry which the library is reading.
 */
final class ObservedRaft extends RAFT implements StateMachine {
  /** The library passes a read to the method that applies commands. */
  static final String READ_COMMAND = "read";

  private static final int CHUNK_BYTES = 1 << 16;

  /** The rate of 50 MB a second at which an operator expects a follower to install a snapshot. */
  private static final long INSTALL_BYTES_PER_MILLI = 50_000;

  boolean recovered;

  /**
   * A release without learners (before 1.1) starts only if it lists itself, so a spare does. It is
   * no member until it applies its addition, or a snapshot.
   */
  boolean awaitingAddition;

  private final NodeEnvironment environment;
  private final KeyValueStateMachine values;
  private long applyingIndex;
  private boolean commandApplied;
  private @Nullable Configuration snapshotConfiguration;

  /** The indexes of the log's entries that remove a member. */
  private final NavigableSet<Long> removalIndexes = new TreeSet<>();

  private final FileBasedLog fileLog =
      new FileBasedLog() {
        @Override
        public long append(long index, LogEntries entries) {
          long entryIndex = index;
          for (LogEntry entry : entries) {
            trackRemoval(entryIndex++, entry);
          }
          return super.append(index, entries);
        }

        @Override
        public LogEntry get(long index) {
          applyingIndex = recovered ? applyingIndex : index;
          return super.get(index);
        }

        /** The compaction gives the snapshot that was just written its index. */
        @Override
        public void truncate(long index) {
          environment
              .getObserver()
              .reportClaim(
                  new Event.SnapshotSaved(new SnapshotMetadata(index, 0, getConfiguration())));
          super.truncate(index);
        }
      };

  ObservedRaft(NodeEnvironment environment) {
    this.environment = environment;
    values = environment.getStateMachine();
    setId(ClassConfigurator.getProtocolId(RAFT.class));
    raftId(NodeSet.formatNode(environment.getNodeId()));
    long voters = environment.getInitialConfiguration().voters();
    awaitingAddition =
        !JGroupsTarget.supportsLearners() && !NodeSet.contains(voters, environment.getNodeId());
    members(
        Arrays.stream(NodeSet.toArray(voters | getProvisionalMembers()))
            .mapToObj(NodeSet::formatNode)
            .toList());
    logUseFsync(true);
    resendInterval(environment.getSettings().heartbeatIntervalMillis());
    sendCommitsImmediately(environment.getSettings().isLibraryEnabled("send_commits_immediately"));
    maxLogCacheSize(environment.getSettings().getLibraryInteger("max_log_cache_size", 0));
    processing_queue_max_size =
        environment.getSettings().getLibraryInteger("processing_queue_max_size", 1);
    int intervalEntries = environment.getSettings().snapshotIntervalEntries();
    // The type of this property differs between releases.
    setValue(
        "max_log_size",
        intervalEntries == 0 ? Integer.MAX_VALUE : Math.min(intervalEntries, 1 << 25) * 32);
    stateMachine(this);
    addRoleListener(
        role ->
            environment
                .getObserver()
                .reportClaim(
                    role == Role.Leader
                        ? new Event.BecameLeader(currentTerm())
                        : new Event.SteppedDown()));
  }

  private long getProvisionalMembers() {
    return awaitingAddition ? NodeSet.createSingleton(environment.getNodeId()) : 0;
  }

  /** Returns whether the release refuses to start this node, because it was removed. */
  boolean isStartRefused() {
    return !JGroupsTarget.supportsLearners()
        && state_machine_loaded
        && !members().contains(raftId());
  }

  @Override
  protected void _addServer(String name) {
    awaitingAddition &= !name.equals(raftId());
    super._addServer(name);
  }

  @Override
  public void start() throws Exception {
    log(fileLog);
    fileLog.init(environment.getDataDirectory().toString(), null);
    super.start();
    environment.getObserver().reportRecovered(readState());
    recovered = true;
  }

  /** Elections follow views, so the run's log shows them. */
  @Override
  public void handleView(View newView) {
    environment.writeLog(
        "view " + newView + ", leader " + leader() + ", majority " + majority() + "\n");
    super.handleView(newView);
  }

  @Override
  protected void applyCommit(long index, boolean serializeResponse) throws Exception {
    applyingIndex = index;
    commandApplied = false;
    super.applyCommit(index, serializeResponse);
    // A second read of the entry could fail, and the library would then apply it again.
    if (!commandApplied) {
      environment
          .getObserver()
          .reportClaim(new Event.ConfigurationApplied(index, getConfiguration()));
    }
  }

  @Override
  public byte[] apply(byte[] data, int offset, int length, boolean serializeResponse) {
    byte[] command = Arrays.copyOfRange(data, offset, offset + length);
    if (Arrays.equals(command, Util.stringToBytes(READ_COMMAND))) {
      return values.executeQuery();
    }
    commandApplied = true;
    values.applyCommand(applyingIndex, command);
    return ByteBuffer.allocate(Long.BYTES).putLong(applyingIndex).array();
  }

  @Override
  public void writeContentTo(DataOutput output) throws IOException {
    SnapshotSource source = values.captureSnapshot();
    LockSupport.parkNanos(environment.getSettings().getLibraryDelayNanos("snapshot_delay_percent"));
    // The leader sends the whole snapshot again in each interval, and a slow follower queues them.
    resendInterval(Math.max(resendInterval(), source.getTotalBytes() / INSTALL_BYTES_PER_MILLI));
    output.writeLong(source.getTotalBytes());
    for (byte[] chunk : source.readChunks(CHUNK_BYTES)) {
      output.write(chunk);
    }
  }

  @Override
  public void readContentFrom(DataInput input) throws IOException {
    LockSupport.parkNanos(environment.getSettings().getLibraryDelayNanos("snapshot_delay_percent"));
    SnapshotSink sink = values.beginRestore();
    for (long remaining = input.readLong(); remaining > 0; remaining -= CHUNK_BYTES) {
      byte[] chunk = new byte[(int) Math.min(remaining, CHUNK_BYTES)];
      input.readFully(chunk);
      sink.writeBytes(ByteBuffer.wrap(chunk));
    }
    sink.finishRestore();
    awaitingAddition = false;
    snapshotConfiguration = getConfiguration();
  }

  boolean isInView(String name) {
    return view != null
        && view.getMembers().stream().anyMatch(address -> name.equals(getName(address)));
  }

  private static @Nullable String getName(@Nullable Address address) {
    return address instanceof ExtendedUUID uuid ? Util.bytesToString(uuid.get(raft_id_key)) : null;
  }

  Configuration getConfiguration() {
    return new Configuration(toNodeSet(members()) & ~getProvisionalMembers(), 0, 0);
  }

  private void trackRemoval(long index, LogEntry entry) {
    if (entry.internal()
        && entry.length() > 0
        && entry.command()[entry.offset()] == InternalCommand.Type.removeServer.ordinal()) {
      removalIndexes.add(index);
    } else {
      removalIndexes.remove(index);
    }
  }

  /**
   * Returns the number of removals that are in the log but not yet in {@link #getConfiguration}.
   */
  long countPendingRemovals() {
    return removalIndexes.tailSet(commitIndex(), false).stream()
        .filter(index -> index <= lastAppended())
        .count();
  }

  /** A snapshot has no index of its own: the library takes it to end at the log's first entry. */
  RecoveredState readState() throws IOException {
    long firstIndex = log().firstAppended();
    long voters = environment.getInitialConfiguration().voters();
    SnapshotMetadata snapshot = null;
    if (snapshotConfiguration != null) {
      voters = snapshotConfiguration.voters();
      snapshot = new SnapshotMetadata(firstIndex, readTerm(firstIndex), snapshotConfiguration);
    }
    long startIndex = Math.max(1, snapshot == null ? firstIndex : firstIndex + 1);
    List<io.crashpoint.trace.LogEntry> entries = new ArrayList<>();
    for (long index = startIndex; index <= lastAppended(); index++) {
      LogEntry entry = readEntry(index);
      if (entry != null) {
        trackRemoval(index, entry);
        byte[] command =
            entry.length() == 0
                ? new byte[0]
                : Arrays.copyOfRange(
                    entry.command(), entry.offset(), entry.offset() + entry.length());
        voters = entry.internal() ? changeMembers(voters, command) : voters;
        entries.add(
            new io.crashpoint.trace.LogEntry(
                index,
                entry.term(),
                entry.internal() || command.length == 0 ? 0 : Digests.hashCommand(command),
                entry.internal() ? new Configuration(voters, 0, 0) : null));
      }
    }
    return new RecoveredState(
        currentTerm(),
        findNode(getName(log().votedFor())),
        snapshot,
        startIndex,
        entries,
        lastAppended(),
        readTerm(lastAppended()),
        commitIndex(),
        getConfiguration(),
        values.getDigest());
  }

  /**
   * {@link FileBasedLog#get} returns null after an I/O error, which would be read back as a hole.
   */
  private @Nullable LogEntry readEntry(long index) throws IOException {
    Object storage = Util.getField(Util.getField(FileBasedLog.class, "logEntryStorage"), fileLog);
    return ((LogEntryStorage) storage).getLogEntry(index);
  }

  private long readTerm(long index) throws IOException {
    LogEntry entry = readEntry(index);
    return entry == null ? 0 : entry.term();
  }

  /** Returns {@code voters} after the serialized {@link InternalCommand}. */
  private long changeMembers(long voters, byte[] command) throws IOException {
    ByteArrayDataInputStream input = new ByteArrayDataInputStream(command);
    boolean addition = input.readByte() == InternalCommand.Type.addServer.ordinal();
    long member = toNodeSet(Collections.singleton(Bits.readString(input)));
    return addition ? voters | member : voters & ~member;
  }

  private long toNodeSet(Collection<String> names) {
    return names.stream()
        .mapToInt(this::findNode)
        .filter(node -> node != NodeSet.NO_NODE)
        .mapToLong(NodeSet::createSingleton)
        .sum();
  }

  /** The library accepts a name that a torn write has damaged. It names no node. */
  private int findNode(@Nullable String name) {
    for (int node : environment.getNodeIds()) {
      if (NodeSet.formatNode(node).equals(name)) {
        return node;
      }
    }
    return NodeSet.NO_NODE;
  }
}
