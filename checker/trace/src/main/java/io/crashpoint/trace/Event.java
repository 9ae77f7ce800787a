package io.crashpoint.trace;

/**
 * One event of one node. A fact is observed by the harness. A {@link Claim} is reported by the
 * library and is never evidence for itself.
 */
public sealed interface Event {
  /** Fact: the first event of an incarnation. Recovery begins. */
  record Started(DiskOrigin diskOrigin) implements Event {}

  /**
   * Fact: a disk of unknown origin is at least as new as the node's own event at that position. It
   * may still lack what the node did later, if its trace was rolled back with it.
   */
  record DiskPositionRead(long storedIncarnation, long storedSequence) implements Event {}

  /** Where the disk of a new incarnation comes from. */
  enum DiskOrigin {
    /** The node's own disk, as the previous incarnation or formatting left it. */
    RETAINED,
    /** An empty disk, or an older copy of which the node was told. */
    REPLACED,
    /** The recorder cannot tell. */
    UNKNOWN,
    /** An older copy, which the node cannot tell from its own disk. */
    ROLLED_BACK,
    /**
     * What the restore or formatting wrote for the cluster of the latest {@link ClusterRestored}.
     */
    RESTORED,
    /** The disk that the node had in the earlier cluster. */
    EARLIER_CLUSTER
  }

  /** Fact: the incarnation was killed, exited after a requested stop, or lost power. */
  record Crashed(boolean powerLoss) implements Event {}

  /**
   * Fact: the incarnation stopped by itself, threw or exceeded its loop budget.
   *
   * @param faultInjected whether it met an injected I/O error or corruption, which makes stopping
   *     legal
   */
  record Failed(FailureKind kind, String reason, boolean faultInjected) implements Event {}

  /** How an incarnation failed. */
  enum FailureKind {
    /** The library reported a failure and stopped. */
    STOPPED,
    /** A task threw an exception. */
    THREW,
    /** A task exceeded its loop budget. */
    HUNG,
    /**
     * With no fault active, the node did not catch up, or the cluster did not commit, within the
     * bound.
     */
    STALLED,
    /** The node's files, bytes or descriptors kept growing as a fault cycle repeated. */
    LEAKED,
    /** The state of the workload differs from a replay of the committed commands. */
    DIVERGED,
    /**
     * The node stopped on a damaged or missing file. The recorder cannot tell a fault from a bug.
     */
    DAMAGE_DETECTED,
    /**
     * The node saved a configuration that took a member's role away, which no request asked for.
     */
    REMOVED_MEMBER,
    /** The node wrote, sent or called its state machine after its clean stop had completed. */
    ACTIVE_AFTER_STOP,
    /** A backup tool failed without a fault, or changed a directory that it exported. */
    TOOL_FAILED,
    /** A power loss, or an interrupted later backup, destroyed a backup that was reported saved. */
    BACKUP_LOST,
    /** A workload's result differs from the replay's, or a retry had another effect or result. */
    WRONG_RESULT,
    /** A workload's own check of its state or of a result failed. */
    INVARIANT_VIOLATED,
    /** A host restarted without a replica that it had created and was not asked to delete. */
    GROUP_LOST,
    /** A host opened a replica that it had deleted, or a new one that had commands. */
    GROUP_RETURNED;

    /** Returns whether such a failure belongs to a whole process, and to none of its groups. */
    public boolean isProcessFailure() {
      return this == STOPPED
          || this == THREW
          || this == HUNG
          || this == LEAKED
          || this == ACTIVE_AFTER_STOP;
    }

    /** Returns whether a fault or a mask can make such a failure legal. */
    public boolean isExemptible() {
      return this != HUNG
          && this != DIVERGED
          && this != WRONG_RESULT
          && this != INVARIANT_VIOLATED
          && this != REMOVED_MEMBER
          && this != ACTIVE_AFTER_STOP
          && this != TOOL_FAILED
          && this != GROUP_LOST
          && this != GROUP_RETURNED
          && this != BACKUP_LOST;
    }
  }

  /** Fact: a storage call began. */
  record StorageCalled(String call, String path, long offset, long length, boolean failed)
      implements Event {}

  /** Fact: a timer of the library fired. */
  record TimerFired() implements Event {}

  /** Fact: the recorder stops here, at its limit, while the node runs on. */
  record RecordingStopped() implements Event {}

  /** Fact: a message left the node. {@code messageId} is unique in the trace. */
  record MessageSent(long messageId, int receiver, Message message) implements Event {}

  /** Fact: a message was handed to the library. A duplicate repeats the id. */
  record MessageReceived(long messageId, int sender, Message message) implements Event {}

  /**
   * Fact: a client called this node. {@code commandHash} is 0 for a read; {@code callId} is unique
   * in the trace.
   */
  record ClientCalled(long callId, long commandHash) implements Event {}

  /** Fact: a client was told that its command is saved at {@code index}. */
  record WriteAcknowledged(long callId, long commandHash, long index) implements Event {}

  /** Fact: a linearizable read was answered from {@code state}. */
  record ReadAnswered(long callId, StateDigest state) implements Event {}

  /** Fact: a client call was refused or its outcome is unknown. */
  record ClientFailed(long callId) implements Event {}

  /** Fact: a client was told that its command has no effect. No other call has that command. */
  record WriteRefused(long callId, long commandHash) implements Event {}

  /**
   * Fact: a client was told that a change to the voters of {@code configuration} has taken effect.
   */
  record VoterChangeAcknowledged(Configuration configuration) implements Event {}

  /**
   * Fact: a client process began an operation on {@code key} through {@code server}. Each written
   * value is unique for its key; an empty one stands for an absent key.
   *
   * @param expected the precondition of a compare-and-set
   */
  record OperationStarted(
      long callId, int server, OperationKind kind, String key, String expected, String value)
      implements Event {}

  /** What a client process asks for. */
  enum OperationKind {
    READ,
    /** A put, or a delete if the value is empty. */
    WRITE,
    COMPARE_AND_SET
  }

  /** Fact: that operation ended. {@code value} is what a read or a mismatch found. */
  record OperationEnded(long callId, OperationResult result, String value) implements Event {}

  /** What a client process was told. */
  enum OperationResult {
    SUCCEEDED,
    /** A compare-and-set found another value than the expected one. */
    MISMATCH,
    /** The operation has no effect. */
    REFUSED,
    /** The operation may take effect once, at any later time. */
    UNKNOWN
  }

  /** Fact: the state machine applied a command; {@code stateDigest} is its digest afterwards. */
  record Applied(long index, long commandHash, long stateDigest) implements Event {}

  /** Fact: the state machine handed out {@code state} for a snapshot. */
  record SnapshotCaptured(StateDigest state) implements Event {}

  /**
   * Fact: the state machine replaced its state with one read from {@code byteCount} bytes of
   * snapshot.
   */
  record SnapshotRestored(StateDigest state, long byteCount) implements Event {}

  /** Fact: an operator acted. Any node may record that, also after its incarnation has ended. */
  sealed interface OperatorAction extends Event {}

  /**
   * A backup was requested.
   *
   * @param exported whether it reads the current directories of a stopped quorum
   */
  record BackupStarted(boolean exported) implements OperatorAction {}

  /** The backup of the latest {@link BackupStarted} was reported saved, and replaces any other. */
  record BackupSaved() implements OperatorAction {}

  /**
   * A new cluster was created from the saved backup. Each later event belongs to it, and each of
   * its nodes begins with another incarnation.
   */
  record ClusterRestored(Configuration configuration) implements OperatorAction {}

  /** Fact: a message of the earlier cluster was handed to the library. */
  record ForeignMessageReceived(int sender, Message message) implements Event {}

  /** Recovery finished, and the harness read {@code state} back. */
  record Recovered(RecoveredState state) implements Event {}

  /**
   * What a library says about itself. Each claim precedes every message and storage call that
   * depends on it.
   */
  sealed interface Claim extends Event {}

  /** The log, in memory, grew by {@code entry}, which follows an entry of {@code previousTerm}. */
  record EntryAppended(LogEntry entry, long previousTerm) implements Claim {}

  /** The entries from {@code firstRemovedIndex} on were removed from the log in memory. */
  record LogTruncated(long firstRemovedIndex) implements Claim {}

  /** Durability notice: the log is durable through the entry at {@code index} with {@code term}. */
  record LogDurable(long index, long term) implements Claim {}

  /**
   * Durability notice: {@code term} and {@code votedFor}, which may be {@link NodeSet#NO_NODE}, are
   * durable.
   */
  record VoteDurable(long term, int votedFor) implements Claim {}

  /** The node won the election of {@code term}. */
  record BecameLeader(long term) implements Claim {}

  /** The node no longer leads. */
  record SteppedDown() implements Claim {}

  /** The node's commit index rose to {@code index}. */
  record Committed(long index) implements Claim {}

  /**
   * The membership in force changed; reported after the append, truncation or install that caused
   * it.
   */
  record ConfigurationChanged(Configuration configuration) implements Claim {}

  /**
   * The node applied the committed configuration entry at {@code index}, in order with the
   * commands. Only the levels below {@link ClaimLevel#LOG} use it.
   */
  record ConfigurationApplied(long index, Configuration configuration) implements Claim {}

  /** A snapshot of the node's own state machine is durable. */
  record SnapshotSaved(SnapshotMetadata snapshot) implements Claim {}

  /** A caller was told that the node has a durable snapshot through at least {@code index}. */
  record SnapshotAcknowledged(long index) implements Claim {}

  /** The node begins to adopt a peer's snapshot: from now on a recovery may return that history. */
  record InstallStarted(SnapshotMetadata snapshot) implements Claim {}

  /**
   * Durability notice: a peer's snapshot is durable and is the start of the node's history.
   *
   * @param lastIndex the node's last index afterwards, above the snapshot's if a matching suffix
   *     was kept
   */
  record InstallFinished(SnapshotMetadata snapshot, long lastIndex) implements Claim {}
}
