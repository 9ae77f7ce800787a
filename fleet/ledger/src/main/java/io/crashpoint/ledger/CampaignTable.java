package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.Submission;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Creates, lists, stops and deletes campaigns. */
public final class CampaignTable {

  private static final int DELETED_TASKS_PER_TRANSACTION = 2_000;
  private static final int DELETED_ARTIFACTS_PER_TRANSACTION = 20;

  /**
   * An artifact without a campaign is kept this long, because a client uploads it before it
   * submits.
   */
  private static final long UPLOAD_RETENTION_MILLIS = 3_600_000;

  /** The stored form of {@link Submission#labels} and {@link Submission#systemProperties}. */
  record StringMap(Map<String, String> values) {}

  private final Database database;
  private final String currentMillis;

  /** Only a cycle expires workers, so those of a build without a recent one must not count. */
  private final String recentCycleCondition;

  CampaignTable(Database database) {
    this.database = database;
    currentMillis = database.getDialect().currentMillis();
    recentCycleCondition =
        "checker_id IN (SELECT checker_id FROM clock WHERE ticked_at > %s - %s)"
            .formatted(currentMillis, WorkerTable.CONTACT_TIMEOUT_MILLIS);
  }

  /**
   * Returns the id of a campaign with the same key and {@code checkerId} that no client has
   * reported yet; without one, stores {@code submission} as the campaign {@code id}.
   */
  public String submitCampaign(String id, String checkerId, Submission submission) {
    TaskKey.checkCampaignId(id);
    Completion.checkMerge(submission.plan());
    Duration timeLimit = submission.timeLimit();
    return database.runLockedTransaction(
        transaction -> {
          // The update makes the commit wait until a standby has the campaign.
          Optional<String> existing =
              transaction.queryFirst(
                  """
          UPDATE campaign SET priority = priority
          WHERE id = ? OR (submission_key = ? AND checker_id = ? AND reported_at IS NULL AND state <> 'ROLLED_BACK')
          RETURNING id
          """,
                  row -> row.getString(1),
                  id,
                  submission.key(),
                  checkerId);
          if (existing.isPresent()) {
            return existing.get();
          }
          transaction.executeUpdate(
              """
          INSERT INTO campaign (id, submission_key, checker_id, priority, time_limit_millis, heap_bytes, state, created_at, labels, schedule, system_properties)
          VALUES (?, ?, ?, ?, ?, ?, 'RUNNING', %s, ?, ?, ?)
          """
                  .formatted(currentMillis),
              id,
              submission.key(),
              checkerId,
              submission.priority(),
              timeLimit == null ? 0 : Math.max(1, timeLimit.toMillis()),
              submission.heapBytesPerTask(),
              Codec.encodeValue(new StringMap(submission.labels())),
              Codec.encodeValue(new CampaignSchedule()),
              Codec.encodeValue(new StringMap(submission.systemProperties())));
          transaction.executeUpdate(
              "INSERT INTO specification VALUES (?, ?)", id, submission.specification());
          transaction.executeUpdate("INSERT INTO merge_result (campaign_id) VALUES (?)", id);
          for (String hash : submission.artifactHashes()) {
            if (transaction
                .queryFirst("SELECT 1 FROM artifact WHERE hash = ?", row -> true, hash)
                .isEmpty()) {
              throw new IllegalArgumentException(
                  "the ledger lacks the artifact "
                      + hash
                      + ", so no worker could run the campaign; submit it again");
            }
            ArtifactTable.retainArtifact(transaction, id, hash);
          }
          RunningCampaign campaign =
              Objects.requireNonNull(
                  RunningCampaign.loadCampaigns(transaction, currentMillis, checkerId).get(id));
          campaign.applyMerge(submission.plan());
          campaign.saveSchedule();
          return id;
        });
  }

  /** Returns all campaigns, oldest first. */
  public List<CampaignStatus> listCampaigns() {
    return queryCampaigns("ORDER BY created_at, id");
  }

  /** Returns the running campaigns, newest first, and then the others, last stopped first. */
  public List<CampaignStatus> listCampaignsByActivity() {
    return queryCampaigns("ORDER BY state <> 'RUNNING', coalesce(stopped_at, created_at) DESC");
  }

  public Optional<CampaignStatus> findCampaign(String id) {
    return queryCampaigns("WHERE id = ?", id).stream().findFirst();
  }

  /**
   * Like {@link #findCampaign}, but returns only what a failover keeps. A commit whose wait for the
   * standby was cancelled is visible to a plain read, whereas this write waits for the standby.
   */
  public Optional<CampaignStatus> findDurableCampaign(String id) {
    return database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate("UPDATE campaign SET priority = priority WHERE id = ?", id);
          return selectCampaigns(transaction, "WHERE id = ?", id).stream().findFirst();
        });
  }

  private List<CampaignStatus> queryCampaigns(String clauses, Object... parameters) {
    return database.runTransaction(
        transaction -> selectCampaigns(transaction, clauses, parameters));
  }

  private List<CampaignStatus> selectCampaigns(
      Transaction transaction, String clauses, Object... parameters) throws SQLException {
    return transaction.queryRows(
        """
        SELECT id, checker_id, labels, priority, state, stop_cause, %1$s - created_at AS age_millis, time_limit_millis, schedule, progress, outcome,
          (SELECT count(DISTINCT worker_id) FROM open_task WHERE campaign_id = campaign.id AND worker_id <> '' AND %3$s) AS worker_count,
          CASE state WHEN 'RUNNING' THEN (SELECT count(*) FROM worker WHERE checker_id = campaign.checker_id AND %3$s) ELSE 0 END AS fleet_size
        FROM campaign JOIN merge_result ON campaign_id = id %2$s
        """
            .formatted(currentMillis, clauses, recentCycleCondition),
        CampaignTable::readStatus,
        parameters);
  }

  private static CampaignStatus readStatus(ResultSet row) throws SQLException {
    CampaignSchedule schedule = Codec.decodeValue(row.getBytes("schedule"), CampaignSchedule.class);
    byte[] outcome = row.getBytes("outcome");
    return new CampaignStatus(
        row.getString("id"),
        row.getString("checker_id"),
        Codec.decodeValue(row.getBytes("labels"), StringMap.class).values(),
        row.getInt("priority"),
        CampaignState.valueOf(row.getString("state")),
        row.getString("stop_cause"),
        row.getLong("age_millis"),
        row.getLong("time_limit_millis"),
        new CampaignStatus.Activity(
            schedule.getElapsedMillis(),
            schedule.hasSearchEnded(),
            schedule.servedMillis - schedule.outcomeMillis,
            schedule.runsPerSecond,
            schedule.retriedTaskCount,
            row.getInt("worker_count"),
            row.getInt("fleet_size"),
            schedule.faultNumbersByWorker.size() >= Math.max(1, row.getInt("fleet_size"))
                ? schedule.workerFault
                : "",
            schedule.workerFaultCount,
            schedule.retriedFaultNumber),
        Codec.decodeValue(row.getBytes("progress"), CampaignProgress.class),
        outcome.length == 0 ? null : Codec.decodeValue(outcome, CampaignOutcome.class));
  }

  /** Returns the number of workers that are in contact with any coordinator. */
  public int countWorkers() {
    return database.runTransaction(
        transaction ->
            transaction
                .queryFirst(
                    "SELECT count(*) FROM worker WHERE " + recentCycleCondition,
                    row -> row.getInt(1))
                .orElseThrow());
  }

  public Optional<byte[]> findSpecification(String id) {
    return database.runTransaction(
        transaction ->
            transaction.queryFirst(
                "SELECT content FROM specification WHERE campaign_id = ?",
                row -> row.getBytes(1),
                id));
  }

  /** Stops a running campaign, which then counts as reported. One that has stopped is unchanged. */
  public void cancelCampaign(String id) {
    database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate(
              "UPDATE campaign SET reported_at = CASE state WHEN 'RUNNING' THEN %s ELSE reported_at END WHERE id = ?"
                  .formatted(currentMillis),
              id);
          stopCampaign(transaction, currentMillis, id, CampaignState.CANCELLED, "it was cancelled");
          return id;
        });
  }

  static void stopCampaign(
      Transaction transaction, String currentMillis, String id, CampaignState state, String cause)
      throws SQLException {
    transaction.executeUpdate(
        "UPDATE campaign SET state = ?, stop_cause = ?, stopped_at = %s WHERE id = ? AND state = 'RUNNING'"
            .formatted(currentMillis),
        state.name(),
        cause,
        id);
    transaction.deferUpdate("DELETE FROM open_task WHERE campaign_id = ?", id);
    transaction.deferUpdate("DELETE FROM waiting_outcome WHERE campaign_id = ?", id);
  }

  /**
   * Lets no further submission attach to a campaign that has stopped. Starts its retention period
   * only if it has an outcome, since a client downloads nothing of any other.
   */
  public void markReported(String id) {
    database.runTransaction(
        transaction ->
            transaction.executeUpdate(
                """
                UPDATE campaign SET submission_key = id, reported_at = coalesce(reported_at,
                  (SELECT %s FROM merge_result WHERE campaign_id = campaign.id AND length(outcome) > 0))
                WHERE id = ? AND state <> 'RUNNING'
                """
                    .formatted(currentMillis),
                id));
  }

  /**
   * Deletes the campaigns that were reported at least {@code retention} ago, and the artifacts that
   * no campaign uses.
   */
  public void pruneCampaigns(Duration retention) {
    database
        .runTransaction(
            transaction ->
                transaction.queryRows(
                    "SELECT id FROM campaign WHERE reported_at <= " + currentMillis + " - ?",
                    row -> row.getString(1),
                    retention.toMillis()))
        .forEach(this::deleteCampaign);
    // The outer condition is evaluated again for an artifact that a client uploads meanwhile.
    repeatDeletion(
        "DELETE FROM artifact WHERE %1$s AND hash IN (SELECT hash FROM artifact WHERE %1$s AND NOT EXISTS (SELECT 1 FROM campaign_artifact WHERE hash = artifact.hash) LIMIT ?)"
            .formatted("uploaded_at < " + currentMillis + " - " + UPLOAD_RETENTION_MILLIS),
        DELETED_ARTIFACTS_PER_TRANSACTION);
  }

  /**
   * Deletes a campaign. If that is interrupted, the campaign stays hidden until {@link
   * #pruneCampaigns} deletes the rest.
   */
  public void deleteCampaign(String id) {
    cancelCampaign(id);
    database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate("DELETE FROM merge_result WHERE campaign_id = ?", id);
          return transaction.executeUpdate("UPDATE campaign SET reported_at = 0 WHERE id = ?", id);
        });
    repeatDeletion(
        "DELETE FROM finished_task WHERE campaign_id = ? AND id <= (SELECT max(id) FROM (SELECT id FROM finished_task WHERE campaign_id = ? ORDER BY id LIMIT ?) oldest)",
        id,
        id,
        DELETED_TASKS_PER_TRANSACTION);
    database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate("DELETE FROM specification WHERE campaign_id = ?", id);
          transaction.executeUpdate("DELETE FROM campaign_artifact WHERE campaign_id = ?", id);
          return transaction.executeUpdate("DELETE FROM campaign WHERE id = ?", id);
        });
  }

  private void repeatDeletion(String sql, Object... parameters) {
    int deletedCount;
    do {
      deletedCount =
          database.runTransaction(transaction -> transaction.executeUpdate(sql, parameters));
    } while (deletedCount > 0);
  }
}
