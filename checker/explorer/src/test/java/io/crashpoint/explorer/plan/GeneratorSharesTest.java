package io.crashpoint.explorer.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunFeedback;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.distribution.Generator;
import io.crashpoint.trace.Digests;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GeneratorSharesTest {
  private static final int RUN_COUNT = 12_000;
  private static final CampaignConfig CONFIG = ConfigReader.parse("test", "runs: " + RUN_COUNT);

  private record Outcome(List<Generator> generatorsByRunId, CampaignTotals totals) {
    long countRuns(Generator generator, int firstRunId) {
      return generatorsByRunId.stream()
          .skip(firstRunId)
          .limit(1_000)
          .filter(generator::equals)
          .count();
    }
  }

  /** Completes the tasks in an order that {@code orderSeed} chooses. */
  private static Outcome runCampaign(long orderSeed, Function<RunTask, RunResult> executor) {
    TreeMap<Long, Generator> generatorsByRunId = new TreeMap<>();
    SearchTaskRunner runner =
        TestResults.createRunner(
            CONFIG,
            run -> {
              generatorsByRunId.put(run.runId(), getGenerator(run));
              return executor.apply(run);
            });
    Random random = new Random(orderSeed);
    SearchPlan plan = new SearchPlan();
    List<SearchTask> open = new ArrayList<>(plan.startSearch(CONFIG));
    while (!open.isEmpty()) {
      SearchTask task = open.remove(random.nextInt(open.size()));
      open.addAll(
          plan.addSummary(CONFIG, runner.runTask(task, new SearchTaskRunner.Host() {})).tasks());
    }
    return new Outcome(List.copyOf(generatorsByRunId.values()), plan.getTotals());
  }

  private static Generator getGenerator(RunTask run) {
    return run.schedule().generation().generator();
  }

  private static RunResult createPass(long work, long... sequences) {
    long[] keys =
        LongStream.of(sequences)
            .map(
                sequence ->
                    new Feature(Feature.Kind.EVENT_SEQUENCE, Digests.combine(0, sequence)).toKey())
            .toArray();
    return TestResults.createPass("seed", new RunFeedback(false, new long[0], keys, work));
  }

  /** The other generators repeat one sequence. */
  private static RunResult discoverInCycles(RunTask run) {
    return createPass(1_000, getGenerator(run) == Generator.CYCLE ? run.runId() : -1);
  }

  private static Outcome runWithEqualYields() {
    return runCampaign(0, run -> createPass(1_000, run.runId()));
  }

  @Test
  void lateRunsFavorDeepGenerators() {
    Outcome outcome = runWithEqualYields();

    assertThat(outcome.countRuns(Generator.HISTORIES, 0)).isLessThan(200);
    assertThat(outcome.countRuns(Generator.HISTORIES, 10_000)).isGreaterThan(400);
  }

  @Test
  void lateRunsFavorTheGeneratorThatStillDiscovers() {
    Outcome outcome = runCampaign(0, GeneratorSharesTest::discoverInCycles);

    assertThat(outcome.countRuns(Generator.CYCLE, 10_000))
        .isGreaterThan(2 * runWithEqualYields().countRuns(Generator.CYCLE, 10_000));
    assertThat(Generator.values())
        .filteredOn(generator -> generator.weight > 0)
        .allMatch(generator -> outcome.countRuns(generator, 10_000) > 10);
  }

  @Test
  void equalDiscoveriesAtHigherCostLowerTheShare() {
    Outcome outcome =
        runCampaign(
            0,
            run -> createPass(getGenerator(run) == Generator.MIXED ? 20_000 : 1_000, run.runId()));

    assertThat(outcome.countRuns(Generator.MIXED, 10_000))
        .isLessThan(runWithEqualYields().countRuns(Generator.MIXED, 10_000) / 2);
  }

  @Test
  void sharesDoNotDependOnTheOrderOfCompletion() {
    assertThat(runCampaign(1, GeneratorSharesTest::discoverInCycles).generatorsByRunId())
        .isEqualTo(runCampaign(2, GeneratorSharesTest::discoverInCycles).generatorsByRunId());
  }

  @Test
  void aSequenceThatManyTasksReachCountsOnce() {
    CampaignTotals totals = runCampaign(0, run -> createPass(1, run.runId() % 3_000)).totals();

    assertThat(totals.getCurrentPoint().sequenceCount()).isEqualTo(3_000);
    assertThat(totals.findHalfwayPoint().sequenceCount()).isEqualTo(3_000);
    assertThat(totals.findHalfwayPoint().runCount()).isBetween(5_500L, 6_000L);
    assertThat(
            totals.getGenerators().listRows().stream()
                .mapToLong(GeneratorTotals.Row::runCount)
                .sum())
        .isEqualTo(RUN_COUNT);
  }
}
