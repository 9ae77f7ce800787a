package io.crashpoint.model;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.NodeSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores missing {@code message_sent} events from their receivers' records. It needs message ids
 * that increase within an incarnation: a received id between those of two consecutive observed
 * sends belongs to an event that is missing between them. If there are as many such ids as missing
 * events, every one of those events is known.
 */
final class SendRestorer {
  /** The missing events between two consecutive observed sends of one incarnation. */
  private record Interval(
      long previousMessageId,
      long nextMessageId,
      long missingCount,
      NavigableMap<Long, Event.MessageSent> sendsByMessageId) {}

  /** The read position in one node's events. */
  private static final class Cursor {
    int incarnation;
    long nextSequence;
    Event.@Nullable MessageSent lastSend;
    long missingCountSinceSend;
  }

  private final Cursor[] cursors =
      Stream.generate(Cursor::new).limit(NodeSet.MAX_NODE_COUNT).toArray(Cursor[]::new);

  /** For each sender, its intervals by {@link Interval#previousMessageId}. */
  private final Map<Integer, NavigableMap<Long, Interval>> intervalsBySender = new HashMap<>();

  private boolean orderViolated;

  /** Takes each event of the first read. */
  void recordInterval(int node, int incarnation, long sequence, Event event) {
    Cursor cursor = cursors[node];
    if (incarnation != cursor.incarnation) {
      cursor.incarnation = incarnation;
      cursor.lastSend = null;
    }
    cursor.missingCountSinceSend += sequence - cursor.nextSequence;
    cursor.nextSequence = sequence + 1;
    if (event instanceof Event.MessageSent sent) {
      if (cursor.lastSend != null) {
        long previousId = cursor.lastSend.messageId();
        orderViolated |= sent.messageId() <= previousId;
        if (cursor.missingCountSinceSend > 0) {
          var interval =
              new Interval(
                  previousId, sent.messageId(), cursor.missingCountSinceSend, new TreeMap<>());
          intervalsBySender.computeIfAbsent(node, key -> new TreeMap<>()).put(previousId, interval);
        }
      }
      cursor.lastSend = sent;
      cursor.missingCountSinceSend = 0;
    }
  }

  /** Returns whether an event is missing between two sends, and the observed ids do increase. */
  boolean hasIntervals() {
    return !orderViolated && !intervalsBySender.isEmpty();
  }

  /** Takes each event of the second read. */
  void recordReceipt(int node, int incarnation, long sequence, Event event) {
    if (event instanceof Event.MessageReceived received) {
      long messageId = received.messageId();
      Interval interval = findInterval(received.sender(), messageId);
      if (interval != null && messageId > interval.previousMessageId()) {
        interval
            .sendsByMessageId()
            .put(messageId, new Event.MessageSent(messageId, node, received.message()));
      }
    }
  }

  /** Returns a sink that passes each event to {@code sink}, and each restored send in its gap. */
  EventSink createRestoringSink(EventSink sink) {
    long[] nextSequences = new long[NodeSet.MAX_NODE_COUNT];
    long[] lastMessageIds = new long[NodeSet.MAX_NODE_COUNT];
    int[] sendIncarnations = new int[NodeSet.MAX_NODE_COUNT];
    return (node, incarnation, sequence, event) -> {
      if (sequence > nextSequences[node] && incarnation == sendIncarnations[node]) {
        Interval interval = findCompleteInterval(node, lastMessageIds[node]);
        for (long missing = nextSequences[node];
            interval != null && missing < sequence;
            missing++) {
          Event.MessageSent restored =
              Objects.requireNonNull(interval.sendsByMessageId().higherEntry(lastMessageIds[node]))
                  .getValue();
          lastMessageIds[node] = restored.messageId();
          sink.accept(node, incarnation, missing, restored);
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

  /** Returns the interval that follows {@code messageId} if all its missing events are sends. */
  private @Nullable Interval findCompleteInterval(int sender, long messageId) {
    Interval interval = findInterval(sender, messageId);
    return interval != null && interval.sendsByMessageId().size() == interval.missingCount()
        ? interval
        : null;
  }

  /** Returns the interval of {@code sender} that starts at or holds {@code messageId}, if any. */
  private @Nullable Interval findInterval(int sender, long messageId) {
    NavigableMap<Long, Interval> intervals = intervalsBySender.get(sender);
    Map.Entry<Long, Interval> floor = intervals == null ? null : intervals.floorEntry(messageId);
    return floor != null && messageId < floor.getValue().nextMessageId() ? floor.getValue() : null;
  }
}
