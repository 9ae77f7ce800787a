package io.crashpoint.ledger;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.execution.CampaignRunner;
import io.crashpoint.explorer.execution.LocalRunner;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a campaign on this process's threads, with its results in the output directory's ledger. */
public final class ResumableRunner implements CampaignRunner {
  /** Opening SQLite costs more than repeating a shorter campaign would; see journal/ledger.md. */
  private static final Duration FIRST_SAVE_DELAY = Duration.ofSeconds(5);

  private final LocalResultStore store;
  private final LocalRunner runner;
  private final int threadCount;
  private boolean runsLeft = true;

  public ResumableRunner(
      Campaign campaign, RunExecutor executor, int threadCount, Path outputDirectory) {
    store = new LocalResultStore(campaign, outputDirectory, FIRST_SAVE_DELAY);
    runner = new LocalRunner(campaign, executor, store);
    this.threadCount = threadCount;
  }

  @Override
  public CampaignTotals runCampaign(
      @Nullable Duration timeLimit, LocalRunner.RoundListener listener)
      throws InterruptedException {
    CampaignTotals totals = runner.runCampaign(threadCount, timeLimit, listener);
    runsLeft = !totals.listGaps().isEmpty() && totals.getVerdict() != Verdict.VIOLATION;
    return totals;
  }

  @Override
  public void markReported() {
    if (!runsLeft) {
      store.discardResults();
    }
  }

  @Override
  public void close() {
    store.close();
  }
}
