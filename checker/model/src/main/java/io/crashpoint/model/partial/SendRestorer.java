package io.crashpoint.model.partial;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores missing {@code message_sent} events from their receivers' records. It needs message ids
 * that increase within an incarnation: a received id between those of two consecutive observed
 * sends belongs to an event that is missing between them. If there are as many such ids as missing
 * events, every one of those events is known.
 */
public final class SendRestorer {
  /** The missing events between two consecutive observed sends of one incarnation. */
  private record Interval(
      long previousMessageId,
      long nextMessageId,
      long missingCount,
      NavigableMap<Long, Event.MessageSent> sendsByMessageId) {}

  /** One node's intervals, and the position of the first read in its events. */
  private static final class Sender {
    final List<Interval> intervals = new ArrayList<>();

    /** The start of each interval, once they are sorted. */
    long[] previousMessageIds = {};

    int incarnation;
    long nextSequence;
    Event.@Nullable MessageSent lastSend;
    long missingCountSinceSend;

    /** Returns the interval that starts at or holds {@code messageId}, if any. */
    @Nullable Interval findInterval(long messageId) {
      if (previousMessageIds.length != intervals.size()) {
        intervals.sort(Comparator.comparingLong(Interval::previousMessageId));
        previousMessageIds = intervals.stream().mapToLong(Interval::previousMessageId).toArray();
      }
      int result = Arrays.binarySearch(previousMessageIds, messageId);
      int index = result >= 0 ? result : -result - 2;
      return index >= 0 && messageId < intervals.get(index).nextMessageId()
          ? intervals.get(index)
          : null;
    }
  }

  private final Sender[] senders =
      Stream.generate(Sender::new).limit(NodeSet.MAX_NODE_COUNT).toArray(Sender[]::new);

  private boolean orderViolated;

  /** Takes each event of the first read. */
  public void recordInterval(int node, int incarnation, long sequence, Event event) {
    Sender sender = senders[node];
    if (incarnation != sender.incarnation) {
      sender.incarnation = incarnation;
      sender.lastSend = null;
    }
    sender.missingCountSinceSend += sequence - sender.nextSequence;
    sender.nextSequence = sequence + 1;
    if (event instanceof Event.MessageSent sent) {
      if (sender.lastSend != null) {
        long previousId = sender.lastSend.messageId();
        orderViolated |= sent.messageId() <= previousId;
        if (sender.missingCountSinceSend > 0) {
          sender.intervals.add(
              new Interval(
                  previousId, sent.messageId(), sender.missingCountSinceSend, new TreeMap<>()));
        }
      }
      sender.lastSend = sent;
      sender.missingCountSinceSend = 0;
    }
  }

  /** Returns whether an event is missing between two sends, and the observed ids do increase. */
  public boolean hasIntervals() {
    return !orderViolated && Stream.of(senders).anyMatch(sender -> !sender.intervals.isEmpty());
  }

  /** Takes each event of the second read. */
  public void recordReceipt(int node, int incarnation, long sequence, Event event) {
    if (event instanceof Event.MessageReceived received) {
      long messageId = received.messageId();
      Interval interval = senders[received.sender()].findInterval(messageId);
      if (interval != null && messageId > interval.previousMessageId()) {
        var sent = new Event.MessageSent(messageId, node, received.message());
        interval.sendsByMessageId().put(messageId, sent);
      }
    }
  }

  /** Returns a sink that passes each event to {@code sink}, and each restored send in its gap. */
  public EventSink createRestoringSink(EventSink sink) {
    long[] nextSequences = new long[NodeSet.MAX_NODE_COUNT];
    long[] lastMessageIds = new long[NodeSet.MAX_NODE_COUNT];
    int[] sendIncarnations = new int[NodeSet.MAX_NODE_COUNT];
    return (node, incarnation, sequence, event) -> {
      if (sequence > nextSequences[node] && incarnation == sendIncarnations[node]) {
        Interval interval = senders[node].findInterval(lastMessageIds[node]);
        if (interval != null && interval.sendsByMessageId().size() == interval.missingCount()) {
          var sends = interval.sendsByMessageId().tailMap(lastMessageIds[node], false).values();
          for (Event.MessageSent restored : sends) {
            if (nextSequences[node] == sequence) {
              break;
            }
            lastMessageIds[node] = restored.messageId();
            sink.accept(node, incarnation, nextSequences[node]++, restored);
          }
        }
      }
      if (event instanceof Event.MessageSent sent) {
        lastMessageIds[node] = sent.messageId();
        sendIncarnations[node] = incarnation;
      }
      nextSequences[node] = sequence + 1;
      sink.accept(node, incarnation, sequence, event);
    };
  }
}
