package io.crashpoint.fleet.load;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.plan.Planner;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.Codec;
import io.crashpoint.ledger.Completion;
import io.crashpoint.report.SummaryWriter;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.seed.SeedToken;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Prints the thread CPU time and bytes that each stage of the control plane spends on one small
 * result, and the planner's live heap, for each 500,000 runs.
 *
 * <p>Arguments: RUN_COUNT MAX_ROUND_SIZE
 */
public final class StageBenchmark {
  private static final int INTERVAL_RUN_COUNT = 500_000;
  private static final int BATCH_RUN_COUNT = 100;

  private final Map<String, Double> totals = new LinkedHashMap<>();

  private StageBenchmark() {}

  public static void main(String[] arguments) {
    CampaignConfig config =
        ConfigReader.createDefault()
            .withOption(Option.RUNS, Long.parseLong(arguments[0]))
            .withOption(Option.MAX_ROUND_SIZE, Long.parseLong(arguments[1]));
    new StageBenchmark().runCampaign(new Planner(new Campaign("raft", "build", config)));
  }

  private void runCampaign(Planner planner) {
    long printedCount = 0;
    while (!planner.isFinished()) {
      List<RunTask> tasks = planner.getOpenRounds().get(0).tasks();
      List<RunResult> results = new ArrayList<>();
      for (int start = 0; start < tasks.size(); start += BATCH_RUN_COUNT) {
        results.addAll(
            transferBatch(tasks.subList(start, Math.min(tasks.size(), start + BATCH_RUN_COUNT))));
      }
      totals.merge(
          "keys",
          (double) measureStage("plan", () -> planner.closeRound(results)).newKeys().length,
          Double::sum);
      long runCount = planner.getTotals().getCompletedCount() - printedCount;
      if (runCount >= INTERVAL_RUN_COUNT) {
        printedCount += runCount;
        System.gc();
        System.out.printf(
            "runs=%d heap_mib=%d",
            printedCount, ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        totals.forEach((name, total) -> System.out.printf(" %s=%.1f", name, total / runCount));
        System.out.println();
        totals.clear();
      }
    }
  }

  private List<RunResult> transferBatch(List<RunTask> tasks) {
    Batch batch = new Batch("campaign", tasks.get(0).round(), tasks.get(0).runId(), tasks.size());
    totals.merge(
        "task_bytes",
        (double)
            measureStage("lease", () -> Codec.encodeValue(new Messages.Assignment(batch, tasks)))
                .length,
        Double::sum);
    List<RunResult> results =
        tasks.stream()
            .map(
                task ->
                    SmallResults.createResult(
                        task, new SeedToken(1, 2, task.schedule()).toString(), 1))
            .toList();
    byte[] encoded =
        measureStage("pack", () -> Completion.packResults(batch, results)).encodedResults();
    totals.merge("result_bytes", (double) encoded.length, Double::sum);
    measureStage("ndjson", () -> results.stream().map(SummaryWriter::formatRun).toList());
    return measureStage("unpack", () -> Completion.unpackResults(encoded));
  }

  private <T> T measureStage(String name, Supplier<T> stage) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T value = stage.get();
    totals.merge(
        name + "_us",
        (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e3,
        Double::sum);
    return value;
  }
}
