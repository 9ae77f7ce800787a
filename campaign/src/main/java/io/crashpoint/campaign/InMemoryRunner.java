package io.crashpoint.campaign;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.execution.CampaignRunner;
import io.crashpoint.explorer.execution.LocalRunner;
import io.crashpoint.explorer.execution.ResultStore;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.scenario.config.CampaignConfig;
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

  /** Runs {@code config} until {@code listener} stops it. */
  static CampaignTotals runLocally(
      Build build, CampaignConfig config, int threadCount, LocalRunner.RoundListener listener)
      throws InterruptedException {
    Campaign campaign = build.createCampaign(config);
    return new InMemoryRunner(campaign, new RunExecutor(campaign, build.target()), threadCount)
        .runCampaign(null, listener);
  }
}
