package io.crashpoint.fleet.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.ledger.message.TaskKey;
import io.crashpoint.task.CampaignProgress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The states that the browser tests would have to wait minutes for. */
final class CampaignViewTest {
  private static CampaignView createView(long resultAgeMillis, int workerCount, int fleetSize) {
    return createView(resultAgeMillis, workerCount, fleetSize, "");
  }

  private static CampaignView createView(
      long resultAgeMillis, int workerCount, int fleetSize, String workerFault) {
    return createView(resultAgeMillis, workerCount, fleetSize, workerFault, false);
  }

  private static CampaignView createView(
      long resultAgeMillis,
      int workerCount,
      int fleetSize,
      String workerFault,
      boolean searchEnded) {
    return new CampaignView(
        new CampaignStatus(
            "night",
            "checker",
            Map.of(),
            0,
            CampaignState.RUNNING,
            "",
            0,
            800_000,
            800_000,
            900_000,
            new CampaignStatus.Activity(
                600_000,
                searchEnded,
                resultAgeMillis,
                10,
                0,
                workerCount,
                fleetSize,
                workerFault,
                0,
                0),
            new CampaignStatus.GrowthAges(0, 0),
            new CampaignStatus.OldestTask(
                new TaskKey("night", 208), "7@host", 95_000, 2, "3 s5abc"),
            new CampaignProgress(400, 1_000, 0, 0, 0, 0, List.of()),
            null,
            Map.of()));
  }

  @Test
  void estimatesTimeLeftFromRate() {
    CampaignView view = createView(500, 3, 4);
    assertThat(List.of(view.getState(), view.formatRuns(), view.formatTimeLeft()))
        .containsExactly("running", "400 of 1,000", "about 1 min 0 s");
  }

  @Test
  void stallsWithoutResultsUnlessAnotherCampaignHasTheWorkers() {
    assertThat(createView(90_000, 3, 3).describeStall())
        .startsWith("No result has arrived for 1 min 30 s");
    assertThat(createView(90_000, 0, 3).getState()).isEqualTo("queued");
  }

  @Test
  void stallsAfterFaultsUnlessWorkerExecutesTask() {
    assertThat(createView(500, 0, 1, "disk full").describeStall()).endsWith("disk full");
    assertThat(createView(500, 1, 1, "disk full").getState()).isEqualTo("running");
  }

  @Test
  void stallsWithoutWorkersAndShowsNoStaleRate() {
    CampaignView view = createView(500, 0, 0);
    assertThat(List.of(view.getState(), view.formatRate(), view.formatTimeLeft()))
        .containsExactly("stalled", "0.0", "5 min 0 s");
  }

  @Test
  void finishesWhileOtherCampaignHasTheWorkers() {
    assertThat(createView(500, 0, 3, "", true).getState()).isEqualTo("finishing");
  }

  @Test
  void namesOldestTaskWithWorkerAndAge() {
    assertThat(createView(90_000, 3, 3).describeOldestTask())
        .contains("task 208", "1 min 35 s ago", "attempt 2 is on worker 7@host", "s5abc");
  }
}
