package io.crashpoint.trace;

/**
 * What a library records about a snapshot.
 *
 * @param index the last entry that the snapshot covers
 * @param term the term of that entry
 * @param configuration the membership stored with the snapshot
 */
public record SnapshotMetadata(long index, long term, Configuration configuration) {}
