package io.crashpoint.ledger;

import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.task.CampaignProgress;
import java.util.ArrayList;
import java.util.List;

/**
 * How a campaign's progress has changed lately. Times are in {@link CampaignSchedule#servedMillis}.
 */
final class ProgressHistory {
  private static final long WINDOW_MILLIS = 10_000;
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;

  record Sample(long millis, long runCount) {}

  /** Oldest first. The first is the newest that precedes the window, or the campaign's start. */
  private List<Sample> samples = new ArrayList<>(List.of(new Sample(0, 0)));

  private int findingCount;
  private long newFindingMillis;
  private long stateCount;
  private long newStateMillis;

  void addProgress(long millis, CampaignProgress progress) {
    Sample last = samples.get(samples.size() - 1);
    if (progress.runCount() > last.runCount() && millis - last.millis() >= SAMPLE_INTERVAL_MILLIS) {
      samples.add(new Sample(millis, progress.runCount()));
      while (millis - samples.get(1).millis() >= WINDOW_MILLIS) {
        samples.remove(0);
      }
    }
    if (progress.findings().size() > findingCount) {
      findingCount = progress.findings().size();
      newFindingMillis = millis;
    }
    if (progress.recoveredStateCount() > stateCount) {
      stateCount = progress.recoveredStateCount();
      newStateMillis = millis;
    }
  }

  /** Returns the most findings that a merge has reported. */
  int getFindingCount() {
    return findingCount;
  }

  /** Returns the runs a second in about the last {@link #WINDOW_MILLIS}. */
  double computeRate() {
    Sample first = samples.get(0);
    Sample last = samples.get(samples.size() - 1);
    return 1e3 * (last.runCount() - first.runCount()) / Math.max(1, last.millis() - first.millis());
  }

  CampaignStatus.GrowthAges getGrowthAges(long millis) {
    return new CampaignStatus.GrowthAges(millis - newFindingMillis, millis - newStateMillis);
  }
}
