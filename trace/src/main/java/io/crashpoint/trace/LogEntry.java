package io.crashpoint.trace;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A log entry without its payload. Indexes start at 1 and are contiguous; an adapter converts other
 * conventions.
 *
 * @param commandHash {@link Digests#hashCommand} of a client command; 0 for any other entry
 * @param configuration the membership that the entry introduces, or null
 */
public record LogEntry(
    long index, long term, long commandHash, @Nullable Configuration configuration) {
  // Written out because the generated methods are slow until the optimizing compiler inlines them.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LogEntry entry
        && index == entry.index
        && term == entry.term
        && commandHash == entry.commandHash
        && Objects.equals(configuration, entry.configuration);
  }

  @Override
  public int hashCode() {
    return Objects.hash(index, term, commandHash, configuration);
  }
}
