package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.ledger.replica.TestReplicas;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.FindingProgress;
import io.crashpoint.task.TaskResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens ledgers that earlier releases wrote for mutants. */
final class ReleaseLedgerTest {
  @TempDir private Path directory;

  private String copyLedger(int version) throws IOException {
    try (InputStream input =
        new GZIPInputStream(
            ReleaseLedgerTest.class.getResourceAsStream("/ledger-version-" + version + ".db.gz"))) {
      Files.copy(input, directory.resolve("ledger.db"));
    }
    if (version <= 2) {
      // These releases always leave a write-ahead log. The resource has its commits applied.
      Files.createFile(directory.resolve("ledger.db-wal"));
    }
    return Ledger.createSqliteUrl(directory);
  }

  private static <T> List<T> queryRows(String url, String sql, Transaction.RowMapper<T> mapper) {
    try (Database database = Database.openUrl(url)) {
      return database.runTransaction(transaction -> transaction.queryRows(sql, mapper));
    }
  }

  private static List<CampaignStatus> listWholeCampaigns(Ledger ledger) {
    return ledger.campaigns().listCampaigns(CampaignStatus.Position.START).stream()
        .map(summary -> ledger.campaigns().findCampaign(summary.id()).orElseThrow())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 7, 8})
  void startsRetentionOfCampaignThatMigrationCancels(int version) throws IOException {
    try (Ledger ledger = Ledger.openUrl(copyLedger(version))) {
      ledger.campaigns().pruneCampaigns(Duration.ofMinutes(10));
      assertThat(listWholeCampaigns(ledger))
          .extracting(CampaignStatus::state)
          .containsExactly(CampaignState.FINISHED, CampaignState.CANCELLED);
      ledger.campaigns().pruneCampaigns(Duration.ZERO);
      assertThat(listWholeCampaigns(ledger)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5, 7, 8})
  void importsIntoReplicaWhatMigrationKeeps(int version) throws Exception {
    String url = copyLedger(version);
    byte[] source = Files.readAllBytes(directory.resolve("ledger.db"));
    try (TestReplicas replicas = new TestReplicas(directory.resolve("replicas"), 1)) {
      replicas.getBackups().importDatabase(url);
      assertThat(directory.resolve("ledger.db")).hasBinaryContent(source);
      try (Ledger migrated = Ledger.openUrl(url)) {
        assertThat(dumpRowsWithoutTimes(replicas.startMembers()))
            .anyMatch(row -> row.startsWith("finished_task"))
            .isEqualTo(dumpRowsWithoutTimes(migrated.database()));
      }
    }
  }

  /** A migration of version 1 or 2 starts the retention period. */
  private static List<String> dumpRowsWithoutTimes(Database database) {
    database.runTransaction(
        transaction -> {
          transaction.executeUpdate("UPDATE retention_clock SET millis = sign(millis)");
          return transaction.executeUpdate(
              "UPDATE campaign SET reported_at = sign(reported_at), retained_since = sign(retained_since)");
        });
    return TestReplicas.dumpRows(database);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsEveryResultWithItsDigest(int version) throws IOException {
    String url = copyLedger(version);
    List<Map.Entry<TaskKey, TaskResult>> batches =
        queryRows(
            url,
            "SELECT campaign_id, first_run_id, results, digest FROM finished_batch",
            row ->
                Map.entry(
                    new TaskKey(row.getString(1), row.getLong(2)),
                    new TaskResult(row.getBytes(3), new byte[0], row.getLong(4), false)));
    try (Ledger ledger = Ledger.openUrl(url)) {
      assertThat(batches)
          .isNotEmpty()
          .allSatisfy(
              batch ->
                  assertThat(ledger.tasks().findTask(batch.getKey()).orElseThrow().result())
                      .usingRecursiveComparison()
                      .isEqualTo(batch.getValue()));
    }
  }

  @Test
  void deletesNothingIfEarlierReleaseStoredFutureTime() throws IOException {
    String url = copyLedger(8);
    queryRows(url, "UPDATE artifact SET uploaded_at = 2 * uploaded_at RETURNING hash", row -> true);
    try (Ledger ledger = Ledger.openUrl(url)) {
      ledger.campaigns().pruneCampaigns(Duration.ofDays(7));
      assertThat(listWholeCampaigns(ledger)).hasSize(2);
    }
  }

  /** The ledger of release 0.1.0 holds a search and a sweep of 12 runs each. */
  @Test
  void listsViolationsOfCampaignsWithoutReport() throws IOException {
    try (Ledger ledger = Ledger.openUrl(copyLedger(1))) {
      List<CampaignProgress> campaigns =
          listWholeCampaigns(ledger).stream().map(CampaignStatus::progress).toList();
      assertThat(campaigns).extracting(CampaignProgress::runCount).containsExactly(12L, 12L);
      assertThat(campaigns.stream().mapToLong(CampaignProgress::violatingRunCount).sum())
          .isEqualTo(2);
      List<FindingProgress> findings =
          campaigns.stream().flatMap(progress -> progress.findings().stream()).toList();
      assertThat(findings.stream().mapToLong(FindingProgress::runCount).sum()).isEqualTo(2);
      assertThat(findings)
          .allSatisfy(
              finding ->
                  assertThat(List.of(finding.id(), finding.message(), finding.seed()))
                      .doesNotContain(""));
    }
  }

  /** The ledger of release 0.2.0 holds a reported campaign, and one that no worker has started. */
  @Test
  void keepsVerdictFindingsAndReport() throws IOException {
    String url = copyLedger(2);
    byte[] report =
        queryRows(
                url,
                "SELECT report FROM campaign_page WHERE report IS NOT NULL",
                row -> row.getBytes(1))
            .get(0);
    try (Ledger ledger = Ledger.openUrl(url)) {
      ledger.campaigns().pruneCampaigns(Duration.ofMinutes(10));
      List<CampaignStatus> campaigns = listWholeCampaigns(ledger);
      assertThat(campaigns)
          .extracting(CampaignStatus::state)
          .containsExactly(CampaignState.FINISHED, CampaignState.CANCELLED);
      CampaignOutcome outcome = campaigns.get(0).outcome();
      assertThat(outcome.verdict()).isEqualTo("violation");
      assertThat(ledger.artifacts().findArtifact(outcome.files().get("report.html")))
          .hasValue(report);
      assertThat(campaigns.get(0).progress().findings())
          .isNotEmpty()
          .allMatch(FindingProgress::confirmed);
      assertThat(campaigns.get(0).labels()).containsOnlyKeys("target", "build", "seed");
    }
  }

  /** The ledger of schema version 5 holds one reported campaign. */
  @Test
  void addsLateResultsToSchemaVersion5() throws IOException {
    String url = copyLedger(5);
    try (Ledger ledger = Ledger.openUrl(url)) {
      assertThat(listWholeCampaigns(ledger))
          .singleElement()
          .satisfies(campaign -> assertThat(campaign.outcome().verdict()).isEqualTo("pass"));
    }
    assertThat(queryRows(url, "SELECT summary FROM waiting_outcome", row -> row.getBytes(1)))
        .isEmpty();
  }

  /** Release 0.3.0 also started the retention period of a campaign without an outcome. */
  @ParameterizedTest
  @ValueSource(strings = {"FAILED", "ROLLED_BACK"})
  void keepsReportedCampaignWithoutOutcome(String state) throws IOException {
    String url = copyLedger(4);
    List<String> expectedIds =
        queryRows(
            url,
            "UPDATE campaign SET state = '%s', reported_at = 1 WHERE state = 'RUNNING' RETURNING id"
                .formatted(state),
            row -> row.getString(1));
    try (Ledger ledger = Ledger.openUrl(url)) {
      ledger.campaigns().pruneCampaigns(Duration.ZERO);
      assertThat(ledger.campaigns().findCampaign(expectedIds.get(0))).isPresent();
    }
    assertThat(
            queryRows(
                url, "SELECT id FROM campaign WHERE submission_key = id", row -> row.getString(1)))
        .isEqualTo(expectedIds);
  }

  /** The ledger of release 0.3.0 holds a reported campaign, and one with a leased task. */
  @Test
  void keepsTasksAndCancelsRunningCampaign() throws IOException {
    String url = copyLedger(4);
    List<Map.Entry<TaskKey, Long>> digests =
        queryRows(
            url,
            "SELECT campaign_id, id, digest FROM finished_task",
            row -> Map.entry(new TaskKey(row.getString(1), row.getLong(2)), row.getLong(3)));
    try (Ledger ledger = Ledger.openUrl(url)) {
      assertThat(digests)
          .isNotEmpty()
          .allMatch(
              digest ->
                  ledger.tasks().findTask(digest.getKey()).orElseThrow().result().digest()
                      == digest.getValue());
      List<CampaignStatus> campaigns = listWholeCampaigns(ledger);
      assertThat(campaigns)
          .extracting(CampaignStatus::state)
          .containsExactly(CampaignState.FINISHED, CampaignState.CANCELLED);
      assertThat(
              ledger
                  .artifacts()
                  .findArtifact(campaigns.get(0).outcome().files().get("report.html")))
          .isPresent();
      assertThat(campaigns.get(1).activity().elapsedMillis()).isPositive();
    }
  }

  /** The ledger of release 0.4.0 holds a reported campaign, and one with open tasks. */
  @Test
  void keepsSummariesAndOutcomeOfSchemaVersion7() throws IOException {
    String url = copyLedger(7);
    List<Map.Entry<TaskKey, byte[]>> summaries =
        queryRows(
            url,
            "SELECT campaign_id, id, summary FROM finished_task",
            row -> Map.entry(new TaskKey(row.getString(1), row.getLong(2)), row.getBytes(3)));
    try (Ledger ledger = Ledger.openUrl(url)) {
      assertThat(summaries)
          .isNotEmpty()
          .allSatisfy(
              summary ->
                  assertThat(
                          ledger
                              .tasks()
                              .findTask(summary.getKey())
                              .orElseThrow()
                              .result()
                              .summary())
                      .isNotEmpty()
                      .isEqualTo(summary.getValue()));
      List<CampaignStatus> campaigns = listWholeCampaigns(ledger);
      assertThat(campaigns)
          .extracting(CampaignStatus::state)
          .containsExactly(CampaignState.FINISHED, CampaignState.CANCELLED);
      assertThat(campaigns.get(0).outcome().files()).containsKey("report.html");
      assertThat(campaigns.get(0).outcome().comparisons()).isEmpty();
      assertThat(campaigns.get(0).progress().runCount()).isEqualTo(16);
    }
  }
}
