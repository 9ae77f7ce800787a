package io.crashpoint.model;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.model.validation.UnorderedValidator;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import io.crashpoint.trace.codec.TraceManifest;
import io.crashpoint.trace.codec.TraceRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Writes traces from protocol steps. It checks nothing, so it can write illegal ones too. */
final class Script {
  static final int A = 0;
  static final int B = 1;
  static final int C = 2;
  static final int D = 3;
  static final int E = 4;
  static final Configuration ABC = new Configuration(0b0111, 0, 0);
  static final Configuration ABD = new Configuration(0b1011, 0, 0);
  static final Configuration JOINT = new Configuration(ABD.voters(), ABC.voters(), 0);

  final ProtocolProfile profile;
  final Configuration initial;
  final ScriptNode[] nodes;
  final List<TraceRecord> records = new ArrayList<>();

  /** Starts {@code nodeCount} empty nodes. */
  Script(ProtocolProfile profile, Configuration initial, int nodeCount) {
    this.profile = profile;
    this.initial = initial;
    nodes = new ScriptNode[nodeCount];
    for (int node = 0; node < nodeCount; node++) {
      nodes[node] = new ScriptNode();
      startNode(node).recoverNode(node, 0);
    }
  }

  /** Continues {@code original} with an empty list of records. */
  Script(Script original) {
    profile = original.profile;
    initial = original.initial;
    nodes = original.nodes.clone();
    Arrays.setAll(nodes, node -> nodes[node].copyNode());
  }

  /**
   * Returns voters A, B and C and the spares D and E; A leads term 1 and all voters committed index
   * 1.
   */
  static Script createCluster(ProtocolProfile profile) {
    return new Script(profile, ABC, 5).electLeader(A, 1, B).saveEntries(A, B, C);
  }

  static Script createCluster() {
    return createCluster(ProtocolProfile.JOINT_CONSENSUS);
  }

  Script emitEvent(int node, Event event) {
    records.add(
        new TraceRecord(
            node, nodes[node].incarnation, nodes[node].sequence++, TraceRecord.NO_STEP, event));
    return this;
  }

  /** Leaves a gap of {@code eventCount} sequence numbers. */
  Script skipEvents(int node, long eventCount) {
    nodes[node].sequence += eventCount;
    return this;
  }

  Script sendMessage(int sender, int receiver, Message message) {
    return emitEvent(sender, new Event.MessageSent(createMessageId(sender), receiver, message));
  }

  Script deliverMessage(int sender, int receiver, Message message) {
    long messageId = createMessageId(sender);
    return sendMessage(sender, receiver, message)
        .emitEvent(receiver, new Event.MessageReceived(messageId, sender, message));
  }

  private long createMessageId(int sender) {
    return (nodes[sender].incarnation * 1_000_000L + nodes[sender].sequence) * 100 + sender;
  }

  Script storeVote(int node, long term, int votedFor) {
    nodes[node].term = term;
    nodes[node].votedFor = votedFor;
    nodes[node].leader = false;
    return emitEvent(node, new Event.VoteDurable(term, votedFor));
  }

  Script requestVote(int candidate, int voter) {
    return deliverMessage(
        candidate, voter, createMessage(Kind.VOTE_REQUEST, candidate, nodes[candidate].log.size()));
  }

  Script grantVote(int voter, int candidate) {
    long term = nodes[candidate].term;
    return requestVote(candidate, voter)
        .storeVote(voter, term, candidate)
        .deliverMessage(voter, candidate, new Message(Kind.VOTE_RESPONSE, term, 0, 0, true));
  }

  /** The new leader appends and syncs an empty entry. */
  Script becomeLeader(int node) {
    nodes[node].leader = true;
    return emitEvent(node, new Event.BecameLeader(nodes[node].term))
        .proposeEntry(node, 0, null)
        .syncLog(node);
  }

  Script electLeader(int candidate, long term, int... voters) {
    storeVote(candidate, term, candidate);
    Arrays.stream(voters).forEach(voter -> grantVote(voter, candidate));
    return becomeLeader(candidate);
  }

  Script proposeCommand(int leader) {
    return proposeEntry(leader, 100 * nodes[leader].term + nodes[leader].log.size() + 1, null);
  }

  Script proposeConfiguration(int leader, Configuration configuration) {
    return proposeEntry(leader, 0, configuration);
  }

  private Script proposeEntry(int leader, long commandHash, Configuration configuration) {
    return appendEntry(
            leader,
            new LogEntry(
                nodes[leader].log.size() + 1, nodes[leader].term, commandHash, configuration))
        .updateConfiguration(leader);
  }

  Script appendEntry(int node, LogEntry entry) {
    List<LogEntry> log = new ArrayList<>(nodes[node].log);
    emitEvent(node, new Event.EntryAppended(entry, getTerm(log, log.size())));
    log.add(entry);
    nodes[node].log = log;
    return this;
  }

  Script truncateLog(int node, int firstRemovedIndex) {
    nodes[node].log = nodes[node].log.subList(0, firstRemovedIndex - 1);
    return emitEvent(node, new Event.LogTruncated(firstRemovedIndex));
  }

  Script updateConfiguration(int node) {
    Configuration newest = getConfiguration(nodes[node].log);
    boolean onAppend =
        profile.configurationEffect() == ProtocolProfile.ConfigurationEffect.ON_APPEND;
    return onAppend && !newest.equals(nodes[node].configuration)
        ? setConfiguration(node, newest)
        : this;
  }

  Script setConfiguration(int node, Configuration configuration) {
    nodes[node].configuration = configuration;
    return emitEvent(node, new Event.ConfigurationChanged(configuration));
  }

  Script syncLog(int node) {
    List<LogEntry> log = nodes[node].log;
    return emitEvent(node, new Event.LogDurable(log.size(), getTerm(log, log.size())));
  }

  /** Delivers a request of {@code leader}, whose term {@code follower} then stores. */
  Script deliverLeaderMessage(int leader, int follower, Kind kind, int index) {
    deliverMessage(leader, follower, createMessage(kind, leader, index));
    return nodes[follower].term < nodes[leader].term
        ? storeVote(follower, nodes[leader].term, NodeSet.NO_NODE)
        : this;
  }

  /** Copies the leader's log through {@code index} into the follower's memory. */
  Script copyEntries(int leader, int follower, int index) {
    deliverLeaderMessage(leader, follower, Kind.APPEND_REQUEST, index);
    for (LogEntry entry : nodes[leader].log.subList(0, index)) {
      int position = (int) entry.index() - 1;
      if (position < nodes[follower].log.size()
          && !nodes[follower].log.get(position).equals(entry)) {
        truncateLog(follower, position + 1);
      }
      if (position == nodes[follower].log.size()) {
        appendEntry(follower, entry);
      }
    }
    return this;
  }

  Script receiveEntries(int leader, int follower) {
    return copyEntries(leader, follower, nodes[leader].log.size()).updateConfiguration(follower);
  }

  Script acknowledgeIndex(int follower, int leader, int index) {
    return deliverMessage(
        follower, leader, new Message(Kind.APPEND_RESPONSE, nodes[leader].term, index, 0, true));
  }

  Script replicateLog(int leader, int... followers) {
    Arrays.stream(followers)
        .forEach(
            follower ->
                receiveEntries(leader, follower)
                    .syncLog(follower)
                    .acknowledgeIndex(follower, leader, nodes[leader].log.size()));
    return this;
  }

  Script commitIndex(int node, int index) {
    nodes[node].commitIndex = index;
    return emitEvent(node, new Event.Committed(index));
  }

  Script applyEntries(int node) {
    ScriptNode state = nodes[node];
    while (state.appliedIndex < state.commitIndex) {
      LogEntry entry = state.log.get(state.appliedIndex++);
      if (entry.commandHash() != 0) {
        emitEvent(
            node,
            new Event.Applied(
                entry.index(), entry.commandHash(), getState(node, state.appliedIndex).digest()));
      }
    }
    return this;
  }

  /** Replicates, commits and applies the leader's whole log. */
  Script saveEntries(int leader, int... followers) {
    int index = nodes[leader].log.size();
    syncLog(leader).replicateLog(leader, followers).commitIndex(leader, index).applyEntries(leader);
    Arrays.stream(followers)
        .forEach(follower -> commitIndex(follower, index).applyEntries(follower));
    return this;
  }

  Script saveSnapshot(int node) {
    int index = nodes[node].commitIndex;
    nodes[node].snapshotIndex = index;
    return emitEvent(node, new Event.SnapshotCaptured(getState(node, index)))
        .emitEvent(node, new Event.SnapshotSaved(getMetadata(nodes[node].log.subList(0, index))));
  }

  Script startInstall(int leader, int follower) {
    nodes[follower].install = nodes[leader].log.subList(0, nodes[leader].snapshotIndex);
    return deliverLeaderMessage(leader, follower, Kind.SNAPSHOT_CHUNK, nodes[leader].snapshotIndex)
        .emitEvent(follower, new Event.InstallStarted(getMetadata(nodes[follower].install)));
  }

  Script finishInstall(int node, boolean keepMatchingSuffix) {
    ScriptNode state = nodes[node];
    List<LogEntry> snapshot = state.install;
    state.install = null;
    state.log = keepMatchingSuffix && isPrefix(snapshot, state.log) ? state.log : snapshot;
    state.snapshotIndex = snapshot.size();
    state.commitIndex = snapshot.size();
    state.appliedIndex = snapshot.size();
    return emitEvent(node, new Event.SnapshotRestored(getState(node, snapshot.size()), 1))
        .emitEvent(node, new Event.InstallFinished(getMetadata(snapshot), state.log.size()));
  }

  Script installSnapshot(int leader, int follower) {
    return startInstall(leader, follower)
        .finishInstall(follower, true)
        .updateConfiguration(follower)
        .acknowledgeIndex(follower, leader, nodes[leader].snapshotIndex);
  }

  Script crashNode(int node) {
    return emitEvent(node, new Event.Crashed(true));
  }

  Script startNode(int node) {
    return startNode(node, Event.DiskOrigin.RETAINED);
  }

  Script startNode(int node, Event.DiskOrigin origin) {
    nodes[node].incarnation++;
    nodes[node].sequence = 0;
    nodes[node].leader = false;
    if (origin == Event.DiskOrigin.REPLACED) {
      nodes[node].term = 0;
      nodes[node].votedFor = NodeSet.NO_NODE;
      nodes[node].snapshotIndex = 0;
    }
    return emitEvent(node, new Event.Started(origin));
  }

  /**
   * Restarts the node on a copy with {@code term}, no vote and the first {@code lastIndex} entries.
   */
  Script rollBackDisk(int node, long term, int lastIndex) {
    crashNode(node).startNode(node, Event.DiskOrigin.ROLLED_BACK);
    nodes[node].term = term;
    nodes[node].votedFor = NodeSet.NO_NODE;
    nodes[node].snapshotIndex = 0;
    return recoverNode(node, lastIndex);
  }

  /** Recovers the node's own log through {@code lastIndex}. */
  Script recoverNode(int node, int lastIndex) {
    return recoverNode(
        node, nodes[node].log.subList(0, lastIndex), nodes[node].snapshotIndex, state -> {});
  }

  /**
   * Recovers {@code history} with a snapshot at {@code snapshotIndex}, as altered by {@code edit}.
   */
  Script recoverNode(int node, List<LogEntry> history, int snapshotIndex, Consumer<Recovery> edit) {
    ScriptNode state = nodes[node];
    state.log = history;
    state.install = null;
    state.snapshotIndex = snapshotIndex;
    state.commitIndex = snapshotIndex;
    state.appliedIndex = snapshotIndex;
    var recovery = new Recovery(this, node);
    edit.accept(recovery);
    state.configuration = recovery.configuration;
    return emitEvent(node, new Event.Recovered(recovery.createState()));
  }

  Script restartNode(int node) {
    return restartNode(node, recovery -> {});
  }

  Script restartNode(int node, Consumer<Recovery> edit) {
    return crashNode(node)
        .startNode(node)
        .recoverNode(node, nodes[node].log, nodes[node].snapshotIndex, edit);
  }

  Message createMessage(Kind kind, int sender, int index) {
    return new Message(kind, nodes[sender].term, index, getTerm(nodes[sender].log, index), false);
  }

  StateDigest getState(int node, int index) {
    StateDigest state = StateDigest.EMPTY;
    for (LogEntry entry : nodes[node].log.subList(0, index)) {
      if (entry.commandHash() != 0) {
        state =
            new StateDigest(
                entry.index(), Digests.extendState(state.digest(), entry.commandHash()), true);
      }
    }
    return state;
  }

  SnapshotMetadata getMetadata(List<LogEntry> history) {
    return new SnapshotMetadata(
        history.size(), getTerm(history, history.size()), getConfiguration(history));
  }

  Configuration getConfiguration(List<LogEntry> history) {
    Configuration newest = initial;
    for (LogEntry entry : history) {
      newest = entry.configuration() == null ? newest : entry.configuration();
    }
    return newest;
  }

  static long getTerm(List<LogEntry> history, int index) {
    return index == 0 ? 0 : history.get(index - 1).term();
  }

  static boolean isPrefix(List<LogEntry> prefix, List<LogEntry> history) {
    return prefix.size() <= history.size() && history.subList(0, prefix.size()).equals(prefix);
  }

  TraceValidator validateInOrder() {
    var validator = new TraceValidator(profile, initial, true);
    records.forEach(record -> record.sendTo(validator));
    return validator;
  }

  /** Validates {@code kept}, a subset of the records, as it would be read from one file a node. */
  ValidationResult validateByNode(List<TraceRecord> kept) {
    return validateByNode(kept, false);
  }

  ValidationResult validateByNode(List<TraceRecord> kept, boolean orderedMessageIds) {
    return validateSorted(
        kept.stream().sorted(Comparator.comparingInt(TraceRecord::node)).toList(),
        orderedMessageIds);
  }

  ValidationResult validateSorted(List<TraceRecord> sorted, boolean orderedMessageIds) {
    try {
      return UnorderedValidator.validateTrace(
          new TraceManifest(profile, initial, orderedMessageIds),
          sink -> sorted.forEach(record -> record.sendTo(sink)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the records as a real recorder writes them. */
  List<TraceRecord> listWithoutCrashRecords() {
    return records.stream().filter(record -> !(record.event() instanceof Event.Crashed)).toList();
  }
}
