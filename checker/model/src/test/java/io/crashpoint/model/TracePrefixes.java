package io.crashpoint.model;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.codec.TraceRecord;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Moves a trace behind an earlier term, in which empty entries were saved. */
final class TracePrefixes {
  private static final int ENTRY_COUNT = 4;
  private static final long MESSAGE_ID_OFFSET = 1L << 40;

  private TracePrefixes() {}

  /**
   * That term is recorded, and every node starts from a snapshot of an unrecorded one before it.
   */
  static List<TraceRecord> prependSnapshot(Script script) {
    var snapshot = new SnapshotMetadata(ENTRY_COUNT, 1, script.initial);
    return prependGap(script, Script.A, 0).stream()
        .map(record -> shiftRecord(record, 1, 0, snapshot))
        .toList();
  }

  /** That term is recorded, and {@code gapNode} lacks {@code missingCount} events at its start. */
  static List<TraceRecord> prependGap(Script script, int gapNode, int missingCount) {
    int[] followers = IntStream.range(1, script.nodes.length).toArray();
    Script prefix =
        new Script(script.profile, script.initial, script.nodes.length)
            .electLeader(Script.A, 1, followers)
            .skipEvents(gapNode, missingCount);
    for (int index = 2; index <= ENTRY_COUNT; index++) {
      prefix
          .appendEntry(Script.A, new LogEntry(index, 1, 0, null))
          .saveEntries(Script.A, followers);
    }
    var snapshot = new SnapshotMetadata(ENTRY_COUNT, 1, script.initial);
    // The prefix replaces the first two events of each node: its start and its recovery.
    for (TraceRecord record : script.records) {
      if (record.incarnation() > 1) {
        prefix.records.add(shiftRecord(record, 0, 0, snapshot));
      } else if (record.sequence() >= 2) {
        prefix.records.add(
            shiftRecord(record, 0, prefix.nodes[record.node()].sequence - 2, snapshot));
      }
    }
    return prefix.records;
  }

  private static TraceRecord shiftRecord(
      TraceRecord record, int incarnationOffset, long sequenceOffset, SnapshotMetadata snapshot) {
    return new TraceRecord(
        record.node(),
        record.incarnation() + incarnationOffset,
        record.sequence() + sequenceOffset,
        record.step(),
        (Event) shiftValue("event", record.event(), snapshot));
  }

  private static Object shiftValue(String name, Object value, SnapshotMetadata snapshot) {
    if (value instanceof Long number) {
      return number == 0 && name.matches("logTerm|lastCommandIndex")
          ? 0L
          : number + getOffset(name);
    } else if (value instanceof List<?> list) {
      return list.stream().map(element -> shiftValue(name, element, snapshot)).toList();
    } else if (value instanceof Record record) {
      return shiftFields(record, snapshot);
    }
    return value == null && name.equals("snapshot") ? snapshot : value;
  }

  private static long getOffset(String fieldName) {
    if (fieldName.matches("(?i).*index")) {
      return ENTRY_COUNT;
    } else if (fieldName.matches("(?i).*term")) {
      return 1;
    }
    return fieldName.equals("messageId") ? MESSAGE_ID_OFFSET : 0;
  }

  private static Object shiftFields(Record record, SnapshotMetadata snapshot) {
    try {
      List<Object> values = new ArrayList<>();
      for (RecordComponent field : record.getClass().getRecordComponents()) {
        values.add(shiftValue(field.getName(), field.getAccessor().invoke(record), snapshot));
      }
      return record.getClass().getConstructors()[0].newInstance(values.toArray());
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
