package io.crashpoint.simulator.application;

import io.crashpoint.target.workload.StoreDigest;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What a {@link WorkloadDriver} reports. */
public sealed interface Observation {
  /** What a state has just done. */
  enum Operation {
    OPEN,
    APPLY,
    RESTORE;

    /** Returns a phrase such as "after open". */
    public String formatSite() {
      return "after " + name().toLowerCase(Locale.ROOT);
    }
  }

  /** A command is about to be applied. A crash in the apply may leave it in the state. */
  record CommandGiven(long index, long callId, Bytes command) implements Observation {}

  /**
   * The state after an operation.
   *
   * @param expectedIndex the index of the command or the snapshot; {@code appliedIndex} for an open
   * @param result that of the command; null for another operation, or a state without results
   */
  record StateReached(
      Operation operation,
      long expectedIndex,
      long appliedIndex,
      long digest,
      SortedMap<String, StoreDigest> stores,
      @Nullable Bytes result)
      implements Observation {
    /** Returns the last command that any store includes. */
    long getHighestIndex() {
      return stores.values().stream()
          .mapToLong(StoreDigest::appliedIndex)
          .reduce(expectedIndex, Math::max);
    }
  }

  /** The state at {@code appliedIndex} has answered the query of the call {@code callId}. */
  record QueryAnswered(long callId, long appliedIndex, Bytes result) implements Observation {}

  /** The state at {@code appliedIndex} has executed one of its {@link RepeatedQueries}. */
  record QueryRepeated(Bytes query, long appliedIndex, Bytes result, boolean followsRestore)
      implements Observation {}

  /** The state's check of its invariants threw {@code error}. */
  record InvariantViolated(AssertionError error) implements Observation {}

  /** The state has reached the application's coverage goals with these {@code names}. */
  record GoalsReached(Set<String> names) implements Observation {}

  /** A flush has returned, so no crash may lower the applied index below {@code index}. */
  record FlushCompleted(long index) implements Observation {}

  /** The state has written a snapshot of {@code byteCount} bytes. */
  record SnapshotWritten(long byteCount) implements Observation {}

  /**
   * The library gives a snapshot through {@code coveredIndex} to a state at the lower {@code
   * appliedIndex}. The restore may discard the flushed state first.
   */
  record RestoreStarted(long coveredIndex, long appliedIndex) implements Observation {}
}
