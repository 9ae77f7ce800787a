package io.crashpoint.report.explain;

import io.crashpoint.report.explain.TimelineEntry.Kind;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Selects the entries of a timeline that probably led to its last one, the violation. */
public final class TimelineExcerpt {
  private static final int MAX_PREEMPTION_COUNT = 8;

  /** An entry, and why it is shown; empty for a step or a change of the cluster's state. */
  public record Row(TimelineEntry entry, String reason) {}

  private final List<TimelineEntry> entries;
  private final SortedMap<Integer, String> reasonsByIndex = new TreeMap<>();

  private TimelineExcerpt(List<TimelineEntry> entries) {
    this.entries = entries;
  }

  public static List<Row> selectRows(List<TimelineEntry> entries, ChanceCurve curve) {
    TimelineExcerpt excerpt = new TimelineExcerpt(entries);
    TimelineEntry violation = entries.get(entries.size() - 1);
    excerpt.reasonsByIndex.put(entries.size() - 1, "violation");
    excerpt.selectPreemptions();
    for (ChanceCurve.Rise rise : curve.listRises().stream().limit(2).toList()) {
      excerpt.selectLast(
          14,
          "the chance rises",
          entry ->
              isSignificant(entry)
                  && entry.eventNumber() >= rise.from().eventNumber()
                  && entry.eventNumber() <= rise.to().eventNumber());
    }
    long index = findLogIndex(violation);
    excerpt.selectLast(
        24,
        "index " + index,
        entry ->
            index > 0
                && findLogIndex(entry) == index
                && !(entry.event() instanceof Event.MessageReceived));
    // Exceptions and warnings tell more about a stall or a failure than about a wrong claim.
    int errorCount = violation.event() instanceof Event.Failed ? 12 : 3;
    excerpt.selectFirstOfShapes(
        errorCount,
        "first such exception",
        entry -> entry.kind() == Kind.EXCEPTION && !entry.frames().isEmpty());
    excerpt.selectFirstOfShapes(
        errorCount,
        "first such warning",
        entry ->
            entry.kind() == Kind.LOG
                && entry.text().matches("(?s).*\\b(WARN|WARNING|ERROR|SEVERE|FATAL)\\b.*"));
    excerpt.selectLast(
        10, "last on this node", entry -> entry.node() == violation.node() && isSignificant(entry));
    excerpt.selectLast(30, "", entry -> entry.kind() == Kind.STEP || entry.kind() == Kind.FAULT);
    excerpt.selectLast(30, "", TimelineExcerpt::isStateChange);
    return excerpt.reasonsByIndex.entrySet().stream()
        .map(entry -> new Row(entries.get(entry.getKey()), entry.getValue()))
        .toList();
  }

  /** Selects the longest preemptions, what the other threads did meanwhile, and what followed. */
  private void selectPreemptions() {
    for (int index :
        streamIndexes(0, entry -> entry.kind() == Kind.PREEMPTION)
            .boxed()
            .sorted(Comparator.comparingLong(index -> -entries.get(index).durationMicros()))
            .limit(MAX_PREEMPTION_COUNT)
            .toList()) {
      TimelineEntry preemption = entries.get(index);
      reasonsByIndex.putIfAbsent(index, "preemption");
      Predicate<TimelineEntry> isOnNode =
          entry -> entry.node() == preemption.node() && isSignificant(entry);
      long endMicros = preemption.timeMicros() + preemption.durationMicros();
      Set<String> shapes = new HashSet<>();
      streamIndexes(
              index + 1,
              isOnNode.and(
                  entry ->
                      entry.timeMicros() <= endMicros
                          && !entry.threadName().equals(preemption.threadName())))
          .filter(other -> shapes.add(entries.get(other).formatShape()))
          .limit(6)
          .forEach(other -> reasonsByIndex.putIfAbsent(other, "during a preemption"));
      streamIndexes(
              index + 1, isOnNode.and(entry -> entry.threadName().equals(preemption.threadName())))
          .limit(2)
          .forEach(other -> reasonsByIndex.putIfAbsent(other, "after its preemption"));
    }
  }

  /** Selects the last {@code count} matches, and at most two of each shape. */
  private void selectLast(int count, String reason, Predicate<TimelineEntry> condition) {
    Map<String, Integer> countsByShape = new HashMap<>();
    IntStream.iterate(entries.size() - 1, index -> index >= 0, index -> index - 1)
        .filter(index -> condition.test(entries.get(index)))
        .filter(
            index ->
                reason.isEmpty()
                    || countsByShape.merge(entries.get(index).formatShape(), 1, Integer::sum) <= 2)
        .limit(count)
        .forEach(index -> reasonsByIndex.putIfAbsent(index, reason));
  }

  /** Selects the first match of each shape and stack, for the {@code count} that appear last. */
  private void selectFirstOfShapes(int count, String reason, Predicate<TimelineEntry> condition) {
    Set<List<Object>> shapes = new HashSet<>();
    int[] indexes =
        streamIndexes(0, condition)
            .filter(
                index ->
                    shapes.add(
                        List.of(
                            entries.get(index).node(),
                            entries.get(index).frames().isEmpty()
                                ? entries.get(index).formatShape()
                                : entries.get(index).frames().get(0))))
            .toArray();
    Arrays.stream(indexes)
        .skip(Math.max(0, indexes.length - count))
        .forEach(index -> reasonsByIndex.putIfAbsent(index, reason));
  }

  private IntStream streamIndexes(int startIndex, Predicate<TimelineEntry> condition) {
    return IntStream.range(startIndex, entries.size())
        .filter(index -> condition.test(entries.get(index)));
  }

  private static boolean isSignificant(TimelineEntry entry) {
    Message message = entry.findMessage();
    return message == null
        ? !(entry.event() instanceof Event.TimerFired) && entry.kind() != Kind.PREEMPTION
        : message.kind() != Message.Kind.HEARTBEAT
            && message.kind() != Message.Kind.HEARTBEAT_RESPONSE;
  }

  private static boolean isStateChange(TimelineEntry entry) {
    Event event = entry.event();
    return event instanceof Event.BecameLeader
        || event instanceof Event.SteppedDown
        || event instanceof Event.Crashed
        || event instanceof Event.Failed
        || (event instanceof Event.Recovered recovered && recovered.state().term() > 0)
        || event instanceof Event.LogTruncated
        || event instanceof Event.ConfigurationChanged
        || event instanceof Event.SnapshotSaved
        || event instanceof Event.InstallStarted
        || event instanceof Event.InstallFinished;
  }

  /** Returns the index of the log entry that {@code entry} concerns, or 0. */
  private static long findLogIndex(TimelineEntry entry) {
    Event event = entry.event();
    if (event instanceof Event.Applied applied) {
      return applied.index();
    } else if (event instanceof Event.ConfigurationApplied applied) {
      return applied.index();
    } else if (event instanceof Event.Committed committed) {
      return committed.index();
    } else if (event instanceof Event.EntryAppended appended) {
      return appended.entry().index();
    } else if (event instanceof Event.LogDurable durable) {
      return durable.index();
    } else if (event instanceof Event.LogTruncated truncated) {
      return truncated.firstRemovedIndex();
    } else if (event instanceof Event.WriteAcknowledged acknowledged) {
      return acknowledged.index();
    }
    Message message = entry.findMessage();
    return message == null ? 0 : message.index();
  }
}
