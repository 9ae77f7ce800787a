package io.crashpoint.model.state;

import io.crashpoint.trace.StateDigest;
import java.util.HashSet;
import java.util.Set;

/** The states of the state machine that missing events may have captured for a snapshot. */
public final class HiddenCaptures {
  /** A gap may hide the capture of a state whose last command is at or before this index. */
  private long maxIndex = -1;

  /** The last command indexes of the states whose capture a single missing event may be. */
  private final Set<Long> singleIndexes = new HashSet<>();

  /** The single gaps since the applied index was known; 0 if more than those is unknown. */
  private int singleGapCount;

  /** The value of {@link #maxIndex} before those gaps. */
  private long maxIndexBeforeGaps;

  /** Returns whether a gap may hide the capture of {@code state}. */
  public boolean mayInclude(StateDigest state) {
    return state.lastCommandIndex() <= maxIndex || singleIndexes.contains(state.lastCommandIndex());
  }

  public void recordGap() {
    singleGapCount = 0;
    maxIndex = Long.MAX_VALUE;
  }

  /** One missing event cannot both apply a command and capture the result. */
  public void recordSingleGap(ApplyState apply) {
    singleIndexes.add(apply.index);
    if (apply.indexKnown) {
      singleGapCount = 1;
      maxIndexBeforeGaps = maxIndex;
    } else {
      singleGapCount = singleGapCount == 1 ? 2 : 0;
      maxIndex = Long.MAX_VALUE;
    }
  }

  /**
   * Bounds the hidden captures at the first apply after the gaps. If one of two missing events
   * changed the state and the other captured it, the apply at {@code index} continues that state.
   */
  public void recordApply(History history, long previousIndex, long index) {
    if (maxIndex != Long.MAX_VALUE) {
      return;
    }
    Entry previous = history.findSaved(index - 1);
    if (singleGapCount == 2 && previous != null && previous.state != null) {
      maxIndex = maxIndexBeforeGaps;
      singleIndexes.add(previous.state.lastCommandIndex());
    } else {
      maxIndex = Math.max(previousIndex, index - 1);
    }
  }

  /** Records that no entry after {@code lastIndex} existed during any gap. */
  public void limitCaptures(long lastIndex) {
    maxIndex = Math.min(maxIndex, lastIndex);
  }

  public void recordRestore() {
    singleGapCount = 0;
  }

  public void clearCaptures() {
    maxIndex = -1;
    singleIndexes.clear();
  }
}
