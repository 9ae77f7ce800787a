package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Row;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.MergeSummary;
import io.crashpoint.ledger.message.Revision;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.ledger.message.TeamUsage;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.ListedTask;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.TaskResult;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A running campaign inside a transaction that holds the ledger's lock: its time, outcomes and
 * merges.
 */
final class RunningCampaign {

  private static final long MERGE_INTERVAL_MILLIS = 1_000;
  private static final int MAX_MERGED_OUTCOME_COUNT = 5_000;
  private static final String EXHAUSTED =
      "worker_id = '' AND (failure_count >= %s OR expired_count >= %s)"
          .formatted(OpenTask.MAX_FAILURE_COUNT, OpenTask.MAX_EXPIRED_COUNT);

  /** A campaign with more runs would block the queue of merge checks for too long. */
  private static final long MAX_QUEUED_RUN_COUNT = 50_000;

  /** A run count does not bound the work, so a check leaves that queue after this served time. */
  private static final long MAX_QUEUED_MILLIS = 120_000;

  /** At 24 ms each, these runs take as long as a worker's cold start, 12 s. */
  private static final double RUNS_PER_COLD_START = 500;

  private static final double MIN_WIDTH = 16;

  /** A check that outlasts two cold starts has slower runs, which pay for twice the threads. */
  private static final long WIDTH_DOUBLING_MILLIS = 24_000;

  final String id;
  final int priority;
  final long heapBytesPerTask;
  final Map<String, String> systemProperties;
  final CampaignSchedule schedule;
  final WorkerFailures workerFailures;
  int leasedCount;
  int queuedCount;
  int stoppingCount;
  boolean mergeQueued;

  /** The threads that {@link ThreadShares} has assigned to it in this cycle. */
  int targetCount;

  private final Transaction transaction;
  private final long timeLimitMillis;
  private final String team;
  private final int teamSharePercent;
  private final long createdAtMillis;
  private final byte[] storedSchedule;
  private final boolean storedStarted;
  private final int storedFindingCount;
  private final long storedCpuMillis;
  private final List<Object[]> closedKeys = new ArrayList<>();
  private final List<Object[]> finishedRows = new ArrayList<>();
  private final List<Object[]> outcomeRows = new ArrayList<>();
  private final List<Object[]> conflictKeys = new ArrayList<>();
  private final List<String> resultWorkerIds = new ArrayList<>();
  private boolean stopped;

  private RunningCampaign(Transaction transaction, Row row) throws SQLException {
    this.transaction = transaction;
    id = row.getString(1);
    priority = row.getInt(2);
    heapBytesPerTask = row.getLong(3);
    timeLimitMillis = row.getLong(4) == 0 ? Long.MAX_VALUE : row.getLong(4);
    storedSchedule = row.getBytes(5);
    schedule = Codec.decodeValue(storedSchedule, CampaignSchedule.class);
    workerFailures = new WorkerFailures(transaction, id, schedule);
    byte[] properties = row.getBytes(6);
    systemProperties =
        properties == null
            ? Map.of()
            : Codec.decodeValue(properties, CampaignTable.StringMap.class).values();
    team = row.getString(7);
    teamSharePercent = row.getInt(8);
    createdAtMillis = row.getLong(9);
    storedStarted = schedule.started;
    storedCpuMillis = schedule.cpuMillis;
    storedFindingCount = schedule.history.getFindingCount();
  }

  /** Returns the running campaigns of {@code checkerId} by id, oldest first. */
  static Map<String, RunningCampaign> loadCampaigns(Transaction transaction, String checkerId)
      throws SQLException {
    Map<String, RunningCampaign> campaigns = new LinkedHashMap<>();
    transaction
        .queryRows(
            "SELECT id, priority, heap_bytes, time_limit_millis, schedule, system_properties, team_name, share_percent, created_at FROM campaign JOIN team ON name = team_name WHERE state = 'RUNNING' AND checker_id = ? ORDER BY created_at, id",
            row -> new RunningCampaign(transaction, row),
            checkerId)
        .forEach(campaign -> campaigns.put(campaign.id, campaign));
    return campaigns;
  }

  boolean isStopped() {
    return stopped;
  }

  boolean hasSeries() {
    return schedule.seriesInput != null && !schedule.hasSearchEnded();
  }

  /** Returns whether it is served in order of arrival among the campaigns of its priority. */
  boolean isMergeCheck() {
    return priority > 0
        && !hasSeries()
        && schedule.plannedRunCount <= MAX_QUEUED_RUN_COUNT
        && schedule.servedMillis < MAX_QUEUED_MILLIS;
  }

  ThreadShares.Request requestThreads(boolean inBackoff) {
    double width =
        Math.scalb(
            Math.max(MIN_WIDTH, schedule.plannedRunCount / RUNS_PER_COLD_START),
            (int) (schedule.servedMillis / WIDTH_DOUBLING_MILLIS));
    return new ThreadShares.Request(
        team,
        teamSharePercent,
        priority,
        isMergeCheck(),
        hasSeries() ? Integer.MAX_VALUE : leasedCount + queuedCount,
        isMergeCheck() ? width : Integer.MAX_VALUE,
        inBackoff);
  }

  /** Returns what this transaction adds to its team's usage. */
  TeamUsage computeUsage() throws SQLException {
    boolean starting = schedule.started && !storedStarted;
    return new TeamUsage(
        team,
        starting ? 1 : 0,
        starting ? Math.max(0, transaction.getTimeMillis() - createdAtMillis) : 0,
        schedule.cpuMillis - storedCpuMillis,
        schedule.history.getFindingCount() - storedFindingCount);
  }

  boolean hasTimeLimit() {
    return timeLimitMillis != Long.MAX_VALUE;
  }

  /**
   * Counts the {@code executedMillis} before {@code clockMillis}, except those that are counted.
   */
  void advanceTime(long clockMillis, long executedMillis) {
    schedule.servedMillis += Math.min(executedMillis, clockMillis - schedule.servedAt);
    schedule.servedAt = clockMillis;
    if (schedule.servedMillis >= timeLimitMillis) {
      endSearch();
    }
  }

  private void endSearch() {
    if (!schedule.hasSearchEnded()) {
      schedule.searchEndMillis = schedule.servedMillis;
      schedule.mergeDue = true;
    }
  }

  /** Like the next three methods, takes effect in {@link #saveOutcomes}. */
  void addResult(OpenTask task, String workerId, TaskTable.State state, TaskResult result) {
    finishTask(task, workerId, state, result);
    addOutcome(task.key, state, "", "", result.summary());
    resultWorkerIds.add(workerId);
    schedule.lastResult = new Revision.StoredResult(task.key.taskId(), workerId);
  }

  void addConflict(TaskKey key, TaskResult result) {
    conflictKeys.add(key.toParameters());
    addOutcome(key, TaskTable.State.CONFLICT, "", "", result.summary());
  }

  void addLateResult(TaskKey key, TaskResult result) {
    addOutcome(key, TaskTable.State.LATE, "", "", result.summary());
  }

  private void addFailure(OpenTask task, String message) {
    finishTask(
        task,
        task.workerId,
        TaskTable.State.FAILED,
        new TaskResult(new byte[0], new byte[0], 0, false));
    addOutcome(task.key, TaskTable.State.FAILED, message, task.lastStep, new byte[0]);
  }

  private void finishTask(
      OpenTask task, String workerId, TaskTable.State state, TaskResult result) {
    closedKeys.add(task.key.toParameters());
    finishedRows.add(
        new Object[] {
          id,
          task.key.taskId(),
          state.name(),
          workerId,
          result.digest(),
          result.stopped(),
          task.input,
          new byte[0],
          result.attachment(),
          result.runCount(),
          result.errorCount()
        });
  }

  private void addOutcome(
      TaskKey key, TaskTable.State state, String message, String lastStep, byte[] summary) {
    outcomeRows.add(
        new Object[] {
          id, schedule.outcomeCount++, key.taskId(), state.name(), message, lastStep, summary
        });
    schedule.outcomeMillis = schedule.servedMillis;
  }

  void saveOutcomes() throws SQLException {
    transaction.deferRows(
        "DELETE FROM open_task WHERE (campaign_id, id) IN (SELECT * FROM (VALUES %s) AS closed)",
        closedKeys);
    transaction.deferRows("INSERT INTO finished_task VALUES %s", finishedRows);
    transaction.deferRows("INSERT INTO waiting_outcome VALUES %s", outcomeRows);
    transaction.executeBatch(
        "UPDATE finished_task SET state = 'CONFLICT' WHERE campaign_id = ? AND id = ?",
        conflictKeys);
    workerFailures.recordResults(resultWorkerIds);
    resultWorkerIds.clear();
    conflictKeys.clear();
    closedKeys.clear();
    finishedRows.clear();
    outcomeRows.clear();
  }

  /**
   * Consumes the outcomes that the open merge {@code task} read, and applies its {@code result}.
   */
  void completeMerge(OpenTask task, MergeResult result) throws SQLException {
    MergeHeader header = Codec.decodeValue(task.input, MergeHeader.class);
    closedKeys.add(task.key.toParameters());
    saveOutcomes();
    schedule.mergeCount++;
    schedule.mergeOpen = false;
    if (result.outcome() != null && hasLateOutcomeSince(header.endSequence())) {
      // The verdict must cover that outcome, so another merge reads all of these outcomes.
      schedule.mergeDue = true;
      return;
    }
    transaction.deferUpdate(
        "DELETE FROM waiting_outcome WHERE campaign_id = ? AND sequence >= ? AND sequence < ?",
        id,
        schedule.mergedOutcomeCount,
        header.endSequence());
    schedule.mergedOutcomeCount = header.endSequence();
    applyMerge(result);
    if (header.drained()
        && !stopped
        && !schedule.mergeDue
        && !hasSeries()
        && result.tasks().isEmpty()) {
      stopCampaign(CampaignState.FAILED, "its last merge returned neither an outcome nor a task");
    }
  }

  private boolean hasLateOutcomeSince(long sequence) throws SQLException {
    return transaction
        .queryFirst(
            "SELECT 1 FROM waiting_outcome WHERE campaign_id = ? AND sequence >= ? AND state IN ('CONFLICT', 'LATE')",
            row -> true,
            id,
            sequence)
        .isPresent();
  }

  void applyMerge(MergeResult result) throws SQLException {
    CampaignOutcome outcome = result.outcome();
    transaction.deferUpdate(
        "UPDATE merge_result SET progress = ?, outcome = ?, merge_state = ? WHERE campaign_id = ?",
        Codec.encodeValue(result.progress()),
        outcome == null ? new byte[0] : Codec.encodeValue(outcome),
        result.state(),
        id);
    transaction.deferUpdate(
        "UPDATE campaign SET summary = ? WHERE id = ?",
        Codec.encodeValue(MergeSummary.summarizeMerge(result.progress(), outcome)),
        id);
    schedule.history.addProgress(schedule.servedMillis, result.progress());
    schedule.plannedRunCount = result.progress().plannedRunCount();
    schedule.seriesInput = result.seriesInput();
    if (result.endsSearch()) {
      endSearch();
    }
    if (outcome != null) {
      stopCampaign(CampaignState.FINISHED, "");
      if (outcome.night() != null) {
        HistoryTable.addNight(transaction, id, outcome.night());
      }
    } else {
      queueTasks(result.tasks());
    }
  }

  private void queueTasks(List<ListedTask> tasks) throws SQLException {
    int[] insertedCounts =
        transaction.executeBatch(
            """
        INSERT INTO open_task (campaign_id, id, input, search, avoided_worker_id)
        SELECT ?, ?, ?, ?, coalesce((SELECT worker_id FROM finished_task WHERE campaign_id = ? AND id = ?), '')
        WHERE NOT EXISTS (SELECT 1 FROM finished_task WHERE campaign_id = ? AND id = ?) ON CONFLICT DO NOTHING
        """,
            tasks.stream()
                .map(
                    listed ->
                        new Object[] {
                          id,
                          listed.task().id(),
                          listed.task().input(),
                          listed.search(),
                          id,
                          Objects.requireNonNullElse(listed.avoidedTaskId(), listed.task().id()),
                          id,
                          listed.task().id()
                        })
                .toList());
    for (int index = 0; index < insertedCounts.length && !stopped; index++) {
      if (insertedCounts[index] == 0) {
        stopCampaign(
            CampaignState.FAILED, "it listed task " + tasks.get(index).task().id() + " twice");
      }
    }
  }

  /**
   * Counts the open tasks, closes those that will get no result, and queues a merge if one is due.
   */
  void reviewTasks() throws SQLException {

    String droppedCondition = schedule.hasSearchEnded() ? "search AND attempt_count = 0" : "FALSE";

    if (countTasks(droppedCondition + " OR " + EXHAUSTED) > 0) {
      transaction.deferUpdate(
          "DELETE FROM open_task WHERE campaign_id = ? AND " + droppedCondition, id);
      for (OpenTask task :
          transaction.queryRows(
              "SELECT %s FROM open_task WHERE campaign_id = ? AND (%s) ORDER BY id"
                  .formatted(OpenTask.COLUMNS, EXHAUSTED),
              OpenTask::readRow,
              id)) {
        if (task.key.isMerge()) {
          stopCampaign(CampaignState.FAILED, "a merge failed: " + describeFailure(task));
          return;
        }
        if (task.skipLastStep(describeFailure(task))) {
          OpenTask.saveTasks(transaction, List.of(task));
        } else {
          addFailure(task, describeFailure(task));
        }
      }
      saveOutcomes();
      countTasks("FALSE");
    }
    if (!schedule.faultNumbersByWorker.isEmpty()) {
      schedule.retriedFaultNumber = findRetriedFaultNumber();
    }
    queueMerge();
  }

  private long findRetriedFaultNumber() throws SQLException {
    return transaction
        .queryRows(
            "SELECT DISTINCT worker_id FROM open_task WHERE campaign_id = ? AND worker_id <> ''",
            row -> schedule.faultNumbersByWorker.getOrDefault(row.getString(1), 0L),
            id)
        .stream()
        .min(Long::compare)
        .orElse(schedule.workerFaultCount);
  }

  private static String describeFailure(OpenTask task) {
    return task.expiredCount >= OpenTask.MAX_EXPIRED_COUNT
        ? "the workers of " + task.expiredCount + " attempts lost contact"
        : task.failure;
  }

  /**
   * Sets the task counts, and returns the number of tasks that meet {@code condition}, which no
   * leased task may. Every cycle calls this, so it reads only the rows of the index
   * open_task_pending.
   */
  private int countTasks(String condition) throws SQLException {
    return transaction
        .queryFirst(
            """
        SELECT (SELECT count(*) FROM open_task WHERE campaign_id = ?) - count(*) FILTER (WHERE worker_id = ''),
          count(*) FILTER (WHERE %1$s), count(*) FILTER (WHERE stopping),
          count(*) FILTER (WHERE %1$s AND id <= ?), count(*) FILTER (WHERE %2$s)
        FROM open_task WHERE campaign_id = ? AND (worker_id = '' OR straggling OR stopping)
        """
                .formatted(OpenTask.QUEUED, condition),
            row -> {
              queuedCount = row.getInt(2);
              leasedCount = row.getInt(1);
              stoppingCount = row.getInt(3);
              mergeQueued = row.getInt(4) > 0;
              return row.getInt(5);
            },
            id,
            TaskKey.LAST_MERGE_ID,
            id)
        .orElseThrow();
  }

  /**
   * A campaign with tasks left to start merges at intervals. Any other may be waiting for the
   * merge.
   */
  private void queueMerge() throws SQLException {
    long waitingCount = schedule.outcomeCount - schedule.mergedOutcomeCount;
    boolean hasWork = queuedCount > 0 || hasSeries();
    boolean drained = !hasWork && leasedCount == 0 && waitingCount <= MAX_MERGED_OUTCOME_COUNT;
    boolean delayed =
        hasWork
            && waitingCount < MAX_MERGED_OUTCOME_COUNT
            && schedule.mergeCount > 0
            && schedule.servedMillis - schedule.mergeStartMillis < MERGE_INTERVAL_MILLIS;
    if (schedule.mergeOpen || !(schedule.mergeDue || drained || (waitingCount > 0 && !delayed))) {
      return;
    }
    MergeHeader header =
        new MergeHeader(
            schedule.mergedOutcomeCount + Math.min(waitingCount, MAX_MERGED_OUTCOME_COUNT),
            schedule.hasSearchEnded(),
            drained,
            schedule.getElapsedMillis(),
            schedule.retriedTaskCount,
            schedule.cpuMillis,
            schedule.searchCpuMillis);
    OpenTask.saveTasks(
        transaction,
        List.of(
            new OpenTask(
                new TaskKey(id, TaskKey.FIRST_MERGE_ID + schedule.mergeCount),
                Codec.encodeValue(header),
                false)));
    schedule.mergeOpen = true;
    schedule.mergeDue = false;
    schedule.mergeStartMillis = schedule.servedMillis;

    mergeQueued = true;
    queuedCount++;
  }

  void stopCampaign(CampaignState state, String cause) throws SQLException {
    stopped = true;
    CampaignTable.stopCampaign(transaction, id, state, cause);
  }

  void saveSchedule() throws SQLException {

    byte[] encoded = Codec.encodeValue(schedule);
    if (!Arrays.equals(encoded, storedSchedule)) {
      transaction.deferUpdate("UPDATE campaign SET schedule = ? WHERE id = ?", encoded, id);
    }
  }
}
