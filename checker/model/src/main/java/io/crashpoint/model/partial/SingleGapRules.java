package io.crashpoint.model.partial;

import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.rules.AcknowledgementRules;
import io.crashpoint.model.rules.CommitRules;
import io.crashpoint.model.rules.LogRules;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.GapState;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Promises;
import io.crashpoint.model.state.SingleGap;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.List;
import java.util.Objects;

/**
 * Uses the length of the most common gap: one missing event of a serving node. It cannot do what
 * takes two events, and a later append or message may show which event it was.
 */
final class SingleGapRules {

  private SingleGapRules() {}

  /** Handles the missing event that follows {@code node.sequence}. */
  static void skipEvent(Model model, NodeState node) {
    model.complete = false;
    node.sequence++;
    if (replayAppend(model, node) || replayVote(model, node)) {
      return;
    }
    // One event cannot both change the history and claim the configuration that results.
    Configuration verified =
        node.gap.eventMissingSinceVerified ? null : node.gap.verifiedConfiguration;
    // Nor both complete a quorum and commit.
    Term uncommitted = LeaderGapRules.mayCommitNow(model, node) ? null : node.gap.uncommittedTerm;
    // Nor both depose a leader and remove its entries.
    Term leadership = node.vote.receivedTerm <= node.term ? node.leadership : null;
    Entry tip = node.log.install == null ? node.log.tip : null;
    Promises promises = new Promises(node.promises);
    Vote vote = node.vote.durable;

    node.gap.onlyGapMayBeNotice = !node.gap.seen;
    node.gap.addedHistory = node.gap.seen ? null : model.history.root;
    node.gap.captures.recordSingleGap(node.apply);
    GapTracker.forgetState(model, node);
    node.gap.verifiedConfiguration = verified;
    node.gap.eventMissingSinceVerified = true;
    node.gap.uncommittedTerm = uncommitted;
    node.gap.voteGap = vote == null ? null : new GapState.VoteGap(node.sequence, vote);

    if (tip != null) {
      node.gap.singleGap = new SingleGap(node.sequence, tip, leadership);
      if (leadership != null) {
        node.promises.requiredDurable = promises.requiredDurable;
        node.promises.acknowledged = promises.acknowledged;
      }
    }
  }

  /** Records a notice that arrives while a gap leaves the tip unknown. */
  static void recordDurable(Model model, NodeState node, Event.LogDurable event) {
    node.gap.onlyGapMayBeNotice = false;
    SingleGap gap = node.gap.singleGap;
    Entry entry = gap == null ? null : model.findEntry(event.index(), event.term());
    if (gap == null || entry == null) {
      return;
    }
    checkHeldEntry(model, node, gap, entry);
    if (gap.leadership() != null && node.log.tip == null && entry.isPrefixOf(gap.tip())) {
      node.promises.raiseRequiredDurable(entry);
    }
  }

  /**
   * The missing event added each {@code entry} that the node holds and lacked before. One event
   * adds one history: the next entry of the log, or a snapshot, which must be saved.
   */
  private static void checkHeldEntry(Model model, NodeState node, SingleGap gap, Entry entry) {
    Entry added = node.gap.addedHistory;
    if (added == null || !isNewEntry(node, gap, entry)) {
      return;
    }
    if (entry.conflictsWith(added)) {
      model.rejectEvent(
          node,
          SubCase.TWO_HISTORIES_IN_ONE_EVENT,
          "holds %s and %s, which conflict, but it lacked both before its only missing event"
              .formatted(added, entry));
    }
    if (entry.index != gap.tip().index + 1 || gap.tip().isMissingFrom(entry)) {
      CommitRules.markSaved(model, node, entry);
    }
    node.gap.addedHistory = entry.index > added.index ? entry : added;
  }

  /** Assumes that no unexpired gap precedes {@code gap}. */
  private static boolean isNewEntry(NodeState node, SingleGap gap, Entry entry) {
    return entry.isMissingFrom(gap.tip())
        && entry.term.number >= node.gap.expiredHorizon.term.number
        && node.log.heldHistories.stream().allMatch(entry::isMissingFrom);
  }

  /**
   * An acknowledged entry that the node never held needs an append and a notice. Only an install
   * does both in one event, so the entry must be saved.
   */
  static void checkAcknowledgement(Model model, NodeState node, Event.MessageSent sent) {
    SingleGap gap = node.gap.singleGap;
    Message message = sent.message();
    if (gap == null || !AcknowledgementRules.isAcknowledgement(message) || message.index() <= 0) {
      return;
    }
    Term term = model.history.getTerm(message.term());
    Entry entry =
        term.leader == sent.receiver() && term.leader != NodeSet.NO_NODE
            ? AcknowledgementRules.findAcknowledged(model, term, message)
            : null;
    if (entry == null) {
      return;
    }
    checkHeldEntry(model, node, gap, entry);
    if (node.gap.onlyGapMayBeNotice && isNewEntry(node, gap, entry)) {
      CommitRules.markSaved(model, node, entry);
    }
  }

  /** After an observed step down, the missing event may have delivered a later term. */
  static void recordStepDown(NodeState node) {
    SingleGap gap = node.gap.singleGap;
    if (gap != null) {
      node.gap.singleGap = new SingleGap(gap.sequence(), gap.tip(), null);
    }
  }

  /** If the log grew by the parent of an appended entry unobserved, the missing event added it. */
  static void recordAppend(Model model, NodeState node, Event.EntryAppended event) {
    SingleGap gap = node.gap.singleGap;
    if (gap == null) {
      return;
    }
    Entry parent =
        Objects.requireNonNull(model.findEntry(event.entry().index() - 1, event.previousTerm()));
    checkHeldEntry(model, node, gap, parent);
    if (parent.index == gap.tip().index + 1) {
      model.history.hiddenAppendsByPosition.put(getPosition(node, gap.sequence()), parent);
    }
    node.gap.singleGap = null;
  }

  /**
   * If {@code sent} needs a term or a first vote that the node lacked, the missing event stored it.
   */
  static void recordSent(Model model, NodeState node, Event.MessageSent sent) {
    GapState.VoteGap gap = node.gap.voteGap;
    if (gap == null) {
      return;
    }
    Message message = sent.message();
    boolean vote = LostTailRules.findPromisedVote(model, node.id, sent.receiver(), message) != null;
    boolean acknowledgement =
        AcknowledgementRules.isAcknowledgement(message)
            && message.index() > 0
            && sent.receiver() != NodeSet.NO_NODE
            && model.history.getTerm(message.term()).leader == sent.receiver();
    if (((vote || acknowledgement) && gap.previous().term() < message.term())
        || (vote && gap.previous().equals(new Vote(message.term(), NodeSet.NO_NODE)))) {
      model.history.hiddenVotePositions.add(getPosition(node, gap.sequence()));
    }
  }

  /**
   * A missing event that stored some vote changed neither the log, the voters nor the state
   * machine.
   */
  private static boolean replayVote(Model model, NodeState node) {
    if (!model.history.hiddenVotePositions.contains(getPosition(node, node.sequence))) {
      return false;
    }
    GapTracker.forgetVotes(node);
    node.leadership = null;
    if (node.log.tip != null) {
      // Only a later entry can show that the node leads after the gap.
      node.gap.lastAffectedIndex = node.log.tip.index;
    }
    node.gap.uncommittedTerm = null;
    node.gap.singleGap = null;
    node.gap.seen = true;
    node.gap.horizon = null;
    return true;
  }

  /** Replays the missing event if the first pass found it to be an append of a known command. */
  private static boolean replayAppend(Model model, NodeState node) {
    Entry entry = model.history.hiddenAppendsByPosition.get(getPosition(node, node.sequence));
    Entry tip = node.log.tip;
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
      node.log.durable = entry;
      node.log.commitKnown = false;
      node.gap.seen = true;
      node.gap.horizon = null;
    }
    return true;
  }

  private static List<Long> getPosition(NodeState node, long sequence) {
    return List.of((long) node.id, (long) node.incarnation, sequence);
  }
}
