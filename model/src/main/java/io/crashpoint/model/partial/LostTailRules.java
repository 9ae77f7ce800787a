package io.crashpoint.model.partial;

import io.crashpoint.model.Rule;
import io.crashpoint.model.claim.Vote;
import io.crashpoint.model.rules.AcknowledgementRules;
import io.crashpoint.model.rules.RecoveryRules;
import io.crashpoint.model.rules.VoteRules;
import io.crashpoint.model.state.Comparison;
import io.crashpoint.model.state.Defect;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.model.state.Restart;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import org.jspecify.annotations.Nullable;

/**
 * Finds a promise that a recovery broke when the crash also took the promise out of the node's
 * trace. The peer that received the acknowledgement or vote recorded it too. If that peer then sent
 * a message that reached the restarted node before that node promised anything, the promise came
 * from an earlier incarnation, and the recovery owed it.
 */
final class LostTailRules {

  private LostTailRules() {}

  static void recordRecovery(Model model, NodeState node, RecoveredState state, Entry tip) {
    if (node.gap.restart != null) {
      node.gap.restart.recovery =
          new Restart.Recovery(new RecoveryObligation(model, node), state, tip);
    }
  }

  static void recordReceived(Model model, NodeState node, Event.MessageReceived received) {
    Restart restart = node.gap.restart;
    if (restart != null && node.incarnation > 1) {
      model.history.restartsByMessageId.put(received.messageId(), restart);
    }
    Message message = received.message();
    Vote vote = findPromisedVote(model, received.sender(), node.id, message);
    Vote previousVote = node.gap.receivedVotes[received.sender()];
    if (vote != null && (previousVote == null || previousVote.term() < vote.term())) {
      node.gap.receivedVotes[received.sender()] = vote;
    }
    Message previous = node.gap.receivedAcknowledgements[received.sender()];
    if (AcknowledgementRules.isAcknowledgement(message)
        && model.history.getTerm(message.term()).leader == node.id
        && (previous == null
            || previous.term() < message.term()
            || previous.index() < message.index())) {
      node.gap.receivedAcknowledgements[received.sender()] = message;
    }
  }

  static void checkSent(Model model, NodeState node, Event.MessageSent sent) {
    if (model.complete) {
      return;
    }
    if (AcknowledgementRules.isAcknowledgement(sent.message())
        || findPromisedVote(model, node.id, sent.receiver(), sent.message()) != null) {
      node.gap.restart = null;
    }
    Message acknowledgement = node.gap.receivedAcknowledgements[sent.receiver()];
    Vote vote = node.gap.receivedVotes[sent.receiver()];
    Restart restart =
        acknowledgement == null && vote == null
            ? null
            : model.history.restartsByMessageId.get(sent.messageId());
    Restart.Recovery recovery = restart == null ? null : restart.recovery;
    if (recovery == null || recovery.obligation().node != sent.receiver()) {
      return;
    }
    if (acknowledgement != null) {
      checkEntries(model, node.id, acknowledgement, recovery);
    }
    if (vote != null) {
      checkVote(model, node.id, vote, recovery);
    }
  }

  /** Returns the vote that must be durable before {@code sender} sends {@code message}, if any. */
  private static @Nullable Vote findPromisedVote(
      Model model, int sender, int receiver, Message message) {
    if (message.kind() == Message.Kind.VOTE_RESPONSE && message.success()) {
      return new Vote(message.term(), receiver);
    }
    return message.kind() == Message.Kind.VOTE_REQUEST && model.profile.durableVoteRequests()
        ? new Vote(message.term(), sender)
        : null;
  }

  private static void checkVote(Model model, int peer, Vote promised, Restart.Recovery recovery) {
    Vote recovered = new Vote(recovery.state().term(), recovery.state().votedFor());
    RecoveryObligation obligation = recovery.obligation();
    if (!recovered.coversVote(promised)
        && !VoteRules.isReplacedByLeader(model, obligation.node, promised, recovered)) {
      model.rejectEvent(
          new Defect(
                  Rule.WRONG_RECOVERED_VOTE,
                  recovered.term() < promised.term() ? "term-lost" : "vote-lost",
                  "recovered "
                      + recovered
                      + ", but "
                      + NodeSet.formatNode(peer)
                      + " had received its promise of "
                      + promised)
              .createViolation(obligation, Comparison.UNKNOWN, Comparison.UNKNOWN));
    }
  }

  private static void checkEntries(
      Model model, int leader, Message acknowledgement, Restart.Recovery recovery) {
    History history = model.history;
    Entry entry =
        AcknowledgementRules.findAcknowledged(
            model, history.getTerm(acknowledgement.term()), acknowledgement);
    if (entry == null || entry.isPrefixOf(recovery.tip())) {
      return;
    }
    Entry owed =
        history.getCommonPrefix(entry, history.getCommittedThrough(acknowledgement.term()));
    if (owed.isMissingFrom(recovery.tip())) {
      RecoveryObligation obligation = recovery.obligation();
      model.rejectEvent(
          new Defect(
                  Rule.DURABLE_ENTRY_LOST,
                  "acknowledged-entries-missing",
                  "recovered a history through "
                      + recovery.tip()
                      + ", but "
                      + NodeSet.formatNode(leader)
                      + " had received its acknowledgement of "
                      + owed)
              .createViolation(
                  obligation,
                  Comparison.createIncorrect(
                      RecoveryRules.formatExpectedData(owed),
                      RecoveryRules.formatData(recovery.state())),
                  RecoveryRules.compareVoters(
                      model, obligation, recovery.state(), owed, recovery.tip())));
    }
  }
}
