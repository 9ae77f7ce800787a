package io.crashpoint.raft;

/**
 * How far a node's storage has advanced. Peers remember the newest stamp of each node and echo it,
 * which shows a node that it was started from an empty disk or an old copy.
 *
 * @param storageId identifies one incarnation: drawn at random at each start, so two starts from
 *     one disk image differ
 * @param incarnation the hard-state version with which {@code storageId} came into use
 * @param version the durable hard-state version; every storage id, term and vote increments it
 * @param catchingUp whether the node lost its disk and is part of no majority
 */
public record StorageStamp(long storageId, long incarnation, long version, boolean catchingUp) {
  /** The stamp of a node from which nothing was received yet. */
  public static final StorageStamp UNKNOWN = new StorageStamp(0, 0, 0, false);
}
