package io.crashpoint.server.node;

import org.jspecify.annotations.Nullable;

/**
 * The outcome of an operation on a key.
 *
 * @param index the log index of a write; for a read, that of the last write applied before it
 * @param successful false for a compare-and-set that did not match
 * @param value what a read or an unsuccessful compare-and-set found; null for an absent key
 */
public record KeyResult(long index, boolean successful, byte @Nullable [] value) {}
