package io.crashpoint.model.state;

import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.StateDigest;
import org.jspecify.annotations.Nullable;

/** The model's state of one node. A null field is one that a gap has made unknown. */
public final class NodeState {
  /** The lifecycle state of an incarnation. */
  public enum Phase {
    DOWN,
    RECOVERING,
    /** Recovering or serving: a gap may hide the end of recovery. */
    UNKNOWN,
    SERVING
  }

  public final int id;
  public int incarnation;
  public long sequence = -1;
  public Phase phase = Phase.DOWN;

  private Phase phaseBeforeEnd = Phase.DOWN;
  private @Nullable Term leadershipBeforeEnd;

  public Promises promises;
  public final LogState log;
  public final VoteState vote = new VoteState();
  public final ApplyState apply = new ApplyState();
  public final DiskOriginState disk;
  public final GapState gap;
  public final NodeCounters counters = new NodeCounters();

  /** Whether the node may be unaware of the initial configuration. */
  public boolean joining;

  /** For each receiver, the last acknowledgement that this incarnation sent. */
  public final @Nullable Message[] lastAcknowledgements = new Message[NodeSet.MAX_NODE_COUNT];

  /** The highest term in which the incarnation was seen to act. */
  public long term;

  /** The term that the node is known to lead now. */
  public @Nullable Term leadership;

  /** The last index that each peer acknowledged to this leader. */
  public final long[] matchIndexes = new long[NodeSet.MAX_NODE_COUNT];

  /** Whether the node has appended a configuration entry since its last message. */
  public boolean configurationJustAppended;

  /** The configuration that the library claims is in force. */
  public @Nullable Configuration configuration;

  public NodeState(int id, Entry root, boolean joining) {
    this.id = id;
    this.joining = joining;
    promises = new Promises(root);
    log = new LogState(root);
    disk = new DiskOriginState(root);
    gap = new GapState(root);
  }

  /** Returns whether a recovery now returns what formatting or a restore wrote. */
  public boolean isAtFirstRecovery() {
    return disk.formatted && (incarnation == 1 || disk.restored);
  }

  public void raiseTerm(long newTerm) {
    counters.participated = true;
    if (newTerm > term) {
      term = newTerm;
      endLeadership();
      log.highestIndexInEarlierTerms = log.tip == null ? Long.MAX_VALUE : log.highestIndex;
    }
  }

  /** Records an observed event after which the node commits nothing as a leader. */
  public void endLeadership() {
    if (leadership != null && log.commitKnown) {
      leadership.finalCommitIndex = log.commit.index;
    }
    if (leadership != null && log.tip != null) {
      leadership.finalLastIndex = log.tip.index;
    }
    leadership = null;
  }

  /** Records a crash or a failure. */
  public void endIncarnation() {
    phaseBeforeEnd = phase;
    leadershipBeforeEnd = leadership;
    endLeadership();
    phase = Phase.DOWN;
  }

  /** Reverts {@link #endIncarnation}, because the incarnation has recorded a further event. */
  public void resumeIncarnation() {
    phase = phaseBeforeEnd;
    leadership = leadershipBeforeEnd;
    if (leadership != null) {
      leadership.clearFinalIndexes();
    }
  }

  /**
   * Returns whether a snapshot that this incarnation recovered or received may hold {@code state}.
   */
  public boolean mayHaveLoaded(StateDigest state) {
    return gap.seen
        || (gap.expiredHorizon.index > 0 && state.lastCommandIndex() <= gap.expiredHorizon.index)
        || log.loadedSnapshots.stream()
            .anyMatch(entry -> entry.state == null || entry.state.equals(state));
  }

  /**
   * Moves the tip. After a gap, any notice or acknowledgement through {@code hiddenThrough} may be
   * hidden.
   */
  public void setTip(Entry newTip, Entry hiddenThrough) {
    if (log.tip == null) {
      log.durable = hiddenThrough;
      gap.lastAffectedIndex = hiddenThrough.index;
    }
    log.tip = newTip;
    log.highestIndex = Math.max(log.highestIndex, newTip.index);
  }

  /** Records a history beside the log that a notice may name and a recovery may return. */
  public void addHistory(@Nullable Entry history) {
    gap.verifiedConfiguration = null;
    gap.singleGap = null;
    promises.addHistory(history);
    if (history != null) {
      log.heldHistories.add(history);
    }
  }

  /** Returns whether this incarnation may have held {@code entry}. */
  public boolean mayHaveHeld(Entry entry) {
    return gap.seen
        || entry.term.number < gap.expiredHorizon.term.number
        || log.tip == null
        || !entry.isMissingFrom(log.tip)
        || log.heldHistories.stream().anyMatch(entry::isPrefixOf);
  }

  /** Makes the log unknown, also after an observed change whose result is unknown. */
  public void forgetLog(History history) {
    gap.verifiedConfiguration = null;
    gap.uncommittedTerm = null;
    gap.singleGap = null;
    promises.weakenForGap(history, phase == Phase.SERVING ? log.commit : history.root);
    log.highestIndex = Long.MAX_VALUE;
    leadership = null;
    gap.tipBeforeGap = log.tip == null ? gap.tipBeforeGap : log.tip;
    log.tip = null;
    log.commitKnown = false;
    log.install = null;
    gap.seen = true;
    gap.horizon = null;
  }

  /**
   * Ends a recovery whose end a gap hides; only the lower bounds that a restart keeps are known.
   */
  public void assumeRecovered(History history, SubCase action) {
    startServing(promises.vote.term());
    log.commit = history.root;
    log.adoptedSnapshot = history.root;
    apply.index = 0;
    gap.boundsBeforeGap = null;
    gap.restart = null;
    gap.actionImplyingRecovery = action;
    gap.votersMayExceedCommit = true;
  }

  public void startServing(long recoveredTerm) {
    phase = Phase.SERVING;
    term = recoveredTerm;
    disk.formatted = false;
    disk.replaced = false;
    gap.verifiedConfiguration = null;
  }
}
