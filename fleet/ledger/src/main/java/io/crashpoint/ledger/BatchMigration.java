package io.crashpoint.ledger;

import com.fasterxml.jackson.databind.JsonNode;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.FindingProgress;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Converts the campaigns of schema versions 1 and 2, which stored batches of run results. A batch
 * becomes a finished task: its first run id is the id, and its encoded results are the summary.
 */
final class BatchMigration {
  private static final int BATCHES_PER_QUERY = 100;
  private static final int MAX_FINDING_COUNT = 200;

  private record Batch(
      int roundIndex, long firstRunId, long digest, byte[] results, boolean conflict) {}

  private final Transaction transaction;
  private final String id;
  private final Map<String, FindingProgress> findings = new LinkedHashMap<>();
  private long runCount;
  private long fullSizeRunCount;
  private long violatingRunCount;
  private long undecidedRunCount;

  private BatchMigration(Transaction transaction, String id) {
    this.transaction = transaction;
    this.id = id;
  }

  static void convertCampaigns(Transaction transaction) throws SQLException {
    // The retention period starts now, so that an upgrade deletes nothing.
    transaction.executeUpdate(
        """
        INSERT INTO campaign (id, submission_key, checker_id, priority, time_limit_millis, heap_bytes, state, created_at, reported_at, labels, schedule)
        SELECT id, fingerprint, checker_id, priority, time_limit_millis, 0,
          CASE state WHEN 'RUNNING' THEN 'CANCELLED' WHEN 'EXPIRED' THEN 'FINISHED' ELSE state END,
          created_at, CASE reported WHEN 1 THEN %s END, ?, ?
        FROM batch_campaign
        """
            .formatted(transaction.getTimeMillis()),
        new byte[0],
        Codec.encodeValue(new CampaignSchedule()));
    transaction.executeUpdate(
        "INSERT INTO specification SELECT id, specification FROM batch_campaign");
    for (String id :
        transaction.queryRows("SELECT id FROM batch_campaign", row -> row.getString(1))) {
      BatchMigration migration = new BatchMigration(transaction, id);
      migration.convertBatches();
      migration.convertPage();
    }
  }

  private void convertBatches() throws SQLException {
    List<Batch> batches = readBatches(-1, -1);
    while (!batches.isEmpty()) {
      List<Object[]> rows = new ArrayList<>();
      for (Batch batch : batches) {
        Codec.decodeValue(batch.results(), JsonNode.class).forEach(this::countRun);
        rows.add(
            new Object[] {
              id,
              batch.firstRunId(),
              (batch.conflict() ? TaskTable.State.CONFLICT : TaskTable.State.COMPLETED).name(),
              "",
              batch.digest(),
              false,
              new byte[0],
              batch.results(),
              new byte[0]
            });
      }
      transaction.deferRows("INSERT INTO finished_task VALUES %s", rows);
      Batch last = batches.get(batches.size() - 1);
      batches = readBatches(last.roundIndex(), last.firstRunId());
    }
  }

  private List<Batch> readBatches(int previousRoundIndex, long previousRunId) throws SQLException {
    return transaction.queryRows(
        """
        SELECT round_index, first_run_id, digest, results,
          EXISTS (SELECT 1 FROM conflict WHERE campaign_id = batch.campaign_id AND run_id >= first_run_id AND run_id < first_run_id + run_count)
        FROM finished_batch batch WHERE campaign_id = ? AND (round_index, first_run_id) > (?, ?) ORDER BY round_index, first_run_id LIMIT ?
        """,
        row ->
            new Batch(
                row.getInt(1), row.getLong(2), row.getLong(3), row.getBytes(4), row.getBoolean(5)),
        id,
        previousRoundIndex,
        previousRunId,
        BATCHES_PER_QUERY);
  }

  private void countRun(JsonNode run) {
    runCount++;
    fullSizeRunCount += run.path("fullSize").asBoolean() ? 1 : 0;
    if (run.hasNonNull("violation")) {
      violatingRunCount++;
      String findingId = run.path("findingId").asText();
      FindingProgress previous = findings.get(findingId);
      if (previous != null || findings.size() < MAX_FINDING_COUNT) {
        findings.put(
            findingId,
            new FindingProgress(
                findingId,
                "violation",
                run.path("violation").path("message").asText(),
                run.path("seed").asText(),
                previous == null ? 1 : previous.runCount() + 1,
                false,
                false));
      }
    } else if (!run.path("verdict").asText().equals("PASS")) {
      undecidedRunCount++;
    }
  }

  private void convertPage() throws SQLException {
    Map<String, String> labels = new LinkedHashMap<>();
    labels.put(
        "target",
        transaction
            .queryFirst(
                "SELECT target FROM batch_campaign WHERE id = ?", row -> row.getString(1), id)
            .orElseThrow());
    readPageColumn("snapshot")
        .map(bytes -> Codec.decodeValue(bytes, JsonNode.class))
        .ifPresent(
            snapshot -> {
              labels.put("build", snapshot.path("buildId").asText());
              labels.put("seed", snapshot.path("seed").asText());
            });
    Optional<byte[]> storedOutcome = readPageColumn("outcome");
    byte[] outcome =
        storedOutcome.isEmpty()
            ? new byte[0]
            : Codec.encodeValue(
                convertOutcome(Codec.decodeValue(storedOutcome.get(), JsonNode.class)));
    transaction.executeUpdate(
        "UPDATE campaign SET labels = ?, stop_cause = ? WHERE id = ?",
        Codec.encodeValue(new CampaignTable.StringMap(labels)),
        storedOutcome.isEmpty()
            ? "an earlier release of Crashpoint ran it, and stored its results without a report"
            : "",
        id);
    CampaignProgress progress =
        new CampaignProgress(
            runCount,
            0,
            fullSizeRunCount,
            violatingRunCount,
            undecidedRunCount,
            0,
            List.copyOf(findings.values()));
    transaction.executeUpdate(
        "INSERT INTO merge_result (campaign_id, progress, outcome) VALUES (?, ?, ?)",
        id,
        Codec.encodeValue(progress),
        outcome);
  }

  /** The confirmed findings of {@code outcome} replace the groups of violations. */
  private CampaignOutcome convertOutcome(JsonNode outcome) throws SQLException {
    if (!outcome.path("findings").isEmpty()) {
      findings.clear();
    }
    for (JsonNode finding : outcome.path("findings")) {
      String findingId = finding.path("id").asText();
      findings.put(
          findingId,
          new FindingProgress(
              findingId,
              formatLabel(finding.path("severity")),
              finding.path("message").asText(),
              finding.path("seed").asText(),
              finding.path("runCount").asLong(),
              finding.path("muted").asBoolean(),
              true));
    }
    List<String> failedChecks = new ArrayList<>();
    outcome.path("failedChecks").forEach(check -> failedChecks.add(check.asText()));
    byte[] report = readPageColumn("report").orElseThrow();
    String hash = ArtifactTable.computeHash(report);
    transaction.executeUpdate(
        "INSERT INTO artifact VALUES (?, ?, 0) ON CONFLICT DO NOTHING", hash, report);
    ArtifactTable.retainArtifact(transaction, id, hash);
    return new CampaignOutcome(
        formatLabel(outcome.path("verdict")),
        outcome.path("headline").asText(),
        failedChecks,
        new TreeMap<>(Map.of("report.html", hash)));
  }

  private Optional<byte[]> readPageColumn(String column) throws SQLException {
    return transaction.queryFirst(
        "SELECT %1$s FROM campaign_page WHERE campaign_id = ? AND %1$s IS NOT NULL"
            .formatted(column),
        row -> row.getBytes(1),
        id);
  }

  private static String formatLabel(JsonNode constant) {
    return constant.asText().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
