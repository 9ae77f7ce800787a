package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.TaskResult;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records what the requests of one cycle report: completions, running tasks, and leases that never
 * arrived. The first result of a task wins, whether or not its lease has ended.
 */
final class RequestRecorder {
  /** The retries of a campaign, during which a worker with a larger heap can join. */
  private static final int MAX_HEAP_RETRY_COUNT = 5;

  private record FinishedTask(
      TaskKey key, TaskTable.State state, long digest, boolean stopped, byte[] input) {}

  private final Transaction transaction;
  private final Map<String, RunningCampaign> campaigns;
  private final WorkerTable workers;
  private final long clockMillis;
  private final Map<TaskKey, OpenTask> openTasks = new HashMap<>();
  private final Map<TaskKey, FinishedTask> finishedTasks = new HashMap<>();
  private final Set<OpenTask> changedTasks = new LinkedHashSet<>();
  private final Set<OpenTask> unreportedTasks = new LinkedHashSet<>();
  private final Map<OpenTask, MergeResult> merges = new LinkedHashMap<>();

  RequestRecorder(
      Transaction transaction,
      Map<String, RunningCampaign> campaigns,
      WorkerTable workers,
      long clockMillis) {
    this.transaction = transaction;
    this.campaigns = campaigns;
    this.workers = workers;
    this.clockMillis = clockMillis;
  }

  void recordRequests(List<WorkerSession> sessions) throws SQLException {
    loadTasks(sessions);
    for (WorkerSession session : sessions) {
      for (Completion completion : session.request.completions()) {
        OpenTask task = findOpenTask(completion.lease());
        CompletionOutcome outcome = recordCompletion(session.getWorkerId(), task, completion);
        session.outcomes.add(outcome);
        // A repeated completion has another outcome, so it is not counted again.
        if (task != null && outcome != CompletionOutcome.IGNORED) {
          CampaignSchedule schedule = getCampaign(task).schedule;
          schedule.cpuMillis += completion.cpuMillis();
          schedule.searchCpuMillis += task.search ? completion.cpuMillis() : 0;
        }
      }
      session.request.heldTasks().forEach(held -> recordHeldTask(session, held));
    }
    for (OpenTask task : unreportedTasks) {
      task.releaseLease();
      task.attemptCount--;
      task.maxRunCount = 0;
      changedTasks.add(task);
    }
    // Saving a task that a later request has closed would insert its row again.
    changedTasks.removeIf(this::isClosed);
    sessions.forEach(session -> session.preemptibleTasks.removeIf(this::isClosed));
    OpenTask.saveTasks(transaction, changedTasks);
    for (RunningCampaign campaign : campaigns.values()) {
      campaign.saveOutcomes();
    }
    for (Map.Entry<OpenTask, MergeResult> merge : merges.entrySet()) {
      getCampaign(merge.getKey()).completeMerge(merge.getKey(), merge.getValue());
    }
  }

  private void loadTasks(List<WorkerSession> sessions) throws SQLException {
    unreportedTasks.addAll(
        transaction.queryByKeys(
            OpenTask.COLUMNS,
            "open_task",
            "worker_id = column1",
            OpenTask::readRow,
            sessions.stream().map(session -> new Object[] {session.getWorkerId()}).toList()));
    unreportedTasks.forEach(task -> openTasks.put(task.key, task));
    List<Object[]> otherKeys =
        sessions.stream()
            .flatMap(
                session ->
                    Stream.concat(
                        session.request.completions().stream().map(Completion::lease),
                        session.request.heldTasks().stream().map(Exchange.HeldTask::lease)))
            .map(Lease::getKey)
            .filter(key -> !openTasks.containsKey(key))
            .map(TaskKey::toParameters)
            .toList();
    String condition = "campaign_id = column1 AND id = column2";
    transaction
        .queryByKeys(OpenTask.COLUMNS, "open_task", condition, OpenTask::readRow, otherKeys)
        .forEach(task -> openTasks.put(task.key, task));
    transaction
        .queryByKeys(
            "campaign_id, id, state, digest, stopped, input",
            "finished_task",
            condition,
            row ->
                new FinishedTask(
                    new TaskKey(row.getString(1), row.getLong(2)),
                    TaskTable.State.valueOf(row.getString(3)),
                    row.getLong(4),
                    row.getBoolean(5),
                    row.getBytes(6)),
            otherKeys)
        .forEach(task -> finishedTasks.put(task.key(), task));
  }

  private boolean isClosed(OpenTask task) {
    return !openTasks.containsKey(task.key);
  }

  private RunningCampaign getCampaign(OpenTask task) {
    return Objects.requireNonNull(campaigns.get(task.key.campaignId()));
  }

  private @Nullable OpenTask findOpenTask(Lease lease) {
    TaskKey key = lease.getKey();
    RunningCampaign campaign = campaigns.get(key.campaignId());
    if (campaign == null || finishedTasks.containsKey(key)) {
      return null;
    }

    OpenTask task = openTasks.get(key);
    return task != null && Arrays.equals(task.input, lease.task().input()) ? task : null;
  }

  /**
   * Returns whether {@code lease} is the current one of {@code task}, which it becomes again if no
   * other followed it.
   */
  private boolean confirmLease(OpenTask task, String workerId, Lease lease) {
    if (task.workerId.isEmpty()
        && task.attemptCount == lease.attempt()
        && !(task.failureCount > 0 && task.avoidedWorkerId.equals(workerId))) {
      task.workerId = workerId;
      task.expiredCount = Math.max(0, task.expiredCount - 1);
      changedTasks.add(task);
    }
    boolean current = task.workerId.equals(workerId) && task.attemptCount == lease.attempt();
    if (current) {
      unreportedTasks.remove(task);
    }
    return current;
  }

  private CompletionOutcome recordCompletion(
      String workerId, @Nullable OpenTask task, Completion completion) throws SQLException {
    TaskResult result = completion.result();
    Completion.Failure failure = completion.failure();
    if (task == null) {
      return result == null ? CompletionOutcome.IGNORED : compareResult(completion.lease(), result);
    }
    if (failure != null) {
      return recordFailure(task, workerId, completion.lease(), failure);
    }
    if (result != null && result.stopped() && task.attemptCount > completion.lease().attempt()) {
      // The later attempt makes these runs and further ones, which this result would displace.
      return CompletionOutcome.IGNORED;
    }
    MergeResult merge = completion.merge();
    if (!completion.mergePartHashes().isEmpty()) {
      try {
        merge = takeMergeParts(completion);
      } catch (IllegalArgumentException exception) {
        return recordFailure(
            task,
            workerId,
            completion.lease(),
            new Completion.Failure(
                Completion.Cause.TASK, String.valueOf(exception.getMessage()), ""));
      }
    }
    getCampaign(task).schedule.faultNumbersByWorker.clear();
    openTasks.remove(task.key);
    if (result == null) {
      merges.put(task, Objects.requireNonNull(merge));
    } else {
      // A stopped result with an error may lack a run that was abandoned at the deadline.
      TaskTable.State state =
          completion.lease().failedSteps().isEmpty()
                  && !(result.stopped() && result.errorCount() > 0)
              ? TaskTable.State.COMPLETED
              : TaskTable.State.PARTIAL;
      getCampaign(task).addResult(task, workerId, state, result);
      finishedTasks.put(
          task.key,
          new FinishedTask(task.key, state, result.digest(), result.stopped(), task.input));
    }
    return CompletionOutcome.STORED;
  }

  /** Deletes the parts, since a campaign would otherwise keep the state of every merge. */
  private MergeResult takeMergeParts(Completion completion) throws SQLException {
    MergeResult merge = ArtifactTable.readMergeParts(transaction, completion.mergePartHashes());
    ArtifactTable.deleteArtifacts(
        transaction, completion.lease().campaignId(), completion.mergePartHashes());
    return merge;
  }

  private CompletionOutcome recordFailure(
      OpenTask task, String workerId, Lease lease, Completion.Failure failure) throws SQLException {
    if (!task.workerId.equals(workerId) || task.attemptCount != lease.attempt()) {
      return CompletionOutcome.IGNORED;
    }
    unreportedTasks.remove(task);
    task.releaseLease();
    changedTasks.add(task);
    CampaignSchedule schedule = getCampaign(task).schedule;
    boolean noWorkerHasHeap =
        failure.cause() == Completion.Cause.SMALL_HEAP
            && schedule.faultNumbersByWorker.size() >= workers.countWorkers().workerCount();
    schedule.heapRetryCount += noWorkerHasHeap ? 1 : 0;
    if (failure.cause() == Completion.Cause.TASK
        || (noWorkerHasHeap && schedule.heapRetryCount > MAX_HEAP_RETRY_COUNT)) {
      countFailure(task, workerId, lease, failure);
    } else if (failure.cause() != Completion.Cause.OTHER_TASK) {
      schedule.recordWorkerFault(workerId, failure.message(), clockMillis);
    }
    return CompletionOutcome.FAILED;
  }

  private void countFailure(OpenTask task, String workerId, Lease lease, Completion.Failure failure)
      throws SQLException {
    WorkerFailures workerFailures = getCampaign(task).workerFailures;
    boolean inconclusive =
        lease.heapBytes() == Lease.WHOLE_HEAP
            && !workerFailures.isFailureConclusive(workerId, lease.attempt());
    task.countFailure(workerId, failure);
    if (inconclusive) {
      task.failureCount = Math.min(task.failureCount, OpenTask.MAX_FAILURE_COUNT - 1);
    }
    workerFailures.recordFailure(workerId);
  }

  private CompletionOutcome compareResult(Lease lease, TaskResult result) {
    FinishedTask stored = finishedTasks.get(lease.getKey());
    if (stored == null || !Arrays.equals(stored.input(), lease.task().input())) {
      return CompletionOutcome.IGNORED;
    }
    boolean failed = stored.state() == TaskTable.State.FAILED;
    if (!failed && stored.digest() == result.digest()) {
      return CompletionOutcome.DUPLICATE;
    }
    RunningCampaign campaign = campaigns.get(lease.campaignId());
    if (failed || stored.state() == TaskTable.State.PARTIAL) {
      // The result may hold a violation of a run that the stored outcome has as an error.
      if (campaign != null) {
        campaign.addLateResult(stored.key(), result);
      }
      return CompletionOutcome.IGNORED;
    }
    if (stored.stopped() || result.stopped() || !lease.failedSteps().isEmpty()) {
      return CompletionOutcome.IGNORED;
    }
    if (campaign != null && stored.state() == TaskTable.State.COMPLETED) {
      campaign.addConflict(stored.key(), result);
      finishedTasks.put(
          stored.key(),
          new FinishedTask(
              stored.key(), TaskTable.State.CONFLICT, stored.digest(), false, stored.input()));
    }
    return CompletionOutcome.CONFLICT;
  }

  private void recordHeldTask(WorkerSession session, Exchange.HeldTask held) {
    OpenTask task = findOpenTask(held.lease());
    if (task == null) {
      session.cancelledTasks.add(held.lease().getKey());
    } else if (confirmLease(task, session.getWorkerId(), held.lease())) {
      if (task.maxRunCount != held.maxRunCount()) {
        task.maxRunCount = held.maxRunCount();
        changedTasks.add(task);
      }
      if (task.failureCount == 0
          && !held.slowStep().isEmpty()
          && !held.slowStep().equals(task.lastStep)) {
        task.lastStep = held.slowStep();
        changedTasks.add(task);
      }
      recordStall(session, task, held);
      if (task.stopping
          || (task.search
              && task.minRunCount != Exchange.HeldTask.ALL_RUNS
              && getCampaign(task).schedule.hasSearchEnded())) {
        session.stoppedTasks.add(task.key);
      } else if (held.lease().isPreemptible()) {
        session.preemptibleTasks.add(task);
      }
    } else if (task.minRunCount != Exchange.HeldTask.ALL_RUNS
        || StalledTasks.isOverdue(getCampaign(task), task, held.stepMillis())) {
      // The later attempt might not repeat any further run of this one, or may need its worker.
      session.cancelledTasks.add(task.key);
    }
  }

  private void recordStall(WorkerSession session, OpenTask task, Exchange.HeldTask held) {
    if (task.straggling != StalledTasks.isStraggling(getCampaign(task), task, held.stepMillis())) {
      task.straggling = !task.straggling;
      changedTasks.add(task);
    }
    if (StalledTasks.isOverdue(getCampaign(task), task, held.stepMillis())) {
      session.overdueTasks.add(task.key);
      if (task.failureCount > 0
          && !task.lastStep.isEmpty()
          && task.lastStep.equals(held.slowStep())) {
        // An earlier attempt failed at this step too, so the failure that the worker reports is
        // final.
        task.failureCount = OpenTask.MAX_FAILURE_COUNT - 1;
        changedTasks.add(task);
      }
    }
  }
}
