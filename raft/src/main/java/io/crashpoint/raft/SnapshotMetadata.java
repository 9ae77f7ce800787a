package io.crashpoint.raft;

/**
 * Identifies the log prefix that a snapshot replaces.
 *
 * @param index the last entry whose effect the snapshot contains
 * @param term the term of that entry
 * @param configuration the configuration in force at {@code index}
 */
public record SnapshotMetadata(long index, long term, Configuration configuration) {}
