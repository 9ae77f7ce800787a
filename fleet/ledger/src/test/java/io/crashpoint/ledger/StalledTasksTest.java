package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.TaskOutcome;
import java.time.Duration;
import java.util.List;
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

  @Test
  void leasesNoTaskToWorkerThatHoldsItsEarlierAttempt() {
    submitCampaign(listTasks(1));
    Lease first = frozen.leaseTask();
    reportStall(frozen, 21_000);
    TestWorker killed = new TestWorker();
    killed.leaseTask();
    advanceTime(18, frozen, healthy);

    assertThat(frozen.exchangeTasks(1).leases()).isEmpty();
    assertThat(healthy.leaseTask().getKey()).isEqualTo(first.getKey());
  }

  @Test
  void cancelsOverdueAttemptWhoseWorkerMustRetryTask() {
    submitCampaign("key", 0, Duration.ofSeconds(20), listTasks(1));
    Lease first = frozen.leaseTask();
    reportStall(frozen, 21_000);
    Lease repetition = healthy.leaseTask();
    assertThat(repetition.minRunCount()).isEqualTo(Exchange.HeldTask.ALL_RUNS);
    assertThat(frozen.exchangeTasks(0).cancelledTasks()).isEmpty();
    advanceTime(22, frozen, healthy);
    healthy.completeTasks(Completion.createFailure(repetition, "overdue", "run 5"));

    frozen.stepMillis = 76_000;
    assertThat(frozen.exchangeTasks(0).cancelledTasks()).containsExactly(first.getKey());
  }

  @Test
  void doesNotStopRepetitionOfPreemptedStraggler() {
    submitCampaign("key", 0, Duration.ofSeconds(1), startSeries());
    Lease first = frozen.leaseTask();
    String urgent = submitCampaign("urgent", 1, null, listTasks(4));
    frozen.executing = false;
    assertThat(frozen.exchangeTasks(0).stoppedTasks()).containsExactly(first.getKey());
    ledger.campaigns().cancelCampaign(urgent);
    frozen.executing = true;
    advanceTime(2, frozen);
    healthy.runMerge(startSeries());
    reportStall(frozen, 41_000);

    assertThat(healthy.leaseTask().getKey()).isEqualTo(first.getKey());
    assertThat(healthy.exchangeTasks(0).stoppedTasks()).isEmpty();
  }

  @Test
  void reportsConflictIfStragglerAndRepetitionDiffer() {
    submitCampaign(listTasks(1));
    Lease first = frozen.leaseTask();
    reportStall(frozen, 21_000);
    healthy.completeTasks(createResult(healthy.leaseTask(), 1));
    Lease merge = healthy.leaseTask();

    assertThat(frozen.completeTasks(createResult(first, 2)))
        .containsExactly(CompletionOutcome.CONFLICT);
    healthy.completeTasks(new Completion(merge, null, endCampaign(), null));
    assertThat(healthy.runMerge(endCampaign()).outcomes())
        .hasExactlyElementsOfTypes(TaskOutcome.Completed.class, TaskOutcome.Conflict.class);
  }

  @Test
  void keepsSummaryUntilItsMergeCommits() {
    submitCampaign(listTasks(1));
    healthy.completeTasks(createResult(healthy.leaseTask(), 7));
    Lease merge = frozen.leaseTask();
    Database crashing =
        new Database() {
          @Override
          public String getLockQuery() {
            return ledger.database().getLockQuery();
          }

          @Override
          public <T> T runTransaction(Work<T> work) {
            return ledger
                .database()
                .runTransaction(
                    transaction -> {
                      work.runStatements(transaction);
                      throw new IllegalStateException("crash before the commit");
                    });
          }

          @Override
          public void close() {}
        };
    Exchange.Request request =
        frozen.createRequest(0, false, new Completion(merge, null, endCampaign(), null));
    assertThatThrownBy(
            () -> new Scheduler(crashing, checkerId).runCycle(List.of(request), List.of()))
        .hasMessage("crash before the commit");

    advanceTime(18, healthy);
    assertThat(healthy.runMerge(endCampaign()).outcomes())
        .singleElement()
        .extracting("summary")
        .isEqualTo(new byte[] {7});
  }
}
