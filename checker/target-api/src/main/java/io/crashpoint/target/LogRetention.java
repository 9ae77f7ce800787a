package io.crashpoint.target;

/**
 * How much of its log a node may retain after a snapshot that covers all of it, even while a peer
 * has been unreachable for 64 election timeouts.
 *
 * @param entryCount the entries behind the snapshot
 * @param segmentBytes the size of the unit in which the log is allocated and deleted
 * @param segmentsOpen whether each segment may hold a descriptor until it is deleted
 */
public record LogRetention(long entryCount, long segmentBytes, boolean segmentsOpen) {}
