package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.FindingProgress;
import io.crashpoint.task.MergeResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What pages and lists read of campaigns. */
final class CampaignStatusTest extends LedgerFixture {
  private final TestWorker worker = new TestWorker();

  @Test
  void namesOldestOpenTaskAcrossItsAttempts() {
    String id = submitCampaign(listTasks(3));
    assertThat(getStatus(id).oldestTask()).isNull();
    Lease lost = new TestWorker().leaseTask();
    advanceTime(2);
    worker.leaseTask();
    advanceTime(16, worker);
    assertThat(getStatus(id).oldestTask())
        .extracting("key", "workerId")
        .containsExactly(lost.getKey(), "");

    worker.leaseTask();
    CampaignStatus.OldestTask task = getStatus(id).oldestTask();
    assertThat(task)
        .extracting("key", "workerId", "attemptCount")
        .containsExactly(lost.getKey(), worker.id, 2);
    assertThat(task.ageMillis()).isGreaterThanOrEqualTo(18_000);
  }

  @Test
  void reportsRateOfLastSecondsAndNoneWhileWorkersAreSilent() {
    String id = submitCampaign(startSeries());
    long runCount = 0;
    for (int step = 0; step < 10; step++) {
      Lease lease = worker.leaseTask();
      advanceTime(2, worker);
      worker.completeTasks(createResult(lease, 0));
      runCount += step < 3 ? 2 : 100;
      worker.runMerge(
          new MergeResult(
              new byte[0],
              List.of(),
              SERIES_INPUT,
              false,
              new CampaignProgress(runCount, 0, 0, 0, 0, Math.min(step, 4), List.of()),
              null));
    }
    CampaignStatus status = getStatus(id);
    long elapsedMillis = status.activity().elapsedMillis();
    assertThat(status.activity().runsPerSecond())
        .isGreaterThan(1.2e3 * runCount / elapsedMillis)
        .isLessThanOrEqualTo(50);
    assertThat(status.growthAges().stateAgeMillis()).isBetween(10_000L, elapsedMillis - 10_000);

    advanceTime(6);
    assertThat(getStatus(id).activity().runsPerSecond()).isZero();
  }

  @Test
  void listsEachCampaignOnceInPages() {
    List<String> ids =
        Stream.generate(() -> submitCampaign(listTasks(0)))
            .limit(CampaignTable.PAGE_SIZE + 1)
            .toList();
    List<CampaignStatus> listed =
        new ArrayList<>(ledger.campaigns().listCampaigns(CampaignStatus.Position.START));
    assertThat(listed).hasSize(CampaignTable.PAGE_SIZE);
    listed.addAll(ledger.campaigns().listCampaigns(listed.get(listed.size() - 1).getPosition()));
    assertThat(listed).extracting(CampaignStatus::id).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void listsRunningCampaignsFirstAndFiltersById() {
    String running = submitCampaign(listTasks(0));
    String cancelled = submitCampaign(listTasks(0));
    ledger.campaigns().cancelCampaign(cancelled);
    assertThat(ledger.campaigns().listIdsByActivity("")).containsExactly(running, cancelled);
    assertThat(ledger.campaigns().listIdsByActivity(cancelled)).containsExactly(cancelled);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void listsCountsWithoutFindingsOrFiles(boolean hasStoredSummary) {
    List<FindingProgress> findings =
        Collections.nCopies(500, new FindingProgress("id", "data-loss", "", "", 1, false, true));
    String id =
        submitCampaign(
            new MergeResult(
                new byte[0],
                List.of(),
                null,
                true,
                new CampaignProgress(7, 9, 0, 0, 0, 0, findings),
                new CampaignOutcome("violation", "", List.of(), new TreeMap<>(Map.of("a", "b")))));
    if (!hasStoredSummary) {
      ledger
          .database()
          .runTransaction(
              transaction -> transaction.executeUpdate("UPDATE campaign SET summary = NULL"));
    }

    CampaignStatus listed = ledger.campaigns().listCampaigns(CampaignStatus.Position.START).get(0);
    assertThat(listed.progress()).isEqualTo(new CampaignProgress(7, 9, 0, 0, 0, 0, List.of()));
    assertThat(listed.outcome())
        .isEqualTo(new CampaignOutcome("violation", "", List.of(), new TreeMap<>()));
    assertThat(listed.findingCounts()).isEqualTo(Map.of("data-loss", 500L));
    assertThat(getStatus(id).progress().findings()).isEqualTo(findings);
  }

  /**
   * {@code fleet prune} compares this time. The clock is behind at the submission, or ahead later.
   */
  @Test
  void retainedTimeIgnoresStepsOfWallClock() {
    advanceTime(2);
    shiftClock(-8 * 86_400L);
    String id = submitCampaign(listTasks(0));
    advanceTime(2);
    shiftClock(16 * 86_400L);
    advanceTime(20);

    assertThat(getStatus(id).retainedMillis()).isBetween(18_000L, 25_000L);
    assertThat(ledger.campaigns().findSummary(id).orElseThrow().retainedMillis())
        .isEqualTo(getStatus(id).retainedMillis());
  }
}
