package io.crashpoint.raft;

import java.util.UUID;

/**
 * Observes a node, for logs, metrics and traces. Each method runs on the protocol executor, before
 * any message or storage task that depends on the reported change leaves it, and must not block.
 */
public interface RaftListener {
  /** Recovery finished; until now the node ignored messages and refused requests. */
  default void onRecoveryFinished(RecoveredState state) {}

  /** {@code entry} was appended in memory, after an entry of {@code previousTerm}. */
  default void onEntryAppended(LogEntry entry, long previousTerm) {}

  /** The entries after {@code lastIndex}, whose term is {@code lastTerm}, were removed. */
  default void onSuffixTruncated(long lastIndex, long lastTerm) {}

  /** The current log is durable through {@code index}. */
  default void onLogDurable(long index, long term) {}

  /** The term and the vote, which may be {@link RaftNode#NO_NODE}, are durable. */
  default void onHardStateDurable(long term, int votedFor) {}

  /** The role, the term or the known leader changed. The term may not be durable yet. */
  default void onRoleChanged(Role role, long term, int leaderId) {}

  /** The commit index advanced to {@code index}, an entry of {@code term}. */
  default void onCommitAdvanced(long index, long term) {}

  /** An append, a truncation or an install put another configuration in force. */
  default void onConfigurationChanged(Configuration configuration) {}

  /** The node is about to capture and write a snapshot of its own state machine. */
  default void onSnapshotStarted(SnapshotMetadata metadata) {}

  /** That snapshot is durable. One that an install supersedes is discarded without this call. */
  default void onSnapshotSaved(SnapshotMetadata metadata) {}

  /** A received snapshot is about to replace the history; the old one is still intact. */
  default void onInstallStarted(SnapshotMetadata metadata) {}

  /** The received snapshot is durable and is now the whole history. */
  default void onInstallFinished(SnapshotMetadata metadata) {}

  /** A peer proved that this node's storage is an old copy; it abstains, also after a restart. */
  default void onCatchUpStarted() {}

  /** The node caught up after a lost disk and counts in quorums again. */
  default void onCatchUpFinished() {}

  /** The node became {@link StorageStatus#CONFIRMED}. */
  default void onStorageConfirmed() {}

  /**
   * An election timed out although a majority supported this node, because the storage of {@code
   * unconfirmedVoters} may be an old copy. It needs the support of more of {@code missingVoters}.
   */
  default void onQuorumIncomplete(NodeSet unconfirmedVoters, NodeSet missingVoters) {}

  /** The node ignored a message from node {@code senderId} of the cluster {@code clusterId}. */
  default void onForeignMessage(UUID clusterId, int senderId) {}

  /**
   * The node stopped because of an I/O error, damaged storage or an unexpected exception. Its files
   * are closed, and it makes no further call to the state machine.
   */
  default void onFailure(Exception cause) {}
}
