package io.crashpoint.model;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.RecoveredState;
import org.jspecify.annotations.Nullable;

/**
 * Finds an acknowledged entry that a recovery lost when the crash also took the acknowledgement out
 * of the node's trace. The leader recorded it too. If the leader then sent a message that reached
 * the restarted node before that node acknowledged anything, the acknowledgement came from an
 * earlier incarnation, and the recovery owed it.
 */
final class LostTailRules {
  /** The messages of one restart that are remembered; the first few are enough. */
  private static final int MAX_MESSAGE_COUNT = 100;

  /** An incarnation that has had no gap and has sent no acknowledgement so far. */
  static final class Restart {
    private int messageCount;
    private @Nullable Recovery recovery;
  }

  private record Recovery(RecoveryObligation obligation, RecoveredState state, Entry tip) {}

  private LostTailRules() {}

  static void recordRecovery(Model model, NodeState node, RecoveredState state, Entry tip) {
    if (node.restart != null) {
      node.restart.recovery = new Recovery(new RecoveryObligation(model, node), state, tip);
    }
  }

  static void recordReceived(Model model, NodeState node, Event.MessageReceived received) {
    if (model.complete) {
      return;
    }
    Restart restart = node.restart;
    if (restart != null && node.incarnation > 1 && restart.messageCount++ < MAX_MESSAGE_COUNT) {
      model.history.restartsByMessageId.put(received.messageId(), restart);
    }
    Message message = received.message();
    Message previous = node.receivedAcknowledgements[received.sender()];
    if (AcknowledgementRules.isAcknowledgement(message)
        && model.history.getTerm(message.term()).leader == node.id
        && (previous == null
            || previous.term() < message.term()
            || previous.index() < message.index())) {
      node.receivedAcknowledgements[received.sender()] = message;
    }
  }

  static void checkSent(Model model, NodeState node, Event.MessageSent sent) {
    if (model.complete) {
      return;
    }
    if (AcknowledgementRules.isAcknowledgement(sent.message())) {
      node.restart = null;
    }
    Message acknowledgement = node.receivedAcknowledgements[sent.receiver()];
    Restart restart =
        acknowledgement == null ? null : model.history.restartsByMessageId.get(sent.messageId());
    if (acknowledgement != null
        && restart != null
        && restart.recovery != null
        && restart.recovery.obligation().node == sent.receiver()) {
      checkRecovery(model, node.id, acknowledgement, restart.recovery);
    }
  }

  private static void checkRecovery(
      Model model, int leader, Message acknowledgement, Recovery recovery) {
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
      model.reject(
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
                  obligation.node,
                  obligation.incarnation,
                  obligation.sequence,
                  Comparison.createIncorrect(
                      RecoveryRules.formatExpectedData(owed),
                      RecoveryRules.formatData(recovery.state())),
                  MembershipRules.compareVoters(
                      RecoveryRules.findExpectedMembership(owed, recovery.tip()),
                      recovery.state().configuration(),
                      obligation.joining)));
    }
  }
}
