package io.crashpoint.model.rules;

import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.Term;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * Invariant: an acknowledgement leaves a node only after durability notices for its entries and its
 * term. From then on the node must keep them.
 */
public final class AcknowledgementRules {
  private AcknowledgementRules() {}

  public static boolean isAcknowledgement(Message message) {
    return switch (message.kind()) {
      case APPEND_RESPONSE, SNAPSHOT_RESPONSE -> message.success();
      case FETCH_REQUEST -> true;
      default -> false;
    };
  }

  public static void checkSent(Model model, NodeState node, int receiver, Message message) {
    Term term = model.history.getTerm(message.term());
    boolean fetch = message.kind() == Message.Kind.FETCH_REQUEST;
    // Only the leader of the message's term can count it.
    if (message.index() <= 0 || (!fetch && term.leader != receiver)) {
      return;
    }
    boolean late = message.term() < node.term;
    if (term.leader == receiver && receiver != NodeSet.NO_NODE) {
      // The network could deliver such a duplicate too, so it promises nothing new.
      if (late && message.equals(node.lastAcknowledgements[receiver])) {
        return;
      }
      node.lastAcknowledgements[receiver] = message;
    }
    if (late) {
      checkEarlierTerm(model, node, message);
    }
    Vote promised = new Vote(message.term(), NodeSet.NO_NODE);
    if (term.leader == receiver) {
      if (node.vote.durable != null && !node.vote.durable.coversVote(promised)) {
        model.rejectEvent(
            node,
            SubCase.TERM_NOT_DURABLE,
            "acknowledged index "
                + message.index()
                + " in term "
                + message.term()
                + ", but its durable term is "
                + node.vote.durable.term());
      }
      node.promises.raiseVote(promised);
    }
    Entry entry = findAcknowledged(model, term, message);
    // A response may wait for a sync, or be sent again, while a later leader replaces its entries.
    boolean superseded = late || node.vote.receivedTerm > message.term();
    Entry tip = node.log.tip;
    if (tip == null) {
      if (entry != null) {
        // A hidden truncation may have removed the uncommitted part while the response waited.
        node.promises.raiseAcknowledged(
            model.history.getCommonPrefix(entry, model.history.getCommittedThrough(message.term())),
            message.term());
      }
    } else if (entry == null
        ? model.complete && message.index() > model.history.getFormattedIndex()
        : entry.isMissingFrom(tip)) {

      if (!superseded
          || entry == null
          || !node.mayHaveHeld(entry)
          || entry.isPrefixOf(model.history.getCommittedThrough(message.term()))) {
        rejectAcknowledgement(
            model,
            node,
            message,
            SubCase.ENTRIES_NOT_IN_LOG,
            "its log does not hold that entry and ends at " + tip);
      }
      if (entry != null) {
        node.promises.raiseAcknowledged(model.history.getCommonPrefix(entry, tip), message.term());
      }
    } else if (entry != null) {
      model.recordPrecondition(
          Precondition.ACKNOWLEDGEMENT, term.leader == receiver && node.vote.durable != null);
      if (message.index() > node.log.durable.index) {
        rejectAcknowledgement(
            model,
            node,
            message,
            SubCase.ENTRIES_NOT_DURABLE,
            "its durability notices end at " + node.log.durable);
      }
      Entry install = node.log.install;
      if (superseded && install != null && !install.isPrefixOf(entry)) {
        node.promises.raiseAcknowledged(
            model.history.getCommonPrefix(entry, install), message.term());
      } else if (entry.isPrefixOf(tip)) {
        node.promises.raiseAcknowledged(entry, node.term);
      }
    }
  }

  private static void checkEarlierTerm(Model model, NodeState node, Message message) {
    if (message.index() > node.log.highestIndexInEarlierTerms
        && !node.gap.mayHideOldAppend(message.term())) {
      model.rejectEvent(
          node,
          SubCase.ACKNOWLEDGED_IN_EARLIER_TERM,
          "acknowledged index "
              + message.index()
              + " in term "
              + message.term()
              + ", but received it after entering term "
              + node.term);
    }
  }

  private static void rejectAcknowledgement(
      Model model, NodeState node, Message message, SubCase subCase, String reason) {
    model.rejectEvent(
        node,
        subCase,
        "acknowledged index " + message.index() + " in term " + message.term() + ", but " + reason);
  }

  /**
   * Returns the entry that {@code message} acknowledges, or null if it is unknown or does not
   * exist.
   */
  public static @Nullable Entry findAcknowledged(Model model, Term term, Message message) {
    if (message.logTerm() != 0 || message.kind() == Message.Kind.FETCH_REQUEST) {
      return model.findEntry(message.index(), message.logTerm());
    } else if (term.base != null && message.index() <= term.base.index) {
      return term.base.findAncestor(message.index());
    }
    boolean inTerm = term.base != null || message.index() >= term.firstIndex;
    return inTerm ? model.findEntry(message.index(), term.number) : null;
  }

  /** A leader may count an acknowledgement of its own term that names an entry of its own log. */
  public static void recordReceived(NodeState node, int sender, Message message) {
    Entry tip = node.log.tip;
    if (tip == null
        || message.term() != tip.term.number
        || message.index() > tip.index
        || message.index() <= node.matchIndexes[sender]) {
      return;
    }
    Entry entry = message.logTerm() == 0 ? null : tip.findAncestor(message.index());
    if (entry == null || entry.term.number == message.logTerm()) {
      node.matchIndexes[sender] = message.index();
    }
  }
}
