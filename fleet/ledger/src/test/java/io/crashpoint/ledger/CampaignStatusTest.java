package io.crashpoint.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.MergeResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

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
}
