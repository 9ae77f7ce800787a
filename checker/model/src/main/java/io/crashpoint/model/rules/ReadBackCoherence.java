package io.crashpoint.model.rules;

import static io.crashpoint.model.rules.RecoveredHistory.createDefect;

import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import org.jspecify.annotations.Nullable;

/** The checks that need nothing but one read-back, and so are the same at every claim level. */
public final class ReadBackCoherence {
  /** A defect at the entry {@code index}, which does not continue the history before it. */
  public record Conflict(long index, Defect defect) {}

  private ReadBackCoherence() {}

  /**
   * Returns the first entry after the snapshot whose term is below that of its predecessor, which
   * may be the snapshot. A term of 0 is unknown.
   */
  public static @Nullable Conflict findTermConflict(RecoveredState state) {
    SnapshotMetadata snapshot = state.snapshot();
    long snapshotIndex = snapshot == null ? 0 : snapshot.index();
    long previousIndex = snapshotIndex;
    long previousTerm = snapshot == null ? 0 : snapshot.term();
    for (LogEntry entry : state.entries()) {
      if (entry.index() <= snapshotIndex || entry.term() == 0) {
        continue;
      } else if (entry.term() < previousTerm) {
        boolean followsSnapshot = previousIndex == snapshotIndex;
        return new Conflict(
            entry.index(),
            createDefect(
                followsSnapshot
                    ? SubCase.LOG_CONFLICTS_WITH_SNAPSHOT
                    : SubCase.TWO_HISTORIES_JOINED,
                "an entry at %s after its %s at %s"
                    .formatted(
                        Entry.formatPosition(entry.index(), entry.term()),
                        followsSnapshot ? "snapshot" : "entry",
                        Entry.formatPosition(previousIndex, previousTerm))));
      }
      previousIndex = entry.index();
      previousTerm = entry.term();
    }
    return null;
  }

  /** Returns the defect if {@code state} starts with a commit index above {@code lastIndex}. */
  public static @Nullable Defect findCommitBeyondEnd(RecoveredState state, long lastIndex) {
    return state.commitIndex() <= lastIndex
        ? null
        : createDefect(
            SubCase.COMMIT_BEYOND_HISTORY,
            "commit index "
                + state.commitIndex()
                + " and a history through "
                + formatEnd(state, lastIndex));
  }

  /** Returns whether the state machine holds a command above {@code lastIndex}. */
  public static boolean isStateBeyondEnd(RecoveredState state, long lastIndex) {
    return state.state().lastCommandIndex() > lastIndex;
  }

  private static String formatEnd(RecoveredState state, long lastIndex) {
    return lastIndex == state.lastIndex() && lastIndex > 0
        ? Entry.formatPosition(lastIndex, state.lastTerm())
        : "index " + lastIndex;
  }
}
