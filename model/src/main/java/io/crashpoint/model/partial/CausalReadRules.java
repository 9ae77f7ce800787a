package io.crashpoint.model.partial;

import io.crashpoint.model.claim.AnsweredRead;
import io.crashpoint.model.rules.ClientRules;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.Event;
import java.util.List;

/**
 * Finds a stale read across nodes that have no common order. If a node replied to a client and then
 * sent a message, that reply precedes every read which the receiver accepts after the message.
 */
final class CausalReadRules {
  private CausalReadRules() {}

  /** The first pass collects the reads, so the second checks every sender against all of them. */
  static void checkEvent(Model model, NodeState node, Event event) {
    if (event instanceof Event.MessageSent sent) {
      checkSent(model, node, sent);
    } else if (event instanceof Event.MessageReceived received) {
      node.gap.lastReceivedIds.put(received.sender(), received.messageId());
    } else if (event instanceof Event.ClientCalled call && call.commandHash() == 0) {
      node.gap.receivedIdsByCallId.put(
          call.callId(), List.copyOf(node.gap.lastReceivedIds.values()));
    } else if (event instanceof Event.ClientFailed failed) {
      node.gap.receivedIdsByCallId.remove(failed.callId());
    } else if (event instanceof Event.ReadAnswered answered) {
      recordRead(model, node, answered);
    }
  }

  private static void recordRead(Model model, NodeState node, Event.ReadAnswered answered) {
    List<Long> messageIds = node.gap.receivedIdsByCallId.remove(answered.callId());
    if (messageIds == null) {
      return;
    }
    var read = new AnsweredRead(node.id, node.incarnation, node.sequence, answered.state());
    for (Long messageId : messageIds) {
      model.history.readsByMessageId.merge(
          messageId,
          read,
          (first, second) ->
              first.state().lastCommandIndex() <= second.state().lastCommandIndex()
                  ? first
                  : second);
    }
  }

  private static void checkSent(Model model, NodeState node, Event.MessageSent sent) {
    AnsweredRead read = model.history.readsByMessageId.get(sent.messageId());
    if (read != null
        && read.node() == sent.receiver()
        && read.state().lastCommandIndex() < node.apply.revealedIndex) {
      ClientRules.rejectStaleRead(model, read, node.apply.revealedIndex);
    }
  }
}
