package io.crashpoint.explorer.execution;

import static io.crashpoint.explorer.TestResults.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.simulator.run.EventQueue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchTaskRunnerTest {
  private final CompletableFuture<RunResult> neverCompleted = new CompletableFuture<>();
  private final AtomicBoolean overdue = new AtomicBoolean();

  @AfterEach
  void releaseAbandonedThreads() {
    neverCompleted.cancel(false);
  }

  private CampaignTotals runSearch(Supplier<RunResult> fourthRun) {
    return TestResults.createRunner(
            ConfigReader.parse("test", "runs: 1000"),
            run -> run.runId() == 3 ? fourthRun.get() : createResult(run, Verdict.PASS))
        .runSearch(
            new SearchTaskRunner.Host() {
              @Override
              public boolean isOverdue() {
                return overdue.get();
              }
            });
  }

  private RunResult loopUntilTheTestEnds() {
    overdue.set(true);
    while (!neverCompleted.isDone()) {
      Thread.yield();
    }
    return null;
  }

  private static void runQueuedAction() {
    EventQueue queue = new EventQueue();
    queue.scheduleAfter(1, () -> {});
    queue.advanceTime(1);
  }

  @Test
  @Timeout(60)
  void anOverdueRunThatStillAdvancesIsAnErrorAndReleasesItsThread() {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    CampaignTotals totals =
        runSearch(
            () -> {
              overdue.set(true);
              try {
                while (!neverCompleted.isDone()) {
                  runQueuedAction();
                }
                return null;
              } finally {
                ended.complete(true);
              }
            });

    assertThat(totals.getRunCount(Verdict.PASS)).isEqualTo(3);
    assertThat(totals.getVerdict()).isEqualTo(Verdict.ERROR);
    assertThat(ended).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void aBlockedRunIsAnErrorWithItsSeedAndStackAndCostsNoOtherRun() {
    CampaignTotals totals = runSearch(neverCompleted::join);

    assertThat(totals.getVerdict()).isEqualTo(Verdict.ERROR);
    assertThat(totals.getRunCount(Verdict.PASS)).isEqualTo(999);
    assertThat(totals.getUndecidedExamples().get(0).message())
        .contains(
            totals.getUndecidedExamples().get(0).seed() + " is blocked",
            "CompletableFuture.join",
            "SearchTaskRunnerTest");
  }

  @Test
  void endsSearchAtFourthBlockedRun() {
    CampaignTotals totals =
        TestResults.createRunner(
                ConfigReader.parse("test", "runs: 1000"), run -> neverCompleted.join())
            .runSearch(new SearchTaskRunner.Host() {});

    assertThat(totals.getRunCount(Verdict.ERROR)).isEqualTo(4);
  }

  @Test
  void aRunThatLoopsPastTheTimeLimitIsAnErrorAndHidesNoEarlierResult() {
    CampaignTotals totals = runSearch(this::loopUntilTheTestEnds);

    assertThat(totals.getRunCount(Verdict.PASS)).isEqualTo(3);
    assertThat(totals.getUndecidedExamples())
        .singleElement()
        .satisfies(
            run ->
                assertThat(run.message())
                    .contains(run.seed() + " outlasted the time limit", "loopUntilTheTestEnds"));
  }

  @Test
  void countsTheResultsOfATaskThatTheTimeLimitCutShort() {
    AtomicInteger runCount = new AtomicInteger();
    CampaignTotals totals =
        TestResults.createRunner(
                ConfigReader.parse("test", "runs: 1000"),
                run ->
                    createResult(
                        run, runCount.getAndIncrement() == 0 ? Verdict.VIOLATION : Verdict.PASS))
            .runSearch(
                new SearchTaskRunner.Host() {
                  @Override
                  public boolean isStopRequested() {
                    return runCount.get() >= 3;
                  }
                });

    assertThat(totals.getVerdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(totals.getCompletedCount()).isEqualTo(3);
  }

  @Test
  void theHostLearnsEveryChosenFaultBeforeTheRunEnds() {
    String config = "runs: 16";
    Map<Long, String> lastSeeds = new ConcurrentHashMap<>();
    Map<Long, String> firstSeeds = new ConcurrentHashMap<>();
    Map<Long, String> resultSeeds = new HashMap<>();

    new SearchTaskRunner(
            ConfigReader.parse("test", config),
            TestTargets.createExecutor(TestTargets.CORRECT, config))
        .runSearch(
            new SearchTaskRunner.Host() {
              @Override
              public void onSeedChanged(long runId, String seed) {
                firstSeeds.putIfAbsent(runId, seed);
                lastSeeds.put(runId, seed);
              }

              @Override
              public void onRunListed(RunResult result) {
                resultSeeds.put(result.runId(), result.seed());
              }
            });

    assertThat(resultSeeds).hasSize(16).isEqualTo(lastSeeds).isNotEqualTo(firstSeeds);
  }

  @Test
  void aProbeThatHangsReportsASeedWithItsCrash() {
    String config = "{runs: 1, steps: [{elect: A}, {write: 2}, {snapshot: B}, {write: 2}]}";
    AtomicInteger hangCount = new AtomicInteger();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    RunExecutor executor =
        createPartialSnapshotExecutor(
            config,
            () -> {
              hangCount.incrementAndGet();
              release.join();
            });
    AtomicInteger hangSampleCount = new AtomicInteger();
    AtomicReference<String> lastSeed = new AtomicReference<>("");
    List<RunResult> results = new ArrayList<>();

    new SearchTaskRunner(ConfigReader.parse("test", config), executor)
        .runSearch(
            new SearchTaskRunner.Host() {
              @Override
              public boolean isOverdue() {
                return hangCount.get() > 0 && hangSampleCount.incrementAndGet() > 1;
              }

              @Override
              public void onSeedChanged(long runId, String seed) {
                lastSeed.set(seed);
              }

              @Override
              public void onRunListed(RunResult result) {
                results.add(result);
              }
            });
    release.complete(true);

    assertThat(results).extracting(RunResult::verdict).containsExactly(Verdict.ERROR);
    String seed = results.get(0).seed();
    assertThat(lastSeed).hasValue(seed);
    AtomicBoolean reached = new AtomicBoolean();
    TestTargets.replaySeed(createPartialSnapshotExecutor(config, () -> reached.set(true)), seed);
    assertThat(reached).isTrue();
  }

  /** Returns an executor whose nodes run {@code action} when they start with a partial snapshot. */
  private static RunExecutor createPartialSnapshotExecutor(String config, Runnable action) {
    return TestTargets.createExecutor(
        TestTargets.addStartHook(
            directory -> {
              try (Stream<Path> paths = Files.walk(directory)) {
                if (paths.anyMatch(path -> path.toString().endsWith(".snapshot.tmp"))) {
                  action.run();
                }
              }
            }),
        config);
  }

  @Test
  void anErrorInARunIsItsResult() {
    CampaignTotals totals =
        runSearch(
            () -> {
              throw new AssertionError("broken");
            });

    assertThat(totals.getCompletedCount()).isEqualTo(1000);
    assertThat(totals.getUndecidedExamples().get(0).message()).contains("broken");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void aSlowRunReportsItsProgress(boolean replaying) {
    AtomicBoolean reported = new AtomicBoolean();
    SearchTaskRunner.RunFunction slowRun =
        (run, state, seed) -> {
          while (!reported.get() && !neverCompleted.isDone()) {
            if (replaying) {
              runQueuedAction();
            } else {
              seed.recordProgress();
            }
          }
          return createResult(run, Verdict.PASS);
        };
    CampaignTotals totals =
        new SearchTaskRunner(ConfigReader.parse("test", "runs: 1"), slowRun, schedule -> "seed")
            .runSearch(
                new SearchTaskRunner.Host() {
                  @Override
                  public void onProgress() {
                    reported.set(true);
                  }
                });

    assertThat(totals.getRunCount(Verdict.PASS)).isEqualTo(1);
  }
}
