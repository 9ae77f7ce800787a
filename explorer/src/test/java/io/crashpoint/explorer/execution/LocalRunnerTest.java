package io.crashpoint.explorer.execution;

import static io.crashpoint.explorer.TestResults.createCampaign;
import static io.crashpoint.explorer.TestResults.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LocalRunnerTest {
  private static final Duration TIME_LIMIT = Duration.ofSeconds(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private final List<RunResult> reportedResults = new ArrayList<>();
  private final CompletableFuture<RunResult> neverCompleted = new CompletableFuture<>();
  private final AtomicBoolean testEnded = new AtomicBoolean();

  @AfterEach
  void releaseAbandonedThreads() {
    testEnded.set(true);
    neverCompleted.cancel(false);
  }

  private CampaignTotals runCampaign(
      String config, int threadCount, Duration timeLimit, Function<RunTask, RunResult> executor)
      throws InterruptedException {
    return new LocalRunner(
            createCampaign(config),
            (task, coverage) -> executor.apply(task),
            task -> "seed" + task.runId(),
            ResultStore.NONE,
            DRAIN_TIMEOUT)
        .runCampaign(
            threadCount,
            timeLimit,
            (totals, round, results) -> {
              assertThat(round.tasks()).hasSameSizeAs(results);
              reportedResults.addAll(results);
              return true;
            });
  }

  private RunResult loopWhile(RunTask task, BooleanSupplier condition) {
    while (condition.getAsBoolean()) {
      Thread.yield();
    }
    return createResult(task, Verdict.PASS);
  }

  @Test
  void theDigestDoesNotDependOnTheThreadCount() throws InterruptedException {
    Function<RunTask, RunResult> executor = task -> createResult(task, Verdict.PASS);
    CampaignTotals totals = runCampaign("runs: 300", 1, null, executor);
    assertThat(totals.getCompletedCount()).isEqualTo(300);
    assertThat(totals.getCampaignDigest())
        .isEqualTo(runCampaign("runs: 300", 4, null, executor).getCampaignDigest());
  }

  @Test
  void aRunThatIsBlockedAtTheTimeLimitIsAnErrorWithItsSeedAndStack() throws InterruptedException {
    CampaignTotals totals =
        runCampaign(
            "runs: 1000",
            2,
            TIME_LIMIT,
            task -> task.runId() == 3 ? neverCompleted.join() : createResult(task, Verdict.PASS));
    assertThat(totals.getVerdict()).isEqualTo(Verdict.ERROR);
    assertThat(reportedResults)
        .hasSize(4)
        .last()
        .satisfies(
            result -> {
              assertThat(result.seed()).isEqualTo("seed3");
              assertThat(result.message())
                  .contains("seed3 is blocked", "CompletableFuture.join", "LocalRunnerTest");
            });
  }

  @Test
  void aRunThatLoopsPastTheTimeLimitIsAnErrorAndHidesNoLaterResult() throws InterruptedException {
    CampaignTotals totals =
        runCampaign(
            "runs: 6",
            2,
            TIME_LIMIT,
            task ->
                task.runId() == 3
                    ? loopWhile(task, () -> !testEnded.get())
                    : createResult(task, Verdict.PASS));
    assertThat(totals.getRunCount(Verdict.PASS)).isEqualTo(5);
    assertThat(totals.getUndecidedExamples())
        .singleElement()
        .extracting(RunResult::message)
        .asString()
        .contains("seed3 outlasted the time limit", "loopWhile");
  }

  @Test
  void countsTheResultsOfARoundThatTheTimeLimitCutShort() throws InterruptedException {
    CampaignTotals totals =
        runCampaign(
            "runs: 100\nsearch: {min_round_size: 100}",
            1,
            TIME_LIMIT,
            task -> {
              long endNanos = System.nanoTime() + TIME_LIMIT.toNanos() / 5;
              RunResult result = loopWhile(task, () -> endNanos - System.nanoTime() > 0);
              return task.runId() == 0 ? createResult(task, Verdict.VIOLATION) : result;
            });
    assertThat(totals.getVerdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(totals.getCompletedCount()).isLessThan(100).isEqualTo(reportedResults.size());
  }

  @Test
  void anErrorInARunIsItsResult() throws InterruptedException {
    CampaignTotals totals =
        runCampaign(
            "runs: 50",
            2,
            null,
            task -> {
              if (task.runId() == 40) {
                throw new AssertionError("broken");
              }
              return createResult(task, Verdict.INCONCLUSIVE);
            });
    assertThat(totals.getCompletedCount()).isEqualTo(50);
    assertThat(totals.getUndecidedExamples().get(0).message()).contains("broken");
  }
}
