package io.crashpoint.explorer.execution;

import static io.crashpoint.explorer.TestResults.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.ConfigReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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

  @Test
  void aBlockedRunIsAnErrorWithItsSeedAndStackAndEndsTheSearch() {
    CampaignTotals totals = runSearch(neverCompleted::join);

    assertThat(totals.getVerdict()).isEqualTo(Verdict.ERROR);
    assertThat(totals.getCompletedCount()).isEqualTo(4);
    assertThat(totals.getUndecidedExamples().get(0).message())
        .contains(
            totals.getUndecidedExamples().get(0).seed() + " is blocked",
            "CompletableFuture.join",
            "SearchTaskRunnerTest");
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
  void anErrorInARunIsItsResult() {
    CampaignTotals totals =
        runSearch(
            () -> {
              throw new AssertionError("broken");
            });

    assertThat(totals.getCompletedCount()).isEqualTo(1000);
    assertThat(totals.getUndecidedExamples().get(0).message()).contains("broken");
  }
}
