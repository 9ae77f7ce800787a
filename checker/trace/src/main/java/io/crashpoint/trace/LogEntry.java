package io.crashpoint.trace;

import org.jspecify.annotations.Nullable;

/**
 * A log entry without its payload. Indexes start at 1 and are contiguous; an adapter converts other
 * conventions.
 *
 * @param commandHash {@link Digests#hashCommand} of a client command; 0 for any other entry
 * @param configuration the membership that the entry introduces, or null
 */
public record LogEntry(
    long index, long term, long commandHash, @Nullable Configuration configuration) {}
