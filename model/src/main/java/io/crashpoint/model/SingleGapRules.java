package io.crashpoint.model;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import java.util.List;

/**
 * Uses the length of the most common gap: one missing event of a serving node. It cannot do what
 * takes two events, and the next append may show which event it was.
 */
final class SingleGapRules {
  /** A missing event, and the tip of the log before it. */
  record Gap(long sequence, Entry tip, boolean prefixKept) {}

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
    // Nor both depose a leader and remove its entries.
    boolean prefixKept = node.leadership != null && node.receivedTerm <= node.term;
    Entry tip = node.install == null ? node.tip : null;
    Promises promises = new Promises(node.promises);

    node.forgetState(model.history);
    node.verifiedConfiguration = verified;
    node.eventMissingSinceVerified = true;
    node.uncommittedTerm = uncommitted;
    node.hiddenCaptureIndex = captureIndex;
    if (tip != null) {
      node.singleGap = new Gap(node.sequence, tip, prefixKept);
      if (prefixKept) {
        node.promises.owed = promises.owed;
        node.promises.acknowledged = promises.acknowledged;
      }
    }
  }

  /** Records a notice that arrives while a gap leaves the tip unknown. */
  static void recordDurable(NodeState node, Entry entry) {
    Gap gap = node.singleGap;
    if (gap != null && gap.prefixKept() && entry.isPrefixOf(gap.tip())) {
      node.promises.raiseOwed(entry);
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
