package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Transaction;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;

/** A row of open_task: a task or merge without an outcome. */
final class OpenTask {
  /** The last of these attempts has its JVM to itself, so that no other task can fail it. */
  static final int MAX_FAILURE_COUNT = 3;

  /** Bounds the attempts of a task that ends its whole worker, which then reports no failure. */
  static final int MAX_ATTEMPT_COUNT = 10;

  static final String COLUMNS =
      "campaign_id, id, input, search, worker_id, avoided_worker_id, attempt_count, failure_count, stopping, failure, last_step";

  final TaskKey key;
  final byte[] input;
  final boolean search;

  /** Empty while the task is queued. */
  String workerId = "";

  String avoidedWorkerId = "";
  int attemptCount;
  int failureCount;
  boolean stopping;
  String failure = "";
  String lastStep = "";

  OpenTask(TaskKey key, byte[] input, boolean search) {
    this.key = key;
    this.input = input;
    this.search = search;
  }

  static OpenTask readRow(ResultSet row) throws SQLException {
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
    return task;
  }

  static void saveTasks(Transaction transaction, Collection<OpenTask> tasks) throws SQLException {
    transaction.deferRows(
        """
        INSERT INTO open_task (%s) VALUES %%s ON CONFLICT (campaign_id, id) DO UPDATE SET
          worker_id = excluded.worker_id, avoided_worker_id = excluded.avoided_worker_id,
          attempt_count = excluded.attempt_count, failure_count = excluded.failure_count,
          stopping = excluded.stopping, failure = excluded.failure, last_step = excluded.last_step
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
      lastStep
    };
  }

  void releaseLease() {
    workerId = "";
    stopping = false;
  }
}
