package io.crashpoint.raft;

/**
 * A node's protocol state at one moment.
 *
 * @param leaderId the leader of {@code term}, or {@link RaftNode#NO_NODE} if it is not known
 * @param storageStatus how the node counts in a quorum
 */
public record NodeStatus(
    int nodeId,
    Role role,
    long term,
    int leaderId,
    long lastIndex,
    long durableIndex,
    long commitIndex,
    long appliedIndex,
    long snapshotIndex,
    Configuration configuration,
    StorageStatus storageStatus) {
  /** Returns whether the node lost its disk and must catch up before it votes. */
  public boolean catchingUp() {
    return storageStatus == StorageStatus.LOST;
  }
}
