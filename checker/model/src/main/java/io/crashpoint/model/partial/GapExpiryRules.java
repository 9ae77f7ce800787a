package io.crashpoint.model.partial;

import io.crashpoint.model.rules.AcknowledgementRules;
import io.crashpoint.model.state.Entry;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Event;

/**
 * Ends the effect of old gaps. If a leader creates an entry after a gap and commits it, every later
 * leader holds that entry. The gap then hides no message of a later leader, and no later entry.
 */
final class GapExpiryRules {
  private GapExpiryRules() {}

  /** Records the leader's last entry at the receipt of one acknowledgement in each round trip. */
  static void recordReceived(Model model, NodeState node, Event.MessageReceived received) {
    Entry tip = node.log.tip;
    Entry sampled = node.gap.sampledTips[received.sender()];
    if (tip != null
        && tip.term == node.leadership
        && AcknowledgementRules.isAcknowledgement(received.message())
        && (sampled == null
            || sampled.term != tip.term
            || received.message().index() > sampled.index)) {
      node.gap.sampledTips[received.sender()] = tip;
      model.history.leaderTipsByMessageId.put(received.messageId(), tip);
    }
  }

  static void recordSent(Model model, NodeState node, Event.MessageSent sent) {
    if (!node.gap.seen && node.promises.otherHistories != null) {
      return;
    }
    Entry tip = node.log.tip;
    Entry horizon =
        tip != null && tip.term == node.leadership
            ? tip
            : model.history.leaderTipsByMessageId.get(sent.messageId());
    if (horizon != null
        && (node.gap.horizon == null || node.gap.horizon.term.number < horizon.term.number)) {
      node.gap.horizon = horizon;
    }
  }

  /**
   * Runs after a commit. A disk that must keep an entry after the horizon returns no hidden
   * history.
   */
  static void expireGaps(Model model, NodeState node) {
    Entry horizon = node.gap.horizon;
    Entry tip = node.log.tip;
    if (horizon == null || tip == null || horizon.term.committed == null) {
      return;
    }
    Entry requiredDurable =
        model.history.getCommonPrefix(node.promises.requiredDurable, horizon.term.committed);
    if (Math.min(requiredDurable.index, node.log.commit.index) <= horizon.index) {
      return;
    }
    node.gap.horizon = null;
    node.gap.hiddenLeaderTerm = horizon.term.number;
    node.promises.otherHistories =
        node.log.heldHistories.stream()
            .filter(held -> !requiredDurable.isMissingFrom(held))
            .toList();
    if (node.gap.seen) {
      node.gap.seen = false;
      node.gap.expiredHorizon = horizon;
      // A campaign in the gap lacked the committed entry, so it cannot win a later term.
      node.gap.hiddenGrantTerm = Math.min(node.gap.hiddenGrantTerm, horizon.term.number);
      node.gap.captures.limitCaptures(horizon.index);
      node.vote.receivedTerm = Math.max(horizon.term.number, node.vote.observedReceivedTerm);
      node.log.highestIndex =
          node.log.heldHistories.stream()
              .mapToLong(held -> held.index)
              .reduce(tip.index, Math::max);
    }
  }
}
