package io.crashpoint.trace.codec;

import io.crashpoint.trace.NodeSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Matches each cut line of a file with the end of one incarnation. Records of other nodes may lie
 * between that line and the restart.
 */
final class CutLineTracker {
  /** Consecutive cut lines. */
  private static final class CutLines {
    final TraceFormatException error;
    long unmatchedCount;

    /** Whether an incarnation skips a sequence number across these lines. */
    boolean inSequenceGap;

    CutLines(TraceFormatException error, long unmatchedCount) {
      this.error = error;
      this.unmatchedCount = unmatchedCount;
    }
  }

  /** The key is the number of records before the lines. */
  private final NavigableMap<Long, CutLines> unmatchedLines = new TreeMap<>();

  private final @Nullable TraceRecord[] lastRecords = new TraceRecord[NodeSet.MAX_NODE_COUNT];

  /** For each node, the value of {@link #recordCount} after its last record. */
  private final long[] lastRecordCounts = new long[NodeSet.MAX_NODE_COUNT];

  private long recordCount;

  /** Adds {@code lineCount} consecutive cut lines; {@code error} describes the first. */
  void addCutLines(TraceFormatException error, long lineCount) {
    unmatchedLines.put(recordCount, new CutLines(error, lineCount));
  }

  void addRecord(TraceRecord record) {
    int node = record.node();
    TraceRecord previous = lastRecords[node];
    int restartCount = record.incarnation() - (previous == null ? 1 : previous.incarnation());
    if (restartCount > 0) {
      matchLines(node, restartCount);
    } else if (previous != null && record.sequence() != previous.sequence() + 1) {
      getLinesAfterLastRecord(node).forEach(lines -> lines.inSequenceGap = true);
    }
    lastRecords[node] = record;
    lastRecordCounts[node] = ++recordCount;
  }

  /** Allows one cut line after the last record of each node, and throws the error of any other. */
  void finishFile() throws TraceFormatException {
    for (CutLines lines : unmatchedLines.values()) {
      if (lines.inSequenceGap) {
        throw lines.error;
      }
    }
    for (int node = 0; node < lastRecords.length; node++) {
      // A file without a record counts as that of one node.
      if (lastRecords[node] != null || (recordCount == 0 && node == 0)) {
        matchLines(node, 1);
      }
    }
    if (!unmatchedLines.isEmpty()) {
      throw unmatchedLines.values().iterator().next().error;
    }
  }

  /**
   * Matches the earliest cut lines after the last record of {@code node} with {@code endCount}
   * incarnations.
   */
  private void matchLines(int node, long endCount) {
    Iterator<CutLines> iterator = getLinesAfterLastRecord(node).iterator();
    long remainingCount = endCount;
    while (remainingCount > 0 && iterator.hasNext()) {
      CutLines lines = iterator.next();
      long matchedCount = Math.min(remainingCount, lines.unmatchedCount);
      remainingCount -= matchedCount;
      lines.unmatchedCount -= matchedCount;
      if (lines.unmatchedCount == 0) {
        iterator.remove();
      }
    }
  }

  private Collection<CutLines> getLinesAfterLastRecord(int node) {
    return unmatchedLines.tailMap(lastRecordCounts[node]).values();
  }
}
