package io.crashpoint.fleet.page;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.ledger.CampaignSnapshot;
import io.crashpoint.ledger.CampaignState;
import io.crashpoint.ledger.CampaignStatus;
import io.crashpoint.ledger.PageTable;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The states that the browser tests would have to wait minutes for. */
final class CampaignViewTest {
  private static CampaignView createView(
      long snapshotAgeMillis, long resultAgeMillis, Map<String, Integer> workerCounts) {
    return createView(10, 900_000, snapshotAgeMillis, resultAgeMillis, workerCounts);
  }

  private static CampaignView createView(
      double runsPerSecond,
      long timeLimitMillis,
      long snapshotAgeMillis,
      long resultAgeMillis,
      Map<String, Integer> workerCounts) {
    return new CampaignView(
        new CampaignStatus(
            "night",
            "fingerprint",
            "checker",
            "raft",
            1_000,
            0,
            0,
            CampaignState.RUNNING,
            600_000,
            timeLimitMillis,
            0),
        new PageTable.Entry(
            new CampaignSnapshot("build", 1, true, 400, runsPerSecond, 0, List.of()),
            snapshotAgeMillis,
            resultAgeMillis,
            null),
        workerCounts);
  }

  @Test
  void estimatesTimeLeftFromRate() {
    CampaignView view = createView(500, 500, Map.of("night", 3, "", 1));

    assertThat(List.of(view.getState(), view.formatRuns(), view.formatTimeLeft()))
        .containsExactly("running", "400 of 1,000", "about 1 min 0 s");
  }

  @Test
  void estimatesTimeLeftFromMeanRateWithoutRecentResults() {
    assertThat(createView(0, 0, 500, 15_000, Map.of("night", 3)).formatTimeLeft())
        .isEqualTo("about 15 min 0 s");
    assertThat(createView(0, 0, 500, 15_000, Map.of()).formatTimeLeft()).isEqualTo("unknown");
  }

  @Test
  void stallsWithoutResultsUnlessAnotherCampaignHasTheWorkers() {
    assertThat(createView(500, 90_000, Map.of("night", 3)).describeStall())
        .startsWith("No result has arrived for 1 min 30 s");
    assertThat(createView(500, 90_000, Map.of("", 3)).getState()).isEqualTo("stalled");
    assertThat(createView(500, 90_000, Map.of("merge-check", 3)).getState()).isEqualTo("queued");
  }

  @Test
  void stallsWithoutPlanningCoordinatorAndShowsNoStaleRate() {
    CampaignView view = createView(20_000, 20_000, Map.of("", 3));

    assertThat(view.describeStall()).startsWith("No coordinator is planning");
    assertThat(view.getRunsPerSecond()).isZero();
    assertThat(view.formatTimeLeft()).isEqualTo("5 min 0 s");
  }
}
