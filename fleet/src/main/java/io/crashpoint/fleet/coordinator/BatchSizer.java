package io.crashpoint.fleet.coordinator;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.plan.Round;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.BatchQueue;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.step.Setting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Cuts rounds into batches by expected CPU time, which it learns for each profile from results. */
final class BatchSizer {
  private static final double MIN_BATCH_NANOS = 100e6;
  private static final double MAX_BATCH_NANOS = 1e9;
  private static final int MAX_BATCH_RUN_COUNT = 200;

  /** Between those bounds, a round is cut into this many batches. */
  private static final int BATCHES_PER_ROUND = 128;

  private static final double INITIAL_RUN_NANOS = 10e6;
  private static final double INITIAL_NANOS_PER_SNAPSHOT_BYTE = 15;
  private static final double SMOOTHING_RUN_COUNT = 64;

  /** A lease covers two round trips and the batch that the worker runs first, with slack. */
  private static final long LEASE_BASE_MILLIS = 2_000;

  private static final double LEASE_COST_FACTOR = 3;

  private final double[] expectedNanos;

  BatchSizer(CampaignConfig config) {
    expectedNanos =
        config.profiles().stream()
            .mapToDouble(
                profile ->
                    INITIAL_RUN_NANOS
                        + INITIAL_NANOS_PER_SNAPSHOT_BYTE
                            * Collections.max(profile.getChoices(Setting.SNAPSHOT_BYTES)))
            .toArray();
  }

  synchronized void recordCosts(List<RunTask> tasks, List<RunResult> results) {
    for (int index = 0; index < tasks.size(); index++) {
      recordCost(tasks.get(index), results.get(index));
    }
  }

  private void recordCost(RunTask task, RunResult result) {
    if (result.cpuNanos() > 0) {
      int profileIndex = task.schedule().profileIndex();
      expectedNanos[profileIndex] +=
          (result.cpuNanos() - expectedNanos[profileIndex]) / SMOOTHING_RUN_COUNT;
    }
  }

  synchronized List<BatchQueue.PlannedBatch> splitRound(String campaignId, Round round) {
    double[] costs =
        round.tasks().stream()
            .mapToDouble(task -> expectedNanos[task.schedule().profileIndex()])
            .toArray();
    double targetNanos =
        Math.max(
            MIN_BATCH_NANOS,
            Math.min(MAX_BATCH_NANOS, Arrays.stream(costs).sum() / BATCHES_PER_ROUND));
    List<BatchQueue.PlannedBatch> batches = new ArrayList<>();
    int start = 0;
    while (start < costs.length) {
      int end = start + 1;
      double batchNanos = costs[start];
      while (end < costs.length
          && end - start < MAX_BATCH_RUN_COUNT
          && batchNanos + costs[end] <= targetNanos) {
        batchNanos += costs[end++];
      }
      batches.add(
          new BatchQueue.PlannedBatch(
              new Batch(campaignId, round.index(), round.tasks().get(start).runId(), end - start),
              LEASE_BASE_MILLIS + (long) (LEASE_COST_FACTOR * batchNanos / 1e6)));
      start = end;
    }
    return batches;
  }
}
