package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Row;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.FailedStep;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A row of open_task: a task or merge without an outcome. */
final class OpenTask {
  /** The last of these attempts has its JVM to itself, so that no other task can fail it. */
  static final int MAX_FAILURE_COUNT = 3;

  /** Bounds the attempts of a task that ends its whole worker, which then reports no failure. */
  static final int MAX_EXPIRED_COUNT = 10;

  /**
   * From this attempt on, a failure counts also on a worker whose results are of another campaign.
   */
  static final int MAX_INCONCLUSIVE_ATTEMPT = 10;

  /** Each failed step costs another attempt, so a task with this many makes no further step. */
  static final int MAX_FAILED_STEP_COUNT = 8;

  static final String COLUMNS =
      "campaign_id, id, input, search, worker_id, avoided_worker_id, attempt_count, failure_count, stopping, failure, last_step, expired_count, failed_steps, min_run_count, max_run_count, lost_run_count, straggling, started_at";

  /** The condition of the rows that wait for a worker. */
  static final String QUEUED = "(worker_id = '' OR straggling)";

  final TaskKey key;
  final byte[] input;
  final boolean search;

  /** Empty while the task is queued. */
  String workerId = "";

  String avoidedWorkerId = "";
  int attemptCount;
  int failureCount;

  /** The leases that ended because their worker lost contact. */
  int expiredCount;

  List<FailedStep> failedSteps = List.of();

  /** See {@link Lease#minRunCount}. */
  int minRunCount;

  /** The runs that the newest attempt may have made. */
  int maxRunCount;

  /** Like {@link #minRunCount}, but without the attempts that ended at the newest failing step. */
  int lostRunCount;

  /** Whether it is leased, and also queued for a second worker. */
  boolean straggling;

  /** When its first attempt started, on the clock of {@link Scheduler}. */
  long startedAt;

  boolean stopping;
  String failure = "";
  String lastStep = "";

  OpenTask(TaskKey key, byte[] input, boolean search) {
    this.key = key;
    this.input = input;
    this.search = search;
  }

  static OpenTask readRow(Row row) throws SQLException {
    OpenTask task =
        new OpenTask(
            new TaskKey(row.getString(1), row.getLong(2)), row.getBytes(3), row.getBoolean(4));
    task.workerId = row.getString(5);
    task.avoidedWorkerId = row.getString(6);
    task.attemptCount = row.getInt(7);
    task.failureCount = row.getInt(8);
    task.stopping = row.getBoolean(9);
    task.failure = row.getString(10);
    task.lastStep = row.getString(11);
    task.expiredCount = row.getInt(12);
    task.minRunCount = row.getInt(14);
    task.maxRunCount = row.getInt(15);
    task.lostRunCount = row.getInt(16);
    task.straggling = row.getBoolean(17);
    task.startedAt = row.getLong(18);
    byte[] failedSteps = row.getBytes(13);
    if (failedSteps != null) {
      task.failedSteps = List.of(Codec.decodeValue(failedSteps, FailedStep[].class));
    }
    return task;
  }

  static void saveTasks(Transaction transaction, Collection<OpenTask> tasks) throws SQLException {
    transaction.deferRows(
        """
        INSERT INTO open_task (%s) VALUES %%s ON CONFLICT (campaign_id, id) DO UPDATE SET
          worker_id = excluded.worker_id, avoided_worker_id = excluded.avoided_worker_id,
          attempt_count = excluded.attempt_count, failure_count = excluded.failure_count,
          stopping = excluded.stopping, failure = excluded.failure, last_step = excluded.last_step,
          expired_count = excluded.expired_count, failed_steps = excluded.failed_steps,
          min_run_count = excluded.min_run_count, max_run_count = excluded.max_run_count,
          lost_run_count = excluded.lost_run_count, straggling = excluded.straggling,
          started_at = excluded.started_at
        """
            .formatted(COLUMNS),
        tasks.stream().map(OpenTask::toParameters).toList());
  }

  private Object[] toParameters() {
    return new Object[] {
      key.campaignId(),
      key.taskId(),
      input,
      search,
      workerId,
      avoidedWorkerId,
      attemptCount,
      failureCount,
      stopping,
      failure,
      lastStep,
      expiredCount,
      Codec.encodeValue(failedSteps),
      minRunCount,
      maxRunCount,
      lostRunCount,
      straggling,
      startedAt
    };
  }

  /** Returns whether a failure of the next attempt makes a run an error, or fails a merge. */
  boolean needsDecidingAttempt() {
    return failureCount == MAX_FAILURE_COUNT - 1;
  }

  void releaseLease() {
    workerId = "";
    stopping = false;
    straggling = false;
  }

  /** Starts an attempt that must repeat the runs of all earlier ones. */
  void startAttempt(String newWorkerId, long clockMillis) {
    releaseLease();
    workerId = newWorkerId;
    startedAt = attemptCount == 0 ? clockMillis : startedAt;
    attemptCount++;
    lostRunCount = Math.max(lostRunCount, maxRunCount);
    // One more failed step could not be skipped, and would cost the task all its runs.
    minRunCount =
        failedSteps.size() < MAX_FAILED_STEP_COUNT ? Math.max(minRunCount, lostRunCount) : 0;
    maxRunCount = Exchange.HeldTask.ALL_RUNS;
  }

  /** Counts the newest attempt, which made no run after its last step, against the task. */
  void countFailure(String failedWorkerId, Completion.Failure failure) {
    if (!failure.lastStep().equals(lastStep)) {
      // An earlier attempt may have failed at a later step.
      lostRunCount = Math.max(lostRunCount, minRunCount);
    }
    minRunCount = Math.max(minRunCount, maxRunCount);
    maxRunCount = 0;
    avoidedWorkerId = failedWorkerId;
    failureCount++;
    this.failure = failure.message();
    lastStep = failure.lastStep();
  }

  /** Lets the next attempt skip {@link #lastStep}; returns false if that cannot help. */
  boolean skipLastStep(String message) {
    if (lastStep.isEmpty()
        || failedSteps.size() >= MAX_FAILED_STEP_COUNT
        || failedSteps.stream().anyMatch(step -> step.description().equals(lastStep))) {
      return false;
    }
    failedSteps =
        Stream.concat(failedSteps.stream(), Stream.of(new FailedStep(lastStep, message))).toList();
    failureCount = MAX_FAILURE_COUNT - 1;
    expiredCount = 0;
    // Every attempt reaches the last failed step, even if it is stopped.
    minRunCount = lostRunCount;
    return true;
  }
}
