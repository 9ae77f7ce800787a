package io.crashpoint.ledger;

import java.util.Comparator;
import java.util.stream.Stream;

/** Consecutive runs of one round, which are leased and completed together. */
public record Batch(String campaignId, int roundIndex, long firstRunId, int runCount) {
  /** The order in which every transaction locks batches, so that none deadlocks. */
  static final Comparator<Batch> LOCK_ORDER =
      Comparator.comparing(Batch::campaignId).thenComparingLong(Batch::firstRunId);

  /** The SQL condition whose parameters are {@link #toParameters}. */
  static final String CONDITION =
      "campaign_id = ? AND round_index = ? AND first_run_id = ? AND run_count = ?";

  /** Returns the four components, followed by {@code extra}. */
  Object[] toParameters(Object... extra) {
    return Stream.concat(Stream.of(campaignId, roundIndex, firstRunId, runCount), Stream.of(extra))
        .toArray();
  }
}
