package io.crashpoint.model;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Uses the length of the most common gap: one missing event of a serving node. It cannot do what
 * takes two events, and the next append may show which event it was.
 */
final class SingleGapRules {
  /**
   * A missing event, and the tip of the log before it.
   *
   * @param leadership the term that the node led before it, if no later term had arrived
   */
  record Gap(long sequence, Entry tip, @Nullable Term leadership) {}

  private SingleGapRules() {}

  /** Handles the missing event that follows {@code node.sequence}. */
  static void skipEvent(Model model, NodeState node) {
    model.complete = false;
    node.sequence++;
    if (replayAppend(model, node)) {
      return;
    }
    // One event cannot both change the history and claim the configuration that results.
    Configuration verified = node.eventMissingSinceVerified ? null : node.verifiedConfiguration;
    // Nor both complete a quorum and commit.
    Term uncommitted = CommitRules.mayCommitNow(model, node) ? null : node.uncommittedTerm;
    // Nor both apply a command and capture the result.
    long captureIndex = node.appliedIndexKnown ? node.hiddenCaptureIndex : Long.MAX_VALUE;
    node.singleHiddenCaptureIndexes.add(node.appliedIndex);
    boolean secondGap = !node.appliedIndexKnown && node.singleGapCountSinceApplied == 1;
    int gapCount = node.appliedIndexKnown ? 1 : (secondGap ? 2 : 0);
    if (node.appliedIndexKnown) {
      node.hiddenCaptureIndexBeforeGaps = node.hiddenCaptureIndex;
    }
    // Nor both depose a leader and remove its entries.
    Term leadership = node.receivedTerm <= node.term ? node.leadership : null;
    Entry tip = node.install == null ? node.tip : null;
    Promises promises = new Promises(node.promises);

    node.forgetState(model.history);
    node.verifiedConfiguration = verified;
    node.eventMissingSinceVerified = true;
    node.uncommittedTerm = uncommitted;
    node.hiddenCaptureIndex = captureIndex;
    node.singleGapCountSinceApplied = gapCount;
    if (tip != null) {
      node.singleGap = new Gap(node.sequence, tip, leadership);
      if (leadership != null) {
        node.promises.owed = promises.owed;
        node.promises.acknowledged = promises.acknowledged;
      }
    }
  }

  /** Records a notice that arrives while a gap leaves the tip unknown. */
  static void recordDurable(NodeState node, Entry entry) {
    Gap gap = node.singleGap;
    if (gap != null && gap.leadership() != null && entry.isPrefixOf(gap.tip())) {
      node.promises.raiseOwed(entry);
    }
  }

  /**
   * Returns the term that the node led before the missing event, unless an observed event shows a
   * later term or the end of the leadership: one event cannot both deliver a later leader's commit
   * index and depose the node.
   */
  static @Nullable Term findCurrentLeadership(NodeState node) {
    Term term = node.singleGap == null ? null : node.singleGap.leadership();
    return term != null && Math.max(node.term, node.leaderMessageTerm) <= term.number ? term : null;
  }

  /** After an observed step down, the missing event may have delivered a later term. */
  static void recordStepDown(NodeState node) {
    Gap gap = node.singleGap;
    if (gap != null) {
      node.singleGap = new Gap(gap.sequence(), gap.tip(), null);
    }
  }

  /**
   * Bounds the captures that gaps may hide, at the first apply after them. If one of two missing
   * events changed the state and the other captured it, the apply at {@code index} continues that
   * state.
   */
  static void boundHiddenCaptures(Model model, NodeState node, long index) {
    Entry previous = model.history.findSaved(index - 1);
    if (node.singleGapCountSinceApplied == 2 && previous != null && previous.state != null) {
      node.hiddenCaptureIndex = node.hiddenCaptureIndexBeforeGaps;
      node.singleHiddenCaptureIndexes.add(previous.state.lastCommandIndex());
    } else {
      node.hiddenCaptureIndex = Math.max(node.appliedIndex, index - 1);
    }
  }

  /** If the log grew by {@code parent} unobserved, the missing event added it. */
  static void recordAppend(Model model, NodeState node, Entry parent) {
    Gap gap = node.singleGap;
    if (gap != null && parent.index == gap.tip().index + 1) {
      model.history.hiddenAppendsByPosition.put(getPosition(node, gap.sequence()), parent);
    }
    node.singleGap = null;
  }

  /** Replays the missing event if the first pass found it to be an append of a known command. */
  private static boolean replayAppend(Model model, NodeState node) {
    Entry entry = model.history.hiddenAppendsByPosition.get(getPosition(node, node.sequence));
    Entry tip = node.tip;
    if (entry == null
        || entry.content == null
        || entry.content.configuration() != null
        || tip == null
        || entry.findAncestor(entry.index - 1) != tip) {
      return false;
    }
    LogRules.checkAppend(model, node, new Event.EntryAppended(entry.content, tip.term.number));
    if (node.leadership == null) {
      // A follower may also have installed a snapshot at that entry, which is durable and saved.
      node.durable = entry;
      node.commitKnown = false;
      node.gapSeen = true;
    }
    return true;
  }

  private static List<Long> getPosition(NodeState node, long sequence) {
    return List.of((long) node.id, (long) node.incarnation, sequence);
  }
}
