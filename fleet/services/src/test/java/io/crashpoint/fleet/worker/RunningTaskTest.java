package io.crashpoint.fleet.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.Task;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class RunningTaskTest {
  private final RunningTask task =
      new RunningTask(
          new Lease("0123456789ab", new Task(0, new byte[0]), 2, 1, Map.of(), List.of(), 2));

  @Test
  void reportsNoTimeBeforeFirstStep() {
    task.startLoading();
    assertThat(task.getExecutedMillis()).isZero();
    task.startStep("");
    assertThat(task.getExecutedMillis()).isPositive();
  }

  @Test
  void reportsStallBeforeFirstStep() throws InterruptedException {
    task.startLoading();
    Thread.sleep(50);
    assertThat(task.describeTask().stepMillis()).isGreaterThanOrEqualTo(50);
  }

  @Test
  void stopsOnlyAfterRunsOfEarlierAttempt() throws InterruptedException {
    task.requestStop();
    assertThat(List.of(task.requestNextRun(), task.requestNextRun(), task.requestNextRun()))
        .containsExactly(true, true, false);
  }

  /**
   * The bound should be finite: see
   * journal/bugs/lost-worker-delays-verdict-or-fails-unstarted-run.md.
   */
  @Test
  void reportsNoBoundOnFastRunsBecauseOfOpenBug() throws InterruptedException {
    task.startStep("");
    for (int index = 0; index < 100; index++) {
      assertThat(task.requestNextRun()).isTrue();
    }

    assertThat(task.describeTask().maxRunCount()).isEqualTo(Exchange.HeldTask.ALL_RUNS);
  }

  @Test
  void exceedsNoReportedBoundUntilLedgerStoresHigherOne() throws Exception {
    task.startStep("");
    task.requestNextRun();
    while (task.describeTask().maxRunCount() != 3) {
      Thread.sleep(100);
    }
    task.requestNextRun();
    task.requestNextRun();
    int bound = task.describeTask().maxRunCount();
    FutureTask<Boolean> fourthRun = new FutureTask<>(task::requestNextRun);
    new Thread(fourthRun).start();
    Thread.sleep(200);
    assertThat(fourthRun.isDone()).isFalse();
    task.allowRuns(bound);
    assertThat(fourthRun.get()).isTrue();
  }

  @Test
  void progressRestartsReportedTimeButNotRunTimeout() throws InterruptedException {
    task.startStep("run 1");
    while (task.describeTask().stepMillis() <= 200) {
      Thread.sleep(20);
    }
    long startNanos = System.nanoTime();
    task.recordProgress();

    assertThat(task.describeTask().stepMillis())
        .isLessThanOrEqualTo(Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    assertThat(task.hasStepExceeded(Duration.ofMillis(200))).isTrue();
  }
}
