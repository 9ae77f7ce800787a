package io.crashpoint.campaign.local;

import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Passes the lines of runs.ndjson on in the order of their tasks, whatever order those end in. */
final class RunLineSorter {
  private final Consumer<List<String>> consumer;
  private final TreeSet<Long> openTaskIds = new TreeSet<>();
  private final TreeMap<Long, List<String>> linesByTaskId = new TreeMap<>();
  private long lineCount;

  RunLineSorter(Consumer<List<String>> consumer) {
    this.consumer = consumer;
  }

  void openTask(long taskId) {
    openTaskIds.add(taskId);
  }

  /**
   * {@code runCount} bounds the lines, since a campaign ignores the tasks after a final finding.
   */
  void closeTask(long taskId, List<String> lines, long runCount) {
    openTaskIds.remove(taskId);
    linesByTaskId.put(taskId, lines);
    passLines(openTaskIds.isEmpty() ? Long.MAX_VALUE : openTaskIds.first(), runCount);
  }

  /** Passes on the lines of the tasks before {@code endTaskId}. */
  void passLines(long endTaskId, long runCount) {
    while (!linesByTaskId.isEmpty()
        && linesByTaskId.firstKey() < endTaskId
        && lineCount + linesByTaskId.firstEntry().getValue().size() <= runCount) {
      List<String> lines = linesByTaskId.pollFirstEntry().getValue();
      consumer.accept(lines);
      lineCount += lines.size();
    }
  }
}
