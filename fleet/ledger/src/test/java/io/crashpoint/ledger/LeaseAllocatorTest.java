package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.ListedTask;
import io.crashpoint.task.Task;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which task a free thread gets, and which tasks stop for it. */
final class LeaseAllocatorTest extends LedgerFixture {
  private final TestWorker worker = new TestWorker();

  @Test
  void leasesListedTasksInOrderBeforeSeriesWithNewestInput() {
    submitCampaign(createMerge(listTasks(2).tasks(), SERIES_INPUT, null));
    assertThat(worker.exchangeTasks(3).leases())
        .extracting(lease -> lease.task().id())
        .containsExactly(0L, 1L, Task.FIRST_SERIES_ID);
    worker.completeTasks(createResult(worker.leases.get(0), 0));
    worker.runMerge(createMerge(List.of(), new byte[] {2}, null));
    assertThat(worker.leaseTask().task().input()).containsExactly(2);
  }

  @Test
  void stopsOnlyAsManyTasksAsHigherPriorityNeeds() {
    submitCampaign(startSeries());
    worker.exchangeTasks(10);
    TestWorker idle = new TestWorker();
    String urgent = submitCampaign("urgent", 1, null, listTasks(4));
    assertThat(idle.leaseTask().campaignId()).isEqualTo(urgent);
    assertThat(worker.exchangeTasks(0).stoppedTasks()).hasSize(3);
    assertThat(replaceStoppedTasks()).containsExactly(urgent, urgent, urgent);
    assertThat(replaceStoppedTasks()).isEmpty();
  }

  @Test
  void preemptsNoTaskThatSameCycleFinishes() {
    String night = submitCampaign(startSeries());
    Lease lease = worker.exchangeTasks(2).leases().get(0);
    submitCampaign("urgent", 1, null, listTasks(4));
    TestWorker restarted = new TestWorker();
    Scheduler.Cycle cycle =
        scheduler.runCycle(
            List.of(
                worker.createRequest(0, false),
                restarted.createRequest(0, false, createResult(lease, 0))),
            List.of());
    assertThat(cycle.responses().get(1).outcomes()).containsExactly(CompletionOutcome.STORED);
    List<Long> openTaskIds =
        ledger
            .database()
            .runTransaction(
                transaction ->
                    transaction.queryRows(
                        "SELECT id FROM open_task WHERE campaign_id = ?",
                        row -> row.getLong(1),
                        night));
    assertThat(openTaskIds).doesNotContain(lease.task().id());
    assertThat(cycle.responses().get(0).stoppedTasks())
        .containsExactly(worker.leases.get(1).getKey());
  }

  @Test
  void sharesThreadsEvenlyWithinPriority() {
    submitCampaign(startSeries());
    worker.exchangeTasks(11);
    String second = submitCampaign(startSeries());
    assertThat(replaceStoppedTasks()).hasSize(5).containsOnly(second);
    assertThat(replaceStoppedTasks()).isEmpty();
  }

  @Test
  void countsNoTimeInQueue() {
    String night = submitCampaign("night", 0, Duration.ofSeconds(1), startSeries());
    String urgent = submitCampaign("urgent", 1, null, startSeries());
    worker.exchangeTasks(2);
    advanceTime(10, worker);
    assertThat(getStatus(night).activity().elapsedMillis()).isZero();
    assertThat(getStatus(urgent).activity().elapsedMillis()).isGreaterThanOrEqualTo(10_000);
  }

  @Test
  void avoidsWorkerOfNamedTaskUnlessNoOtherIsLeft() {
    submitCampaign(listTasks(1));
    TestWorker other = new TestWorker();
    other.exchangeTasks(0);
    worker.completeTasks(createResult(worker.leaseTask(), 0));
    worker.runMerge(
        createMerge(List.of(new ListedTask(new Task(-1, new byte[0]), false, 0L)), null, null));
    assertThat(worker.exchangeTasks(1).leases()).isEmpty();
    assertThat(other.leaseTask().task().id()).isEqualTo(-1);
    sendRequest(other.createRequest(0, true));
    assertThat(worker.leaseTask().task().id()).isEqualTo(-1);
  }

  @Test
  void givesWorkerOneSetOfSystemPropertiesInCycle() {
    submitCampaign(startSeries());
    submitCampaign("other", 0, null, Map.of("mode", "fast"), startSeries());
    List<Lease> first = worker.exchangeTasks(4).leases();
    List<Lease> second = new TestWorker().exchangeTasks(4).leases();
    assertThat(first)
        .hasSize(4)
        .extracting(Lease::systemProperties)
        .containsOnly(first.get(0).systemProperties());
    assertThat(second)
        .hasSize(4)
        .extracting(Lease::systemProperties)
        .doesNotContain(first.get(0).systemProperties());
  }

  @Test
  void keepsPinnedPropertiesUntilWorkerWouldBeIdle() {
    worker.pinnedProperties = Map.of("mode", "fast");
    String pinned = submitCampaign("pinned", 0, null, worker.pinnedProperties, listTasks(1));
    String urgent = submitCampaign("urgent", 1, null, startSeries());
    Lease lease = worker.leaseTask();
    assertThat(lease.campaignId()).isEqualTo(pinned);
    assertThat(worker.exchangeTasks(1).leases()).isEmpty();

    worker.completeTasks(createResult(lease, 0));
    worker.runMerge(endCampaign());
    assertThat(worker.leaseTask().campaignId()).isEqualTo(urgent);
  }

  /**
   * Completes the tasks that are asked to stop, and returns the campaign ids of their successors.
   */
  private List<String> replaceStoppedTasks() {
    List<TaskKey> stopped = worker.exchangeTasks(0).stoppedTasks();
    List<Lease> leases =
        new ArrayList<>(
            worker
                .exchangeTasks(
                    stopped.size(),
                    worker.leases.stream()
                        .filter(lease -> stopped.contains(lease.getKey()))
                        .map(lease -> createResult(lease, 0))
                        .toArray(Completion[]::new))
                .leases());
    if (!leases.isEmpty() && leases.get(0).getKey().isMerge()) {
      leases.addAll(
          worker
              .exchangeTasks(1, new Completion(leases.remove(0), null, startSeries(), null))
              .leases());
    }
    return leases.stream().map(Lease::campaignId).toList();
  }
}
