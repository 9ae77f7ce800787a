package io.crashpoint.model.state;

import io.crashpoint.trace.StateDigest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A node's state machine, and what it has shown to clients. */
public final class ApplyState {
  /** The index of the last command in the state machine; exact if {@link #indexKnown}. */
  public long index;

  public boolean indexKnown;

  /** Kept only when the log is not reported: the last index of any kind that was applied. */
  public long progressIndex;

  /** Kept only when the log is not reported: the index of the last capture or restore. */
  public long snapshotIndex;

  /** Kept only when the log is not reported: whether a snapshot chunk awaits its restore. */
  public boolean installing;

  /** Kept only when the log is not reported: the index of the last install that was claimed. */
  public long installIndex;

  /** Every configuration through this index has been applied, before a later command. */
  public long configurationIndex;

  /** The state of the last recovery or restore. */
  public StateDigest restoredState = StateDigest.EMPTY;

  /** Whether {@link #restoredState} still has to be compared with the node's snapshots. */
  public boolean restoreUnchecked;

  /**
   * The index of the newest configuration that the node acknowledged, or that was saved before its
   * start.
   */
  public long acknowledgedChangeIndex;

  /** The states that were captured for snapshots. */
  public final Set<StateDigest> captures = new HashSet<>();

  /** The last command index that a reply of this node has revealed. */
  public long revealedIndex;

  /** For each pending read, the last command index that it must include. */
  public final Map<Long, Long> readBounds = new HashMap<>();
}
