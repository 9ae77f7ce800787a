package io.crashpoint.explorer.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The summaries that wait for an earlier task. All but the first few hundred are in batches, so
 * that the stored state of a campaign stays small.
 */
final class WaitingSummaries {
  private static final int BATCH_SIZE = 256;

  private final TreeMap<Long, SearchSummary> summaries = new TreeMap<>();
  private final TreeMap<Long, SummaryBatch> batchesByFirstIndex = new TreeMap<>();

  void addSummary(SearchSummary summary) {
    summaries.put(summary.taskIndex(), summary);
  }

  /** Requires that no summary before {@code taskIndex} is left. */
  @Nullable SearchSummary removeSummary(long taskIndex) {
    SummaryBatch batch = batchesByFirstIndex.remove(taskIndex);
    if (batch != null) {
      batch.readSummaries().forEach(this::addSummary);
    }
    return summaries.remove(taskIndex);
  }

  /** Moves the last summaries to new batches. */
  void createBatches() {
    while (summaries.size() > 2 * BATCH_SIZE) {
      List<SearchSummary> batch = new ArrayList<>();
      while (batch.size() < BATCH_SIZE) {
        batch.add(summaries.pollLastEntry().getValue());
      }
      batchesByFirstIndex.put(batch.get(BATCH_SIZE - 1).taskIndex(), () -> batch);
    }
  }

  /** Removes all summaries, and returns them in the order of their tasks. */
  List<SearchSummary> removeAllSummaries() {
    batchesByFirstIndex.values().forEach(batch -> batch.readSummaries().forEach(this::addSummary));
    List<SearchSummary> removed = List.copyOf(summaries.values());
    clearSummaries();
    return removed;
  }

  void clearSummaries() {
    summaries.clear();
    batchesByFirstIndex.clear();
  }
}
