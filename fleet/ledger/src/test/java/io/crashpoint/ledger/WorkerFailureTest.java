package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.Revision;
import io.crashpoint.task.FailedStep;
import io.crashpoint.task.TaskOutcome;
import io.crashpoint.task.TaskResult;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to a worker costs its campaign no result, attempt or search time. */
final class WorkerFailureTest extends LedgerFixture {
  private final TestWorker worker = new TestWorker();
  private final TestWorker other = new TestWorker();

  private static Completion createFault(Lease lease) {
    return new Completion(
        lease, null, null, new Completion.Failure(Completion.Cause.WORKER, "disk full", ""));
  }

  @Test
  void countsNoTimeOfOutageOrSilentWorkerOrWaitingTask() {
    String id = submitCampaign("key", 0, Duration.ofSeconds(10), startSeries());
    worker.leaseTask();
    other.leaseTask();
    other.executing = false;
    shiftClock(60);
    advanceTime(14, other);
    assertThat(getStatus(id).activity().elapsedMillis()).isZero();

    other.executing = true;
    advanceTime(4, worker, other);
    assertThat(getStatus(id).activity().elapsedMillis()).isEqualTo(4_000);
  }

  /** See journal/bugs/lost-worker-delays-verdict-or-fails-unstarted-run.md. */
  @Test
  void lostWorkerStopsClockAfterTimeLimitBecauseOfOpenBug() {
    String id = submitCampaign("key", 0, Duration.ofSeconds(10), startSeries());
    worker.leaseTask();
    other.leaseTask();
    other.executing = false;
    advanceTime(14, worker, other);
    long servedMillis = other.exchangeTasks(0).servedMillis().get(id);
    assertThat(servedMillis).isGreaterThan(12_000);

    advanceTime(14, other);

    assertThat(other.exchangeTasks(0).servedMillis()).containsEntry(id, servedMillis);
  }

  @Test
  void keepsTaskForHealthyWorker() {
    String id = submitCampaign(listTasks(1));
    for (int index = 0; index < 20; index++) {
      worker.completeTasks(createFault(worker.leaseTask()));
      other.completeTasks(createFault(other.leaseTask()));
    }
    assertThat(getStatus(id).activity().workerFault()).isEqualTo("disk full");

    TestWorker healthy = new TestWorker();
    healthy.exchangeTasks(0);
    assertThat(getStatus(id).activity().workerFault()).isEmpty();
    assertThat(worker.exchangeTasks(1).leases()).isEmpty();
    healthy.completeTasks(Completion.createFailure(healthy.leaseTask(), "killed", ""));
    healthy.completeTasks(createResult(healthy.leaseTask(), 0));
    assertThat(worker.runMerge(endCampaign()).outcomes())
        .hasExactlyElementsOfTypes(TaskOutcome.Completed.class);
  }

  @Test
  void servesLowerPriorityDuringBackoffOfCampaignWithRepeatedFault() {
    String faulty = submitCampaign("faulty", 1, null, listTasks(1));
    String healthy = submitCampaign("healthy", 0, null, startSeries());
    for (int attempt = 0; attempt < 2; attempt++) {
      Lease lease = worker.leaseTask();
      assertThat(lease.campaignId()).isEqualTo(faulty);
      worker.completeTasks(createFault(lease));
    }
    Lease lease = worker.leaseTask();
    assertThat(lease.campaignId()).isEqualTo(healthy);
    assertThat(worker.exchangeTasks(0).stoppedTasks()).isEmpty();

    advanceTime(32, worker);
    assertThat(worker.exchangeTasks(0).stoppedTasks()).containsExactly(lease.getKey());
    assertThat(worker.leaseTask().campaignId()).isEqualTo(faulty);
  }

  /** Returns the lease of a campaign's only task, which {@link #worker} holds past the limit. */
  private Lease leaseTaskPastTimeLimit() {
    submitCampaign("key", 0, Duration.ofSeconds(1), listTasks(1));
    Lease lease = worker.leaseTask();
    advanceTime(2, worker);
    worker.runMerge(listTasks(0));
    return lease;
  }

  /** Returns the response with the lease that skips the failed step. */
  private static Exchange.Response failUntilStepIsSkipped(TestWorker failing) {
    Exchange.Response response = failing.exchangeTasks(1);
    while (response.leases().get(0).failedSteps().isEmpty()) {
      response =
          failing.exchangeTasks(
              1, Completion.createFailure(response.leases().get(0), "exit", "run 5"));
    }
    return response;
  }

  @Test
  void repeatsRunsOfLostWorkerAfterSkippedStep() {
    leaseTaskPastTimeLimit();
    advanceTime(16, other);
    Exchange.Response response = failUntilStepIsSkipped(other);
    assertThat(response.leases().get(0).minRunCount()).isEqualTo(Exchange.HeldTask.ALL_RUNS);
    assertThat(response.stoppedTasks()).isEmpty();
    assertThat(other.exchangeTasks(0).stoppedTasks()).isEmpty();
  }

  @Test
  void repeatsRunsOfAttemptThatFailedAfterSkippedStep() {
    worker.completeTasks(Completion.createFailure(leaseTaskPastTimeLimit(), "exit", "run 7"));
    assertThat(failUntilStepIsSkipped(worker).stoppedTasks()).isEmpty();
  }

  @Test
  void stopsAtSkippedStepThatNoAttemptPassed() {
    Lease first = leaseTaskPastTimeLimit();
    worker.completeTasks(Completion.createFailure(first, "exit", "run 5"));
    Exchange.Response response = failUntilStepIsSkipped(worker);
    assertThat(response.leases().get(0).minRunCount()).isZero();
    assertThat(response.stoppedTasks()).containsExactly(first.getKey());
  }

  @Test
  void countsNoAttemptOfWorkerThatLeaves() {
    submitCampaign(listTasks(1));
    for (int index = 0; index < 2 * OpenTask.MAX_EXPIRED_COUNT; index++) {
      TestWorker leaving = new TestWorker();
      assertThat(leaving.leaseTask().task().id()).isZero();
      sendRequest(leaving.createRequest(0, true));
    }
  }

  @Test
  void failsTaskThatEndsEveryWorker() {
    submitCampaign(listTasks(1));
    for (int index = 0; index < OpenTask.MAX_EXPIRED_COUNT; index++) {
      new TestWorker().leaseTask();
      advanceTime(16);
    }
    assertThat(worker.runMerge(endCampaign()).outcomes())
        .singleElement()
        .extracting("message")
        .isEqualTo("the workers of 10 attempts lost contact");
  }

  @Test
  void prefersRepetitionToLateResultWithFewerRuns() {
    submitCampaign(listTasks(1));
    Lease first = worker.leaseTask();
    advanceTime(16, other);
    Lease repetition = other.leaseTask();
    assertThat(
            worker.completeTasks(
                new Completion(
                    first, new TaskResult(new byte[0], new byte[0], 1, true), null, null)))
        .containsExactly(CompletionOutcome.IGNORED);
    assertThat(other.completeTasks(createResult(repetition, 2)))
        .containsExactly(CompletionOutcome.STORED);
  }

  @Test
  void mergesConflictThatArrivesDuringLastMerge() {
    String id = submitCampaign(listTasks(1));
    Lease task = worker.leaseTask();
    worker.completeTasks(createResult(task, 1));
    Lease merge = worker.leaseTask();
    other.completeTasks(createResult(task, 2));
    worker.completeTasks(new Completion(merge, null, endCampaign(), null));
    assertThat(getStatus(id).outcome()).isNull();
    assertThat(worker.runMerge(endCampaign()).outcomes())
        .hasExactlyElementsOfTypes(TaskOutcome.Completed.class, TaskOutcome.Conflict.class);
    assertThat(getStatus(id).state()).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void noticesRestoredLedgerThatHasCountedPastLostRevision() {
    String id = submitCampaign(listTasks(9));
    other.completeTasks(
        other.exchangeTasks(3).leases().stream()
            .map(lease -> createResult(lease, 0))
            .toArray(Completion[]::new));
    worker.revisions.put(id, new Revision(1, new Revision.StoredResult(0, other.id)));
    worker.exchangeTasks(0);
    assertThat(getStatus(id).state()).isEqualTo(CampaignState.RUNNING);

    worker.revisions.put(id, new Revision(1, new Revision.StoredResult(0, worker.id)));
    worker.exchangeTasks(0);
    assertThat(getStatus(id).state()).isEqualTo(CampaignState.ROLLED_BACK);
  }

  @Test
  void repeatsAfterTimeLimitOnlyRunsThatLostWorkerMayHaveMade() {
    submitCampaign("key", 0, Duration.ofSeconds(1), listTasks(1));
    Lease first = worker.leaseTask();
    worker.maxRunCount = 3;
    advanceTime(2, worker);
    advanceTime(16, other);
    other.runMerge(listTasks(0));
    assertThat(other.leaseTask().minRunCount()).isEqualTo(3);
    assertThat(other.exchangeTasks(0).stoppedTasks()).containsExactly(first.getKey());
    assertThat(worker.exchangeTasks(0).cancelledTasks()).containsExactly(first.getKey());
  }

  @Test
  void mergesLateResultOfTaskThatSkippedStep() {
    submitCampaign(listTasks(1));
    Lease first = worker.leaseTask();
    advanceTime(16, other);
    other.completeTasks(createResult(failUntilStepIsSkipped(other).leases().get(0), 1));

    assertThat(worker.completeTasks(createResult(first, 2)))
        .containsExactly(CompletionOutcome.IGNORED);
    worker.runMerge(endCampaign());
    assertThat(worker.runMerge(endCampaign()).outcomes())
        .hasExactlyElementsOfTypes(TaskOutcome.Completed.class, TaskOutcome.Late.class);
  }

  @Test
  void mergesLateResultOfTaskThatAbandonedRun() {
    submitCampaign(listTasks(1));
    Lease first = worker.leaseTask();
    advanceTime(16, other);
    TaskResult abandoned = new TaskResult(new byte[0], new byte[0], 1, true, 3, 1);
    other.completeTasks(new Completion(other.leaseTask(), abandoned, null, null));

    assertThat(worker.completeTasks(createResult(first, 2)))
        .containsExactly(CompletionOutcome.IGNORED);
    worker.runMerge(endCampaign());
    assertThat(worker.runMerge(endCampaign()).outcomes())
        .hasExactlyElementsOfTypes(TaskOutcome.Completed.class, TaskOutcome.Late.class);
  }

  @Test
  void ignoresRepetitionThatSkippedStepOfCompletedTask() {
    submitCampaign(listTasks(1));
    Lease first = worker.leaseTask();
    advanceTime(16, other);
    Lease repetition = failUntilStepIsSkipped(other).leases().get(0);
    worker.completeTasks(createResult(first, 1));

    assertThat(other.completeTasks(createResult(repetition, 2)))
        .containsExactly(CompletionOutcome.IGNORED);
  }

  private static Lease exhaustHeap(TestWorker failing) {
    Lease lease = failing.leaseTask();
    failing.completeTasks(
        new Completion(
            lease,
            null,
            null,
            new Completion.Failure(Completion.Cause.SMALL_HEAP, "small heap", "run 5")));
    return lease;
  }

  @Test
  void skipsStepThatRepeatedlyExhaustsHeapOfEveryWorker() {
    submitCampaign(listTasks(1));
    // The first fault, five retries and three counted attempts.
    for (int attempt = 0; attempt < 9; attempt++) {
      assertThat(exhaustHeap(worker).failedSteps()).isEmpty();
    }
    assertThat(worker.leaseTask().failedSteps())
        .containsExactly(new FailedStep("run 5", "small heap"));
  }

  @Test
  void reportsOldestFaultOfWorkersThatHoldTasks() {
    String id = submitCampaign(listTasks(2));
    worker.completeTasks(createFault(worker.leaseTask()));
    other.completeTasks(createFault(other.leaseTask()));
    worker.leaseTask();
    other.completeTasks(createFault(other.leaseTask()));
    other.leaseTask();

    assertThat(getStatus(id).activity().workerFaultCount()).isEqualTo(3);
    assertThat(getStatus(id).activity().retriedFaultNumber()).isEqualTo(1);
  }

  /** A full disk, a rejected system property and a failed transfer are all such a fault. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void servesOtherCampaignWhileOnlyFaultyWorkerIsFreeForSeries(boolean faultInMerge) {
    submitCampaign("night", 1, null, startSeries());
    other.leaseTask();
    Lease lease = worker.leaseTask();
    if (faultInMerge) {
      worker.completeTasks(createResult(lease, 0));
      advanceTime(2, other, worker);
      lease = worker.leaseTask();
    }
    assertThat(lease.getKey().isMerge()).isEqualTo(faultInMerge);
    worker.completeTasks(createFault(lease));

    assertThat(worker.exchangeTasks(1).leases()).isEmpty();
    String check = submitCampaign(listTasks(1));
    assertThat(worker.leaseTask().campaignId()).isEqualTo(check);
    assertThat(other.leaseTask().getKey()).isEqualTo(lease.getKey());
  }

  @Test
  void expiresNoWorkerWhoseHeartbeatWaitsInAnotherCoordinator() {
    submitCampaign(listTasks(1));
    worker.leaseTask();
    for (int second = 0; second < 40; second += 2) {
      scheduler.runCycle(new Scheduler.Batch(List.of(), List.of(), 20_000));
      advanceTime(2, other);
    }
    assertThat(other.exchangeTasks(1).leases()).isEmpty();

    advanceTime(16, other);
    assertThat(other.leaseTask().attempt()).isEqualTo(2);
  }

  /** Lets each of {@code workers} fail every task that it gets, until none gets one. */
  private static void failAllTasks(List<TestWorker> workers) {
    boolean leased = true;
    while (leased) {
      leased = false;
      for (TestWorker faulty : workers) {
        for (Lease lease : faulty.exchangeTasks(1).leases()) {
          faulty.completeTasks(Completion.createFailure(lease, "killed", "run 1"));
          leased = true;
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "5, false", "40, true", "40, false"})
  void blamesNoRunForFaultyWorkersWhileHealthyOneIsBusy(int faultyCount, boolean hasResult) {
    submitCampaign(listTasks(hasResult ? 3 : 2));
    Lease lease = worker.leaseTask();
    if (hasResult) {
      lease = worker.exchangeTasks(2, createResult(lease, 0)).leases().get(1);
      worker.completeTasks(new Completion(worker.leases.get(0), null, listTasks(0), null));
    }
    List<TestWorker> faultyWorkers = Stream.generate(TestWorker::new).limit(faultyCount).toList();
    faultyWorkers.forEach(faulty -> faulty.exchangeTasks(0));
    failAllTasks(faultyWorkers);

    Lease deciding = worker.leaseTask();
    assertThat(deciding.attempt()).isGreaterThanOrEqualTo(OpenTask.MAX_FAILURE_COUNT);
    assertThat(deciding.failedSteps()).isEmpty();
    assertThat(worker.completeTasks(createResult(lease, 0), createResult(deciding, 0)))
        .containsOnly(CompletionOutcome.STORED);
  }

  @Test
  void failsNoMergeOnFaultyWorkersWhileHealthyOneIsInContact() {
    String id = submitCampaign(listTasks(0));
    worker.exchangeTasks(0);
    failAllTasks(List.of(other, new TestWorker(), new TestWorker()));
    worker.runMerge(endCampaign());
    assertThat(getStatus(id).state()).isEqualTo(CampaignState.FINISHED);
  }

  /** Lets each of {@code workers} deliver a result of a campaign that is then cancelled. */
  private void completeOtherCampaign(List<TestWorker> workers) {
    String id = submitCampaign(listTasks(workers.size()));
    workers.forEach(TestWorker::leaseTask);
    workers.forEach(busy -> busy.completeTasks(createResult(busy.leases.get(0), 0)));
    ledger.campaigns().cancelCampaign(id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blamesNoRunForFaultyWorkersWhileHealthyOneIsIdle(boolean hasOtherResult) {
    if (hasOtherResult) {
      completeOtherCampaign(List.of(worker));
    }
    submitCampaign(listTasks(1));
    worker.exchangeTasks(0);
    failAllTasks(Stream.generate(TestWorker::new).limit(40).toList());

    Lease deciding = worker.leaseTask();
    assertThat(deciding.getKey().isMerge()).isFalse();
    assertThat(deciding.failedSteps()).isEmpty();
  }

  /** The worker of the newest result is among the faulty ones, or there is no result. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blamesNoRunForWorkersThatBecomeFaulty(boolean hasResult) {
    List<TestWorker> faultyWorkers = Stream.generate(TestWorker::new).limit(20).toList();
    completeOtherCampaign(faultyWorkers);
    submitCampaign(listTasks(hasResult ? 3 : 2));
    Lease lease = worker.leaseTask();
    if (hasResult) {
      TestWorker first = faultyWorkers.get(0);
      Lease newest = first.leaseTask();
      worker.completeTasks(createResult(lease, 0));
      first.completeTasks(createResult(newest, 0));
      // It holds the merge, so that the faulty workers get only the last task.
      assertThat(other.leaseTask().getKey().isMerge()).isTrue();
    }
    failAllTasks(faultyWorkers);

    Lease deciding = worker.leaseTask();
    assertThat(deciding.getKey().isMerge()).isFalse();
    assertThat(deciding.failedSteps()).isEmpty();
  }

  @Test
  void endsAttemptsOfRunThatFailsOnEveryNewWorker() {
    submitCampaign(listTasks(1));
    List<TestWorker> workers = Stream.generate(TestWorker::new).limit(12).toList();
    workers.forEach(idle -> idle.exchangeTasks(0));
    for (TestWorker failing : workers) {
      failing.completeTasks(Completion.createFailure(failing.leaseTask(), "exit", "run 1"));
    }
    assertThat(worker.leaseTask().failedSteps()).containsExactly(new FailedStep("run 1", "exit"));
  }

  @Test
  void boundsAttemptsOfRunThatEndsEveryExecutor() {
    List<TestWorker> workers = Stream.generate(TestWorker::new).limit(30).toList();
    completeOtherCampaign(workers);
    submitCampaign(listTasks(1));
    for (TestWorker failing : workers.subList(0, OpenTask.MAX_INCONCLUSIVE_ATTEMPT)) {
      failing.completeTasks(Completion.createFailure(failing.leaseTask(), "exit", "run 1"));
    }
    assertThat(workers.get(OpenTask.MAX_INCONCLUSIVE_ATTEMPT).leaseTask().failedSteps())
        .containsExactly(new FailedStep("run 1", "exit"));
  }

  /** The last attempt should skip no step: {@link #worker} is healthy, and has had no attempt. */
  @Test
  void blamesRunForWorkersThatFailOnlyInOneCampaignBecauseOfOpenBug() {
    List<TestWorker> faultyWorkers = Stream.generate(TestWorker::new).limit(20).toList();
    completeOtherCampaign(faultyWorkers);
    submitCampaign(listTasks(1));
    worker.exchangeTasks(0);
    for (TestWorker faulty : faultyWorkers.subList(0, OpenTask.MAX_INCONCLUSIVE_ATTEMPT)) {
      faulty.completeTasks(Completion.createFailure(faulty.leaseTask(), "killed", "run 1"));
    }
    assertThat(faultyWorkers.get(OpenTask.MAX_INCONCLUSIVE_ATTEMPT).leaseTask().failedSteps())
        .containsExactly(new FailedStep("run 1", "killed"));
  }

  @Test
  void reservesNoDecidingAttemptForStalledWorker() {
    submitCampaign(startSeries());
    worker.leaseTask();
    worker.stepMillis = 76_000;
    worker.exchangeTasks(0);
    TestWorker third = new TestWorker();
    other.completeTasks(Completion.createFailure(other.leaseTask(), "exit", "run 1"));
    third.completeTasks(Completion.createFailure(third.leaseTask(), "exit", "run 1"));
    assertThat(other.exchangeTasks(2).leases()).anyMatch(lease -> lease.attempt() == 3);
  }
}
