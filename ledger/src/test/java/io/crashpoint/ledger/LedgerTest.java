package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.ledger.database.NotDurableException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs on SQLite, or on the database whose URL is in the environment variable LEDGER_TEST_URL. */
final class LedgerTest {
  private static final int BATCH_COUNT = 40;
  private static final long LEASE_MILLIS = 600_000;

  private final String id = UUID.randomUUID().toString();
  private String url;
  private Ledger ledger;

  @BeforeEach
  void openLedger(@TempDir Path directory) {
    url = System.getenv().getOrDefault("LEDGER_TEST_URL", Ledger.createSqliteUrl(directory));
    ledger = Ledger.openUrl(url);
    submitCampaign(id, id, 0, 100);
    ledger.queue().publishRounds(id, 0, 2, planBatches());
  }

  @AfterEach
  void closeLedger() {
    ledger.close();
  }

  @Test
  void closesRoundOnlyWithAllItsResults() {
    completeBatches(createCompletion(1, 0));
    assertThat(ledger.results().readClosedRounds(id, 0, 9)).isEmpty();
    completeBatches(createCompletion(0, 0));
    assertThat(ledger.results().readClosedRounds(id, 0, 9))
        .singleElement()
        .extracting(ResultTable.StoredRound::unpackResults)
        .usingRecursiveComparison()
        .isEqualTo(List.of(Results.createResult(0, 0), Results.createResult(1, 0)));
  }

  @Test
  void storesFirstCompletionAndReportsOneThatDiffers() {
    assertThat(
            completeBatches(
                createCompletion(0, 0),
                createCompletion(0, 0),
                createCompletion(0, 1),
                createCompletion(BATCH_COUNT, 0)))
        .containsExactly(
            CompletionOutcome.STORED,
            CompletionOutcome.DUPLICATE,
            CompletionOutcome.CONFLICT,
            CompletionOutcome.IGNORED);
    assertThat(ledger.results().listConflicts(id))
        .containsExactly(new ResultTable.Conflict(0, "seed0"));
    assertThat(ledger.results().loadRound(id, 0).unpackResults())
        .extracting(RunResult::traceDigest)
        .containsExactly(0L);
  }

  @Test
  void acknowledgesNoNewResultAfterTheTimeLimit() {
    completeBatches(createCompletion(0, 0));
    ledger.campaigns().stopCampaign(id, CampaignState.EXPIRED);

    assertThat(completeBatches(createCompletion(0, 0), createCompletion(1, 1)))
        .containsExactly(CompletionOutcome.DUPLICATE, CompletionOutcome.IGNORED);
    assertThat(ledger.results().loadRound(id, 0).unpackResults()).hasSize(1);
  }

  @Test
  void retriesErrorTwiceAndPrefersRealResult() {
    Completion first =
        Completion.packResults(createBatch(0), List.of(RunResult.createError(0, "seed", "exit")));
    Completion second =
        Completion.packResults(createBatch(1), List.of(RunResult.createError(1, "seed", "exit")));
    assertThat(completeBatches(first, first, first, second))
        .containsExactly(
            CompletionOutcome.RETRIED,
            CompletionOutcome.RETRIED,
            CompletionOutcome.STORED,
            CompletionOutcome.RETRIED);
    assertThat(completeBatches(createCompletion(0, 0), createCompletion(1, 0)))
        .containsExactly(CompletionOutcome.IGNORED, CompletionOutcome.STORED);
    assertThat(ledger.results().listConflicts(id)).isEmpty();
  }

  @Test
  void completesInOppositeOrdersWithoutDeadlockOrDoubleCount() throws Exception {
    List<Callable<List<CompletionOutcome>>> writers = new ArrayList<>();
    for (int seed = 0; seed < 32; seed++) {
      List<Completion> completions =
          new ArrayList<>(
              IntStream.range(0, BATCH_COUNT)
                  .mapToObj(runId -> createCompletion(runId, 0))
                  .toList());
      Collections.shuffle(completions, new Random(seed));
      writers.add(() -> ledger.results().completeBatches(completions));
    }
    ExecutorService pool = Executors.newFixedThreadPool(6);
    List<CompletionOutcome> outcomes = new ArrayList<>();
    for (Future<List<CompletionOutcome>> future : pool.invokeAll(writers)) {
      outcomes.addAll(future.get());
    }
    pool.shutdown();
    assertThat(outcomes)
        .allMatch(CompletionOutcome::isAcknowledged)
        .filteredOn(CompletionOutcome.STORED::equals)
        .hasSize(BATCH_COUNT);
  }

  @Test
  void leasesEachBatchOnceAndOnlyInKnownRounds() {
    ledger.queue().publishRounds(id, 0, 2, planBatches());
    assertThat(ledger.queue().leaseBatches(id, 0, 1, 9, 9))
        .containsExactly(createBatch(0), createBatch(1));
    assertThat(ledger.queue().leaseBatches(id, 0, 2, 99, 99)).hasSize(BATCH_COUNT - 2);
    assertThat(ledger.queue().leaseBatches(id, 0, 2, 99, 99)).isEmpty();
  }

  @Test
  void leasesExpiredBatchToIdleWorkerFirst() {
    ledger.queue().leaseBatches(id, 0, 1, 2, 2);
    shiftLeases(-2 * LEASE_MILLIS);
    assertThat(ledger.queue().leaseBatches(id, 0, 1, 1, 0)).isEmpty();
    assertThat(ledger.queue().leaseBatches(id, 0, 1, 1, 1)).containsExactly(createBatch(0));
    shiftLeases(-3 * LEASE_MILLIS);
    assertThat(ledger.queue().leaseBatches(id, 0, 1, 2, 0)).containsExactly(createBatch(1));
    assertThat(ledger.campaigns().findCampaign(id).orElseThrow().retriedRunCount()).isEqualTo(2);
  }

  @Test
  void leasesAgainAfterClockIsSetBack() {
    ledger.queue().leaseBatches(id, 0, 1, 2, 2);
    shiftLeases(3_600_000);
    assertThat(ledger.queue().leaseBatches(id, 0, 1, 2, 0)).hasSize(2);
  }

  @Test
  void attachesUntilCampaignIsReported() {
    ledger.campaigns().stopCampaign(id, CampaignState.FINISHED);
    assertThat(submitCampaign(id + "b", id, 0, 100)).isEqualTo(id);
    ledger.campaigns().markReported(id);
    assertThat(submitCampaign(id + "b", id, 0, 100)).isEqualTo(id + "b");
  }

  @Test
  void ordersCampaignsByPriorityThenSize() {
    submitCampaign(id + "small", id + "small", 0, 10);
    submitCampaign(id + "urgent", id + "urgent", 1, 1_000);
    assertThat(ledger.campaigns().listRunningCampaigns(id))
        .extracting(CampaignStatus::id)
        .containsExactly(id + "urgent", id + "small", id);
  }

  @Test
  void deletesCampaignWithoutClosingItsRounds() {
    completeBatches(createCompletion(0, 0));
    ledger.campaigns().deleteCampaign(id);
    assertThat(ledger.campaigns().findCampaign(id)).isEmpty();
    assertThat(ledger.results().readClosedRounds(id, 0, 9)).isEmpty();
    assertThat(completeBatches(createCompletion(0, 0), createCompletion(1, 0)))
        .containsOnly(CompletionOutcome.IGNORED);
  }

  @Test
  void stopsCampaignWhoseReaderHasRoundThatIsOpenAgain() {
    completeBatches(createCompletion(0, 0), createCompletion(1, 0));
    assertThat(ledger.results().readClosedRounds(id, 1, 9)).isEmpty();
    assertThat(ledger.campaigns().findCampaign(id).orElseThrow().state())
        .isEqualTo(CampaignState.RUNNING);
    assertThat(ledger.results().readClosedRounds(id, 2, 9)).isEmpty();
    assertThat(ledger.campaigns().findCampaign(id).orElseThrow().state())
        .isEqualTo(CampaignState.ROLLED_BACK);
    assertThat(submitCampaign(id + "b", id, 0, 100)).isEqualTo(id + "b");
  }

  @Test
  void refusesDatabaseWhoseCommitsAreNotDurable() {
    String unsafeUrl =
        url.startsWith("jdbc:sqlite:")
            ? "jdbc:sqlite::memory:"
            : url + "&options=-csynchronous_commit%3Doff";
    assertThatThrownBy(() -> Ledger.openUrl(unsafeUrl))
        .isInstanceOf(NotDurableException.class)
        .hasMessageContaining("not durable")
        .hasMessageNotContaining("password");
  }

  @Test
  void refusesNewerSchema() {
    ledger
        .database()
        .runTransaction(
            transaction -> transaction.executeUpdate("INSERT INTO migration VALUES (999)"));
    try {
      assertThatThrownBy(() -> Ledger.openUrl(url)).hasMessageContaining("schema version 999");
    } finally {
      ledger
          .database()
          .runTransaction(
              transaction ->
                  transaction.executeUpdate("DELETE FROM migration WHERE version = 999"));
    }
  }

  private String submitCampaign(
      String campaignId, String fingerprint, int priority, long runCount) {
    return ledger
        .campaigns()
        .submitCampaign(
            new NewCampaign(
                campaignId,
                fingerprint,
                id,
                "raft",
                runCount,
                priority,
                0,
                new byte[0],
                List.of()));
  }

  private List<BatchQueue.PlannedBatch> planBatches() {
    return IntStream.range(0, BATCH_COUNT)
        .mapToObj(runId -> new BatchQueue.PlannedBatch(createBatch(runId), LEASE_MILLIS))
        .toList();
  }

  /** Round 0 has runs 0 and 1; round 1 has the others. */
  private Batch createBatch(int runId) {
    return new Batch(id, runId < 2 ? 0 : 1, runId, 1);
  }

  private Completion createCompletion(int runId, long traceDigest) {
    return Completion.packResults(
        createBatch(runId), List.of(Results.createResult(runId, traceDigest)));
  }

  private List<CompletionOutcome> completeBatches(Completion... completions) {
    return ledger.results().completeBatches(List.of(completions));
  }

  private void shiftLeases(long millis) {
    ledger
        .database()
        .runTransaction(
            transaction ->
                transaction.executeUpdate(
                    "UPDATE pending_batch SET leased_at = leased_at + ? WHERE campaign_id = ? AND lease_count > 0",
                    millis,
                    id));
  }
}
