package io.crashpoint.model.partial;

import io.crashpoint.model.Rule;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.rules.VoteRules;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Promises;
import io.crashpoint.model.state.VoteState;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the events whose verdict depends on where a disk came from, or on when it was lost. */
final class DiskOriginRules {
  private DiskOriginRules() {}

  /** Runs before the rules release the node from its promises. */
  static void recordStart(Model model, NodeState node, Event.DiskOrigin origin) {
    Promises unchecked = node.gap.promisesIfRetained;
    if (origin == Event.DiskOrigin.REPLACED || origin == Event.DiskOrigin.ROLLED_BACK) {
      node.gap.promisesIfRetained = null;
    } else if (unchecked != null) {
      // No recovery was observed since, so a gap may hide a whole incarnation.
      unchecked.weakenForGap(model.history, model.history.root);
    } else if (origin == Event.DiskOrigin.UNKNOWN) {
      node.gap.promisesIfRetained = new Promises(node.promises);
    }
  }

  /**
   * Runs after the rules have adopted {@code state}. A disk of unknown origin may be a replaced
   * one, so a recovery that breaks a promise of the node's own disk is undecided.
   */
  static void checkRecovered(Model model, NodeState node, RecoveredState state) {
    Promises promises = node.gap.promisesIfRetained;
    node.gap.promisesIfRetained = null;
    if (promises == null) {
      return;
    }
    Entry tip = Objects.requireNonNull(node.log.tip);
    Vote vote = new Vote(state.term(), state.votedFor());
    if (promises.requiredDurable.isMissingFrom(tip)) {
      addUndecided(
          model,
          node,
          Rule.DURABLE_ENTRY_LOST,
          "a history through " + tip,
          promises.requiredDurable);
    } else if (!vote.coversVote(promises.vote)) {
      addUndecided(model, node, Rule.WRONG_RECOVERED_VOTE, vote, promises.vote);
    }
  }

  /**
   * Runs after the rules have accepted a message of a node that lost a disk. A vote that conflicts
   * with that disk is legal or not depending on what was saved by then, which needs an order.
   */
  static void checkGrant(Model model, NodeState node, Event.MessageSent sent) {
    Message message = sent.message();
    if (message.kind() == Message.Kind.VOTE_RESPONSE && message.success()) {
      VoteState.Request request = node.vote.requests[sent.receiver()];
      checkVote(
          model,
          node,
          sent.receiver(),
          message.term(),
          request != null && request.message().term() == message.term() ? request.message() : null);
    }
  }

  /** The same for the node's own vote, if it may have needed that vote to lead {@code term}. */
  static void checkElection(Model model, NodeState node, long term) {
    if (!model.isLeaderAppointed() && model.history.getTerm(term).ownVoteMayCount) {
      checkVote(model, node, node.id, term, VoteRules.createOwnRequest(node, term));
    }
  }

  private static void checkVote(
      Model model, NodeState node, int candidate, long term, @Nullable Message request) {
    String vote = "voted for " + NodeSet.formatNode(candidate) + " in term " + term;
    Entry requiredDurable =
        model.history.getCommonPrefix(
            node.disk.lostAcknowledged, model.history.getCommittedThrough(term - 1));
    if (node.disk.lostVotes.getOrDefault(term, candidate) != candidate) {
      model.addUndecided(
          Rule.DOUBLE_VOTE,
          node.id,
          node.incarnation,
          node.sequence,
          vote + " and for another candidate on a lost disk, and the nodes have no common order");
    } else if (request != null
        && (request.logTerm() != 0 || request.index() == 0)
        && (request.logTerm() < requiredDurable.term.number
            || (request.logTerm() == requiredDurable.term.number
                && request.index() < requiredDurable.index))) {
      model.addUndecided(
          Rule.VOTE_FOR_STALE_LOG,
          node.id,
          node.incarnation,
          node.sequence,
          vote
              + ", whose log lacks "
              + requiredDurable
              + " from a lost disk, and no order shows whether that entry was saved by then");
    }
  }

  private static void addUndecided(
      Model model, NodeState node, Rule rule, Object recovered, Object promised) {
    model.addUndecided(
        rule,
        node.id,
        node.incarnation,
        node.sequence,
        "recovered "
            + recovered
            + ", but its own disk must keep "
            + promised
            + ", and the disk_origin is unknown");
  }
}
