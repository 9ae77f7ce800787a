package io.crashpoint.campaign.finding;

import io.crashpoint.report.Formats;
import io.crashpoint.simulator.RunOutcome;
import java.util.function.Consumer;

/**
 * Bounds the search of a finding's other timings by simulated work, so that its result does not
 * depend on the machine. The runs that draw a variant or attribute a violation return no outcome,
 * and count with the mean work of those that do.
 */
public final class RerunBudget {
  /** A unit of work is about a microsecond of CPU time. */
  public static final long REPLAY_WORK = 120_000_000;

  /** For a script that expects no violation, which is replayed far more often than a finding. */
  private static final long SCRIPT_WORK = 2_000_000;

  private static final int PERCENT_PER_LINE = 5;

  private final long maxWork;
  private final Consumer<String> progressListener;
  private long runCount;
  private long outcomeCount;
  private long outcomeWork;
  private long reportedPercent;

  /** {@code progressListener} receives a line for each twentieth of {@code maxWork}. */
  public RerunBudget(long maxWork, Consumer<String> progressListener) {
    this.maxWork = maxWork;
    this.progressListener = progressListener;
  }

  public static RerunBudget createUnlimited() {
    return new RerunBudget(Long.MAX_VALUE, line -> {});
  }

  static RerunBudget createForScript() {
    return new RerunBudget(SCRIPT_WORK, line -> {});
  }

  void countRun() {
    runCount++;
  }

  void addOutcome(RunOutcome outcome) {
    outcomeCount++;
    outcomeWork += outcome.statistics().getWork();
    long percent = Math.min(100, 100 * estimateWork() / maxWork);
    if (percent / PERCENT_PER_LINE > reportedPercent / PERCENT_PER_LINE) {
      reportedPercent = percent;
      progressListener.accept(
          "the file's own run passes; tried %s, with %s%% of the work budget"
              .formatted(Formats.formatCount(outcomeCount, "other timing"), percent));
    }
  }

  boolean isExhausted() {
    return estimateWork() >= maxWork;
  }

  String describeExhaustion() {
    return "the file's own run passes, but the work budget allowed only "
        + Formats.formatCount(outcomeCount, "other timing")
        + "; list the file under saved_findings, and check tries them all";
  }

  private long estimateWork() {
    return runCount * (outcomeWork / Math.max(1, outcomeCount));
  }
}
