package io.crashpoint.fleet.coordinator;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.ledger.CampaignSnapshot;
import io.crashpoint.ledger.FindingSummary;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.Option;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** Saves what a campaign's page shows. */
final class SnapshotWriter {
  private static final long RATE_WINDOW_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_GROUP_COUNT = 200;

  private record Sample(long nanos, long runCount) {}

  private record Progress(
      int closedRoundCount,
      int plannedRoundCount,
      long closedRunCount,
      long undecidedCount,
      List<FindingSummary> findings) {}

  private final String campaignId;
  private final Campaign campaign;
  private final Ledger ledger;
  private final Queue<Sample> samples = new ArrayDeque<>();
  private volatile Progress progress = new Progress(0, 0, 0, 0, List.of());

  SnapshotWriter(String campaignId, Campaign campaign, Ledger ledger) {
    this.campaignId = campaignId;
    this.campaign = campaign;
    this.ledger = ledger;
  }

  /** Forgets the rate, which is that of reading while a plan is rebuilt from the ledger. */
  synchronized void resetRate() {
    samples.clear();
  }

  /** Copies what the page shows of {@code totals}, which only the planner's thread may read. */
  void captureTotals(CampaignTotals totals, int closedRoundCount, int plannedRoundCount) {
    progress =
        new Progress(
            closedRoundCount,
            plannedRoundCount,
            totals.getCompletedCount(),
            totals.getRunCount(Verdict.ERROR) + totals.getRunCount(Verdict.INCONCLUSIVE),
            totals.getFindingGroups().stream()
                .map(
                    group ->
                        new FindingSummary(
                            group.id(),
                            group.violation().rule().getSeverity(),
                            group.violation().message(),
                            group.example().seed(),
                            group.runCount(),
                            false))
                .sorted(Comparator.comparing(FindingSummary::severity))
                .limit(MAX_GROUP_COUNT)
                .toList());
  }

  /** Saves the totals that were captured last. */
  synchronized void saveSnapshot() {
    Progress current = progress;
    long runCount =
        current.closedRunCount()
            + ledger
                .results()
                .countResults(campaignId, current.closedRoundCount(), current.plannedRoundCount());
    Sample newest = new Sample(System.nanoTime(), runCount);
    while (samples.size() > 1 && newest.nanos() - samples.element().nanos() > RATE_WINDOW_NANOS) {
      samples.remove();
    }
    samples.add(newest);
    Sample oldest = samples.element();
    ledger
        .pages()
        .saveSnapshot(
            campaignId,
            current.closedRoundCount(),
            new CampaignSnapshot(
                campaign.buildId(),
                campaign.config().getLong(Option.SEED),
                !campaign.config().isOpenEnded() && !campaign.config().isSweep(),
                runCount,
                1e9
                    * Math.max(0, runCount - oldest.runCount())
                    / Math.max(1, newest.nanos() - oldest.nanos()),
                current.undecidedCount(),
                current.findings()));
  }
}
