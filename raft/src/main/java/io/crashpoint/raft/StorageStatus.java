package io.crashpoint.raft;

/** What is known about a node's storage, which decides how the node counts in a quorum. */
public enum StorageStatus {
  /** The storage is known to be empty or an old copy. The node is not part of any majority. */
  LOST,

  /** The storage may be an old copy. A quorum that depends on the node needs one more member. */
  UNCONFIRMED,

  /** The node holds a committed entry that was created after the node started. */
  CONFIRMED
}
