package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Row;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.MergeSummary;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads a {@link CampaignStatus} from the tables. */
final class StatusQueries {
  private StatusQueries() {}

  /** Only a cycle expires workers, so those of a build without a recent one must not count. */
  private static String formatRecentCycleCondition(Transaction transaction) throws SQLException {
    return "checker_id IN (SELECT checker_id FROM clock WHERE ticked_at > %s)"
        .formatted(transaction.getTimeMillis() - WorkerTable.CONTACT_TIMEOUT_MILLIS);
  }

  static int countWorkers(Transaction transaction) throws SQLException {
    return transaction
        .queryFirst(
            "SELECT count(*) FROM worker WHERE " + formatRecentCycleCondition(transaction),
            row -> row.getInt(1))
        .orElseThrow();
  }

  static Optional<CampaignStatus> findCampaign(Transaction transaction, String id)
      throws SQLException {
    return selectCampaigns(
            transaction, "progress, outcome", StatusQueries::readMerge, "WHERE id = ?", id)
        .stream()
        .findFirst();
  }

  /** A campaign of schema version 8 or earlier has no stored summary. */
  static List<CampaignStatus> selectSummaries(
      Transaction transaction, String clauses, Object... parameters) throws SQLException {
    return selectCampaigns(
        transaction,
        "summary, CASE WHEN summary IS NULL THEN progress END AS progress, CASE WHEN summary IS NULL THEN outcome END AS outcome",
        row -> {
          byte[] summary = row.getBytes("summary");
          if (summary != null) {
            return Codec.decodeValue(summary, MergeSummary.class);
          }
          MergeSummary merge = readMerge(row);
          return MergeSummary.summarizeMerge(merge.progress(), merge.outcome());
        },
        clauses,
        parameters);
  }

  /** Returns the whole progress and outcome. */
  private static MergeSummary readMerge(Row row) throws SQLException {
    CampaignProgress progress = Codec.decodeValue(row.getBytes("progress"), CampaignProgress.class);
    byte[] outcome = row.getBytes("outcome");
    return new MergeSummary(
        progress,
        outcome.length == 0 ? null : Codec.decodeValue(outcome, CampaignOutcome.class),
        CampaignStatus.countFindings(progress));
  }

  private static List<CampaignStatus> selectCampaigns(
      Transaction transaction,
      String mergeColumns,
      Transaction.RowMapper<MergeSummary> mergeMapper,
      String clauses,
      Object... parameters)
      throws SQLException {
    return transaction.queryRows(
        """
        SELECT id, checker_id, labels, priority, state, stop_cause, created_at, time_limit_millis, schedule, %3$s,
          %4$s - retained_since AS retained_millis,
          (SELECT millis FROM clock WHERE checker_id = campaign.checker_id) AS clock_millis,
          (SELECT count(DISTINCT worker_id) FROM open_task WHERE campaign_id = campaign.id AND worker_id <> '' AND %2$s) AS worker_count,
          CASE state WHEN 'RUNNING' THEN (SELECT count(*) FROM worker WHERE checker_id = campaign.checker_id AND %2$s) ELSE 0 END AS fleet_size
        FROM campaign JOIN merge_result ON campaign_id = id %1$s
        """
            .formatted(
                clauses, formatRecentCycleCondition(transaction), mergeColumns, RetentionClock.NOW),
        row -> readStatus(transaction, row, mergeMapper.mapRow(row)),
        parameters);
  }

  private static CampaignStatus readStatus(Transaction transaction, Row row, MergeSummary merge)
      throws SQLException {
    CampaignSchedule schedule = Codec.decodeValue(row.getBytes("schedule"), CampaignSchedule.class);
    CampaignState state = CampaignState.valueOf(row.getString("state"));
    long clockMillis = row.getLong("clock_millis");
    return new CampaignStatus(
        row.getString("id"),
        row.getString("checker_id"),
        Codec.decodeValue(row.getBytes("labels"), CampaignTable.StringMap.class).values(),
        row.getInt("priority"),
        state,
        row.getString("stop_cause"),
        row.getLong("created_at"),
        transaction.getTimeMillis() - row.getLong("created_at"),
        row.getLong("retained_millis"),
        row.getLong("time_limit_millis"),
        new CampaignStatus.Activity(
            schedule.getElapsedMillis(),
            schedule.hasSearchEnded(),
            schedule.servedMillis - schedule.outcomeMillis,
            schedule.isExecuting(clockMillis) ? schedule.history.computeRate() : 0,
            schedule.retriedTaskCount,
            row.getInt("worker_count"),
            row.getInt("fleet_size"),
            schedule.faultNumbersByWorker.size() >= Math.max(1, row.getInt("fleet_size"))
                ? schedule.workerFault
                : "",
            schedule.workerFaultCount,
            schedule.retriedFaultNumber),
        schedule.history.getGrowthAges(schedule.servedMillis),
        state == CampaignState.RUNNING
            ? findOldestTask(transaction, row.getString("id"), clockMillis)
            : null,
        merge.progress(),
        merge.outcome(),
        merge.findingCounts());
  }

  private static CampaignStatus.@Nullable OldestTask findOldestTask(
      Transaction transaction, String campaignId, long clockMillis) throws SQLException {
    return transaction
        .queryFirst(
            "SELECT id, worker_id, started_at, attempt_count, last_step FROM open_task WHERE campaign_id = ? AND attempt_count > 0 ORDER BY started_at, id LIMIT 1",
            row ->
                new CampaignStatus.OldestTask(
                    new TaskKey(campaignId, row.getLong(1)),
                    row.getString(2),
                    clockMillis - row.getLong(3),
                    row.getInt(4),
                    row.getString(5)),
            campaignId)
        .orElse(null);
  }
}
