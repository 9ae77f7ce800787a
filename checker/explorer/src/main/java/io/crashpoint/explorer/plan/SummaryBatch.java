package io.crashpoint.explorer.plan;

import java.util.List;

/** Summaries that wait for an earlier task. A host may store them apart from their plan. */
public interface SummaryBatch {
  List<SearchSummary> readSummaries();
}
