package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.TaskOutcome;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker whose executor is frozen, while its heartbeats continue. */
final class StalledTasksTest extends LedgerFixture {
  private final TestWorker frozen = new TestWorker();
  private final TestWorker healthy = new TestWorker();

  private void reportStall(TestWorker worker, long stepMillis) {
    worker.step = "run 5";
    worker.stepMillis = stepMillis;
    worker.exchangeTasks(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsStragglerAndCountsFirstResultOnce(boolean stragglerWins) {
    submitCampaign(listTasks(1));
    Lease first = frozen.leaseTask();
    frozen.maxRunCount = 3;
    reportStall(frozen, 19_000);
    assertThat(healthy.exchangeTasks(1).leases()).isEmpty();
    reportStall(frozen, 21_000);
    assertThat(frozen.exchangeTasks(1).leases()).isEmpty();

    Lease repetition = healthy.leaseTask();
    assertThat(repetition.getKey()).isEqualTo(first.getKey());
    assertThat(frozen.exchangeTasks(0).cancelledTasks()).isEmpty();
    assertThat(new TestWorker().exchangeTasks(1).leases()).isEmpty();

    TestWorker winner = stragglerWins ? frozen : healthy;
    TestWorker loser = stragglerWins ? healthy : frozen;
    assertThat(winner.completeTasks(createResult(winner.leases.get(0), 1)))
        .containsExactly(CompletionOutcome.STORED);
    assertThat(loser.exchangeTasks(0).cancelledTasks()).containsExactly(first.getKey());
    assertThat(loser.completeTasks(createResult(loser.leases.get(0), 1)))
        .containsExactly(CompletionOutcome.DUPLICATE);
    assertThat(healthy.runMerge(endCampaign()).outcomes())
        .hasExactlyElementsOfTypes(TaskOutcome.Completed.class);
  }

  @Test
  void repeatsNoTaskThatHasResumed() {
    submitCampaign(listTasks(1));
    frozen.leaseTask();
    reportStall(frozen, 21_000);
    reportStall(frozen, 0);
    assertThat(healthy.exchangeTasks(1).leases()).isEmpty();
  }

  @Test
  void repeatsStalledMergeBeforeTasksOfSeries() {
    submitCampaign(startSeries());
    frozen.completeTasks(createResult(frozen.leaseTask(), 0));
    Lease merge = frozen.leaseTask();
    reportStall(frozen, 21_000);
    assertThat(merge.getKey().isMerge()).isTrue();
    assertThat(healthy.leaseTask().getKey()).isEqualTo(merge.getKey());
  }

  @Test
  void givesHangingRunAtMostThreeWorkers() {
    submitCampaign(listTasks(1));
    for (int attempt = 1; attempt <= 3; attempt++) {
      TestWorker worker = new TestWorker();
      assertThat(worker.leaseTask().attempt()).isEqualTo(attempt);
      reportStall(worker, 500_000);
    }
    assertThat(healthy.exchangeTasks(1).leases()).isEmpty();
  }

  @Test
  void keepsRunBoundOfStragglerUnderTimeLimit() {
    submitCampaign("key", 0, Duration.ofHours(1), listTasks(1));
    Lease first = frozen.leaseTask();
    frozen.maxRunCount = 3;
    reportStall(frozen, 21_000);
    assertThat(healthy.leaseTask().minRunCount()).isEqualTo(3);
    assertThat(frozen.exchangeTasks(0).cancelledTasks()).containsExactly(first.getKey());
  }

  @Test
  void retriesOverdueRunOnAnotherWorkerWithoutError() {
    submitCampaign("key", 0, Duration.ofSeconds(1), startSeries());
    Lease first = frozen.leaseTask();
    advanceTime(2, frozen);
    healthy.runMerge(startSeries());
    reportStall(frozen, 21_000);
    assertThat(frozen.exchangeTasks(0).overdueTasks()).containsExactly(first.getKey());
    assertThat(
            frozen.exchangeTasks(1, Completion.createFailure(first, "overdue", "run 5")).leases())
        .isEmpty();

    Lease retry = healthy.leaseTask();
    assertThat(retry.failedSteps()).isEmpty();
    assertThat(healthy.exchangeTasks(0).stoppedTasks()).isEmpty();
    healthy.completeTasks(createResult(retry, 1));
    assertThat(healthy.runMerge(endCampaign()).outcomes())
        .hasExactlyElementsOfTypes(TaskOutcome.Completed.class);
  }

  @Test
  void repeatsOverdueTaskThatItsWorkerCannotFail() {
    submitCampaign("key", 0, Duration.ofSeconds(1), startSeries());
    Lease first = frozen.leaseTask();
    advanceTime(2, frozen);
    healthy.runMerge(startSeries());
    reportStall(frozen, 39_000);
    assertThat(healthy.exchangeTasks(1).leases()).isEmpty();
    reportStall(frozen, 41_000);
    assertThat(healthy.leaseTask().getKey()).isEqualTo(first.getKey());
  }
}
