package io.crashpoint.report.terminal;

import io.crashpoint.report.Formats;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.FindingProgress;
import java.util.HashSet;
import java.util.Set;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/**
 * Shows a campaign's progress on standard error: a bar on a terminal, otherwise sparse lines. It
 * announces each finding once.
 */
public final class Progress implements AutoCloseable {
  private static final int BAR_WIDTH = 79;
  private static final int BAR_INTERVAL_MILLIS = 250;
  private static final long LINE_INTERVAL_NANOS = 30_000_000_000L;

  private final @Nullable ProgressBar bar;

  private final Set<String> announcedIds = new HashSet<>();
  private long lastLineNanos = System.nanoTime();

  public Progress(boolean isTerminal) {
    bar =
        isTerminal
            ? new ProgressBarBuilder()
                .setInitialMax(-1)
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(BAR_INTERVAL_MILLIS)
                .setConsumer(new ConsoleProgressBarConsumer(System.err, BAR_WIDTH))
                .continuousUpdate()
                .clearDisplayOnFinish()
                .build()
            : null;
  }

  public void showProgress(CampaignProgress progress) {
    progress.findings().forEach(this::announceFinding);
    long comparisonCount = progress.comparisonRunCount();
    String violated =
        Formats.formatNumber(progress.violatingRunCount())
            + " violated"
            + (comparisonCount == 0
                ? ""
                : ", " + Formats.formatCount(comparisonCount, "comparison run"));
    long plannedCount = progress.plannedRunCount();
    String shrinking =
        progress.findings().stream().allMatch(FindingProgress::confirmed) ? "" : ", shrinking";
    if (bar != null) {
      bar.maxHint(plannedCount == 0 ? -1 : plannedCount)
          .stepTo(progress.runCount())
          .setExtraMessage(violated + shrinking);
    } else if (System.nanoTime() - lastLineNanos >= LINE_INTERVAL_NANOS) {
      lastLineNanos = System.nanoTime();
      System.err.println(
          Formats.formatNumber(progress.runCount())
              + (plannedCount == 0 ? "" : " of " + Formats.formatNumber(plannedCount))
              + " runs, "
              + violated
              + ", "
              + Formats.formatCount(progress.recoveredStateCount(), "recovered state")
              + shrinking);
    }
  }

  private void announceFinding(FindingProgress finding) {
    if (finding.replayCommand() != null && announcedIds.add(finding.id())) {
      String text =
          "found %s [%s]: %s\n  replay      %s"
              .formatted(
                  finding.id(), finding.severity(), finding.message(), finding.replayCommand());
      String erasedBar = bar == null ? "" : "\r" + " ".repeat(BAR_WIDTH) + "\r";
      System.err.println(erasedBar + Formats.replaceControlCharacters(text));
    }
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
