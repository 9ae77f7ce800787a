package io.crashpoint.explorer.execution;

import io.crashpoint.explorer.plan.CampaignTotals;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs one campaign, in this process or on a fleet. An interrupted campaign continues when it is
 * run again.
 */
public interface CampaignRunner extends Closeable {
  /**
   * Runs until the campaign is finished, {@code listener} stops it or {@code timeLimit} has passed;
   * returns the totals of its closed rounds.
   */
  CampaignTotals runCampaign(@Nullable Duration timeLimit, LocalRunner.RoundListener listener)
      throws IOException, InterruptedException;

  /** Returns the CPU time that other machines spent in the runs of the closed rounds. */
  default double getRemoteCpuSeconds() {
    return 0;
  }

  /** Returns the number of runs that were handed out more than once. */
  default long getRetriedRunCount() {
    return 0;
  }

  /**
   * Called once the reports are written: unless runs are left, the same campaign next starts at run
   * 0.
   */
  void markReported() throws IOException, InterruptedException;
}
