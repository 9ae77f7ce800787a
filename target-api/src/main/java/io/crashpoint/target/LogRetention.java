package io.crashpoint.target;

/**
 * How much of its log a node may retain after a snapshot that covers all of it.
 *
 * @param entryCount the entries behind the snapshot
 * @param segmentBytes the size of the unit in which the log is allocated and deleted
 */
public record LogRetention(long entryCount, long segmentBytes) {}
