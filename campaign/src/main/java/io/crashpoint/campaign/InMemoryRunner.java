package io.crashpoint.campaign;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.execution.CampaignRunner;
import io.crashpoint.explorer.execution.LocalRunner;
import io.crashpoint.explorer.execution.ResultStore;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.plan.CampaignTotals;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a campaign in this process without a ledger, so an interrupted one restarts at run 0. */
record InMemoryRunner(Campaign campaign, RunExecutor executor, int threadCount)
    implements CampaignRunner {
  @Override
  public CampaignTotals runCampaign(
      @Nullable Duration timeLimit, LocalRunner.RoundListener listener)
      throws InterruptedException {
    return new LocalRunner(campaign, executor, ResultStore.NONE)
        .runCampaign(threadCount, timeLimit, listener);
  }

  @Override
  public void markReported() {}

  @Override
  public void close() {}
}
