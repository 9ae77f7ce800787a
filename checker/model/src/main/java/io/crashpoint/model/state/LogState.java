package io.crashpoint.model.state;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A node's log, commit point and snapshots. A null tip is one that a gap has made unknown. */
public final class LogState {
  /** The last entry of the log in memory. */
  public @Nullable Entry tip;

  /**
   * An upper bound of the part of the log that notices cover; meaningful while the tip is known.
   */
  public Entry durable;

  public boolean truncationPending;

  /** The earlier tips and incoming snapshots of this incarnation, which a late notice may name. */
  public final List<Entry> heldHistories = new ArrayList<>();

  /** The snapshots that this incarnation recovered from or began to install. */
  public final Set<Entry> loadedSnapshots = new HashSet<>();

  /** A lower bound of the commit point; exact if {@link #commitKnown}. */
  public Entry commit;

  public boolean commitKnown;

  public Entry snapshot;

  /** The snapshot that the incarnation recovered from or installed last. */
  public Entry adoptedSnapshot;

  /** The snapshot whose install has started and not finished. */
  public @Nullable Entry install;

  /** The snapshot of the latest install, finished or not. */
  public @Nullable Entry lastInstall;

  /** Whether memory may already reflect {@link #install}: the old log has not grown since. */
  public boolean installMayBeAdopted;

  /** The highest index that the log has reached. */
  public long highestIndex;

  /** The value of {@link #highestIndex} when the term last rose. */
  public long highestIndexInEarlierTerms;

  LogState(Entry root) {
    tip = root;
    durable = root;
    commit = root;
    snapshot = root;
    adoptedSnapshot = root;
  }

  /** Starts from a recovered history. */
  public void resetToRecovered(Entry recoveredSnapshot, Entry recoveredTip) {
    tip = recoveredTip;
    highestIndex = recoveredTip.index;
    highestIndexInEarlierTerms = recoveredTip.index;
    durable = recoveredTip;
    truncationPending = false;
    snapshot = recoveredSnapshot;
    adoptedSnapshot = recoveredSnapshot;
    install = null;
    lastInstall = null;
    heldHistories.clear();
    loadedSnapshots.clear();
    loadedSnapshots.add(recoveredSnapshot);
  }

  /** Returns the entry at {@code index} of the log or of the snapshot being installed, if known. */
  public @Nullable Entry findEntry(long index) {
    boolean inLog = tip != null && index <= tip.index && !installMayBeAdopted;
    Entry last = install != null && index <= install.index && !inLog ? install : tip;
    return last == null ? null : last.findAncestor(index);
  }
}
