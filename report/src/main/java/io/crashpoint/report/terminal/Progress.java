package io.crashpoint.report.terminal;

import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.Formats;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Option;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** Shows a campaign's progress on standard error: a bar on a terminal, otherwise sparse lines. */
public final class Progress implements AutoCloseable {
  private static final int BAR_WIDTH = 79;
  private static final int BAR_INTERVAL_MILLIS = 250;
  private static final long LINE_INTERVAL_NANOS = 30_000_000_000L;

  private final CampaignConfig config;
  private final @Nullable ProgressBar bar;
  private long lastLineNanos = System.nanoTime();

  public Progress(CampaignConfig config, boolean isTerminal) {
    this.config = config;
    bar =
        isTerminal
            ? new ProgressBarBuilder()
                .setInitialMax(isTotalKnown() ? config.getLong(Option.RUNS) : -1)
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(BAR_INTERVAL_MILLIS)
                .setConsumer(new ConsoleProgressBarConsumer(System.err, BAR_WIDTH))
                .continuousUpdate()
                .clearDisplayOnFinish()
                .build()
            : null;
  }

  public void showTotals(CampaignTotals totals) {
    String violated = Formats.formatNumber(totals.getRunCount(Verdict.VIOLATION)) + " violated";
    if (bar != null) {
      bar.stepTo(totals.getCompletedCount()).setExtraMessage(violated);
    } else if (System.nanoTime() - lastLineNanos >= LINE_INTERVAL_NANOS) {
      lastLineNanos = System.nanoTime();
      System.err.println(
          Formats.formatNumber(totals.getCompletedCount())
              + (isTotalKnown() ? " of " + Formats.formatNumber(config.getLong(Option.RUNS)) : "")
              + " runs, "
              + violated
              + ", "
              + Formats.formatCount(totals.getRecoveredStateCount(), "recovered state"));
    }
  }

  /** Announces the shrinking, which can take longer than the search. */
  public void showSearchEnd(CampaignTotals totals) {
    if (!totals.getFindingGroups().isEmpty()) {
      close();
      System.err.println(
          "shrinking and confirming the findings of "
              + Formats.formatCount(totals.getCompletedCount(), "run"));
    }
  }

  private boolean isTotalKnown() {
    return !config.isSweep() && !config.isOpenEnded();
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
