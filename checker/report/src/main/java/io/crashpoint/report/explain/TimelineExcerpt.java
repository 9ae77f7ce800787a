package io.crashpoint.report.explain;

import io.crashpoint.report.evidence.SourceLine;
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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Selects the entries of a timeline that probably led to its last one, the violation. */
public final class TimelineExcerpt {
  private static final int MAX_PREEMPTION_COUNT = 4;

  /** The entries of a wider rise say little. In events. */
  private static final int MAX_RISE_WIDTH = 40;

  private static final Set<Message.Kind> ROUTINE_MESSAGES =
      Set.of(Message.Kind.HEARTBEAT, Message.Kind.HEARTBEAT_RESPONSE, Message.Kind.OTHER);

  /** An entry, and why it is shown; empty for a step or a change of the cluster's state. */
  public record Row(TimelineEntry entry, String reason) {}

  private final List<TimelineEntry> entries;
  private final SortedMap<Integer, String> reasonsByIndex = new TreeMap<>();

  private TimelineExcerpt(List<TimelineEntry> entries) {
    this.entries = entries;
  }

  public static List<Row> selectRows(
      List<TimelineEntry> entries, ChanceCurve curve, FactorTable factors) {
    TimelineExcerpt excerpt = new TimelineExcerpt(entries);
    TimelineEntry violation = entries.get(entries.size() - 1);
    excerpt.reasonsByIndex.put(entries.size() - 1, "violation");
    List<ChanceCurve.Rise> rises =
        curve.listRises().stream()
            .filter(rise -> rise.getWidth() <= MAX_RISE_WIDTH)
            .limit(2)
            .toList();
    Predicate<TimelineEntry> isInRise =
        entry ->
            rises.stream()
                .anyMatch(
                    rise ->
                        entry.eventNumber() >= rise.from().eventNumber()
                            && entry.eventNumber() <= rise.to().eventNumber());
    excerpt.selectPreemptions(isInRise, factors);
    excerpt.selectLast(24, "the chance rises", isInRise.and(TimelineExcerpt::isSignificant));
    boolean isStall =
        violation.event() instanceof Event.Failed failed
            && failed.kind() == Event.FailureKind.STALLED;
    if (isStall) {
      excerpt.selectStallEntries(violation);
    }
    long index = findLogIndex(violation);
    excerpt.selectLast(
        24,
        "index " + index,
        entry ->
            index > 0
                && findLogIndex(entry) == index
                && entry.groupName().equals(violation.groupName())
                && !(entry.event() instanceof Event.MessageReceived));
    // Exceptions and warnings tell more about a stall or a failure than about a wrong claim.
    int errorCount = violation.event() instanceof Event.Failed ? 8 : 3;
    excerpt.selectFirstOfShapes(
        errorCount,
        "first such exception",
        entry ->
            entry.kind() == Kind.EXCEPTION
                && isSignificant(entry)
                && entry.timeMicros() > 0
                && !entry.frames().isEmpty());
    excerpt.selectFirstOfShapes(
        errorCount,
        "first such warning",
        entry ->
            entry.kind() == Kind.LOG
                && entry.text().matches("(?s).*\\b(WARN|WARNING|ERROR|SEVERE|FATAL)\\b.*"));
    if (!isStall) {
      Predicate<TimelineEntry> isOnNode =
          entry -> entry.node() == violation.node() && isSignificant(entry);
      excerpt.selectLast(8, "last on this node", isOnNode.and(entry -> entry.kind() != Kind.LOG));
      excerpt.selectLast(
          4,
          "last on this node",
          isOnNode.and(entry -> entry.kind() == Kind.LOG && entry.state() != null));
    }
    excerpt.selectLast(30, "", entry -> entry.kind() == Kind.STEP || entry.kind() == Kind.FAULT);
    excerpt.selectLast(30, "", TimelineExcerpt::isStateChange);
    return excerpt.reasonsByIndex.entrySet().stream()
        .map(entry -> new Row(entries.get(entry.getKey()), entry.getValue()))
        .toList();
  }

  /**
   * Selects what repeats until the end of a stall, and the last actions that do not repeat. One of
   * the latter has usually left the state in which the former cannot succeed.
   */
  private void selectStallEntries(TimelineEntry violation) {
    long stepMicros =
        entries.stream()
            .filter(entry -> entry.kind() == Kind.STEP)
            .mapToLong(TimelineEntry::timeMicros)
            .max()
            .orElse(0);
    Map<String, Long> lateCounts =
        entries.stream()
            .filter(entry -> entry.timeMicros() > (stepMicros + violation.timeMicros()) / 2)
            .collect(Collectors.groupingBy(TimelineEntry::formatShape, Collectors.counting()));
    Predicate<TimelineEntry> isRepeated =
        entry -> lateCounts.getOrDefault(entry.formatShape(), 0L) > 1;
    Predicate<TimelineEntry> isAction =
        entry ->
            isSignificant(entry)
                && entry.kind() != Kind.STORAGE
                && !(entry.event() instanceof Event.MessageReceived);
    Set<String> shapes = new HashSet<>();
    streamIndexes(
            0,
            isAction
                .and(entry -> entry.timeMicros() > (stepMicros + violation.timeMicros()) / 2)
                .and(isRepeated))
        .filter(index -> shapes.add(entries.get(index).formatShape()))
        .limit(16)
        .forEach(index -> reasonsByIndex.putIfAbsent(index, "repeats to the end"));
    Predicate<TimelineEntry> isFinal = isAction.and(isRepeated.negate());
    selectLast(20, "last before the stall", isFinal.and(entry -> entry.node() == violation.node()));
    selectLast(12, "last before the stall", isFinal.and(entry -> entry.node() != violation.node()));
  }

  /**
   * Selects the preemptions that are most likely to matter, what the other threads did meanwhile,
   * and what followed.
   */
  private void selectPreemptions(Predicate<TimelineEntry> isInRise, FactorTable factors) {
    Comparator<TimelineEntry> order =
        Comparator.<TimelineEntry, Boolean>comparing(entry -> !isInRise.test(entry))
            .thenComparing(
                entry ->
                    factors.findNecessity(
                        "preemption" + entry.text().replaceFirst(".*?( at [^(]*\\().*", "$1")))
            .thenComparingLong(entry -> -entry.eventNumber());
    Set<List<SourceLine>> stacks = new HashSet<>();
    List<Integer> indexes =
        streamIndexes(0, entry -> entry.kind() == Kind.PREEMPTION)
            .boxed()
            .sorted(Comparator.comparing(entries::get, order))
            .toList();
    for (int index :
        indexes.stream()
            .filter(each -> stacks.add(entries.get(each).frames()))
            .limit(MAX_PREEMPTION_COUNT)
            .toList()) {
      TimelineEntry preemption = entries.get(index);
      reasonsByIndex.putIfAbsent(
          index, isInRise.test(preemption) ? "the chance rises" : "preemption");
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
          .takeWhile(other -> !(entries.get(other).event() instanceof Event.Started))
          .filter(other -> shapes.add(entries.get(other).formatShape()))
          .limit(isInRise.test(preemption) ? 10 : 3)
          .forEach(other -> reasonsByIndex.putIfAbsent(other, "during a preemption"));
      streamIndexes(
              index + 1, isOnNode.and(entry -> entry.threadName().equals(preemption.threadName())))
          .limit(2)
          .forEach(other -> reasonsByIndex.putIfAbsent(other, "after its preemption"));
    }
  }

  /** Selects the last {@code count} matches, and at most three of each shape. */
  private void selectLast(int count, String reason, Predicate<TimelineEntry> condition) {
    Map<String, Integer> countsByShape = new HashMap<>();
    IntStream.iterate(entries.size() - 1, index -> index >= 0, index -> index - 1)
        .filter(index -> condition.test(entries.get(index)))
        .filter(
            index ->
                entries.get(index).kind() == Kind.STEP
                    || countsByShape.merge(entries.get(index).formatShape(), 1, Integer::sum) <= 3)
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
    if (entry.kind() == Kind.EXCEPTION) {
      // An interrupt is ordinary control flow.
      return !entry.text().contains("Interrupted");
    }
    Message message = entry.findMessage();
    return message == null
        ? !(entry.event() instanceof Event.TimerFired) && entry.kind() != Kind.PREEMPTION
        : !ROUTINE_MESSAGES.contains(message.kind());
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
