package io.crashpoint.model.partial;

import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.rules.CommitRules;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Membership;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Infers a leadership, and the commits that were made in it, when a gap hides them. */
final class LeaderGapRules {
  private LeaderGapRules() {}

  /** Records a commit index before the rules check it. */
  static void recordClaim(NodeState node, long index) {
    if (index <= node.log.commit.index) {
      return;
    }
    node.gap.claimedCommitIndex = Math.max(node.gap.claimedCommitIndex, index);
    Term uncommitted = node.gap.uncommittedTerm;
    if (uncommitted != null && (uncommitted.base == null || index > uncommitted.base.index)) {
      node.gap.uncommittedTerm = null;
    }
  }

  /** Adopts a commit index whose entry the rules did not find in the node's log. */
  static void recordCommit(Model model, NodeState node, long index) {
    if (index <= node.log.commit.index) {
      return;
    }
    Term ledTerm = findCurrentLeadership(node);
    if (ledTerm != null) {
      recordLeaderCommit(model, node, ledTerm);
    }
    node.log.commit = Objects.requireNonNullElse(model.history.findSaved(index), node.log.commit);
    node.log.commitKnown = node.log.commit.index == index;
  }

  /**
   * Rejects a leader that treats an entry of its own term as saved before it commits that entry. No
   * gap of another node exempts it: until the leader hears of a later term, it can learn of no
   * other commit. Rejects any other node that does so although no leader that it has heard of
   * committed the entry.
   */
  static void checkUncommittedUse(Model model, NodeState node, Event event) {
    if (event instanceof Event.Committed committed && node.leadership == null) {
      requireCommit(
          model, node, committed.index(), SubCase.NOT_COMMITTED_BY_LEADER, "committed the entry");
    } else if (event instanceof Event.WriteAcknowledged write) {
      requireCommit(model, node, write.index(), SubCase.INDEX_NOT_SAVED, "acknowledged a write");
    } else if (event instanceof Event.Applied applied) {
      requireCommit(model, node, applied.index(), SubCase.ENTRY_NOT_SAVED, "applied a command");
    } else if (event instanceof Event.ReadAnswered read) {
      requireCommit(
          model,
          node,
          read.state().lastCommandIndex(),
          SubCase.STATE_NOT_SAVED,
          "answered a read from the state");
    } else if (event instanceof Event.SnapshotSaved saved) {
      requireCommit(
          model,
          node,
          saved.snapshot().index(),
          SubCase.SAVED_SNAPSHOT_OF_UNSAVED_ENTRY,
          "saved a snapshot");
    }
  }

  private static void requireCommit(
      Model model, NodeState node, long index, SubCase subCase, String action) {
    Term term = node.leadership;
    if (term != null
        && node.log.commitKnown
        && index > node.log.commit.index
        && index >= term.firstIndex
        && node.vote.leaderMessageTerm <= term.number) {
      model.rejectEvent(
          node,
          subCase,
          action
              + " at index "
              + index
              + " as the leader of term "
              + term.number
              + ", but it had committed only through "
              + node.log.commit);
    } else if (term == null && !model.ordered && !mayHaveLearnedCommit(model, node, index)) {
      model.rejectEvent(
          node,
          subCase,
          action + " at index " + index + ", which no leader that it had heard of committed");
    }
  }

  private static boolean mayHaveLearnedCommit(Model model, NodeState node, long index) {
    Entry entry = index > node.log.commit.index ? node.log.findEntry(index) : null;
    if (entry == null || node.gap.termlessMessageReceived) {
      return true;
    }
    long lastTerm =
        Math.max(node.term, Math.max(node.vote.receivedTerm, node.vote.leaderMessageTerm));
    return CommitRules.mayBeCommitted(model, entry, lastTerm);
  }

  /** A leader that has stepped down may resume its term in a gap. */
  static void recordGap(Model model, NodeState node) {
    Term term = model.history.terms.get(node.term);
    if (term != null && term.leader == node.id && term.leaderIncarnation == node.incarnation) {
      term.clearFinalIndexes();
    }
  }

  /**
   * An append request that carries an entry appended after the last gap shows a leadership, unless
   * it was queued before a step down.
   */
  static void recordAppendRequest(Model model, NodeState node, Message message) {
    Entry tip = node.log.tip;
    if (node.gap.seen
        && !node.gap.steppedDown
        && tip != null
        && tip.term.number == message.term()
        && tip.term != node.leadership
        && message.term() >= node.term
        && message.index() > node.gap.lastAffectedIndex) {
      node.leadership = tip.term;
      recordLeaderCommit(model, node, tip.term);
    }
  }

  /**
   * Returns the term that the node led before the missing event, unless an observed event shows a
   * later term or the end of the leadership: one event cannot both deliver a later leader's commit
   * index and depose the node.
   */
  private static @Nullable Term findCurrentLeadership(NodeState node) {
    Term term = node.gap.singleGap == null ? null : node.gap.singleGap.leadership();
    return term != null && Math.max(node.term, node.vote.leaderMessageTerm) <= term.number
        ? term
        : null;
  }

  /**
   * Attributes the node's commits to {@code term}, which it leads without having entered a later
   * one. A gap had hidden whether it made them as that leader.
   */
  private static void recordLeaderCommit(Model model, NodeState node, Term term) {
    if (node.gap.claimedCommitIndex >= term.firstIndex) {
      Entry entry = term.getEntry(node.gap.claimedCommitIndex);
      CommitRules.markSaved(model, node, entry);
      model.history.recordCommit(term, entry);
    }
  }

  /** Returns whether the next event of {@code node} may commit an entry of the term it leads. */
  static boolean mayCommitNow(Model model, NodeState node) {
    Term term = node.leadership;
    Membership membership = node.log.tip == null ? null : node.log.tip.membership;
    Configuration configuration =
        model.isEffectiveOnAppend() && membership != null
            ? membership.configuration()
            : node.configuration;
    return term == null
        || term.base == null
        || node.log.tip == null
        || configuration == null
        || node.log.install != null
        || node.gap.lastAffectedIndex > term.base.index
        || CommitRules.isQuorum(
            model, node, configuration, CommitRules.getHolders(node, term.base.index + 1));
  }
}
