package io.crashpoint.fleet.page;

import io.crashpoint.ledger.CampaignOutcome;
import io.crashpoint.ledger.CampaignSnapshot;
import io.crashpoint.ledger.CampaignState;
import io.crashpoint.ledger.CampaignStatus;
import io.crashpoint.ledger.FindingSummary;
import io.crashpoint.ledger.MemberTable;
import io.crashpoint.ledger.PageTable;
import io.crashpoint.model.Severity;
import io.crashpoint.report.Formats;
import io.crashpoint.scenario.step.ValueType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A campaign as its page describes it. Only the check command's report gives a verdict: a
 * coordinator confirms no finding, and knows no baseline or mute.
 *
 * @param workerCounts see {@link MemberTable#countWorkers}
 */
public record CampaignView(
    CampaignStatus status, PageTable.Entry entry, Map<String, Integer> workerCounts) {
  private static final long RESULT_TIMEOUT_MILLIS = 60_000;

  public boolean isRunning() {
    return status.state() == CampaignState.RUNNING;
  }

  /** Returns the state's label; in lower case with hyphens, it is also a CSS class. */
  public String getState() {
    return switch (status.state()) {
      case RUNNING -> !describeStall().isEmpty() ? "stalled" : isQueued() ? "queued" : "running";
      case EXPIRED -> "time-limit-reached";
      case ROLLED_BACK -> "rolled-back";
      case FINISHED, CANCELLED, FAILED -> ValueType.formatName(status.state());
    };
  }

  /** Returns the verdict's name, or the empty string until the campaign is reported. */
  public String getVerdict() {
    CampaignOutcome outcome = getOutcome();
    return outcome == null ? "" : ValueType.formatName(outcome.verdict());
  }

  public @Nullable CampaignOutcome getOutcome() {
    return isRunning() ? null : entry.outcome();
  }

  private boolean isQueued() {
    return getWorkerCount() == 0
        && workerCounts.keySet().stream().anyMatch(campaignId -> !campaignId.isEmpty());
  }

  /** Returns why a running campaign makes no progress, or the empty string. */
  public String describeStall() {
    long timeoutMillis = MemberTable.CONTACT_TIMEOUT_MILLIS;
    if (!isRunning()) {
      return "";
    }
    if (workerCounts.isEmpty()) {
      return "No worker has contacted a coordinator in the last "
          + formatDuration(timeoutMillis)
          + ". Check that the workers run, are not paused, and reach a coordinator.";
    }
    if (Math.min(status.ageMillis(), entry.snapshotAgeMillis()) > timeoutMillis) {
      return "No coordinator is planning this campaign. It needs one of Crashpoint build "
          + status.checkerId()
          + "; a coordinator that has just started first reads the stored results.";
    }
    long resultAgeMillis = Math.min(status.ageMillis(), entry.resultAgeMillis());
    return !isQueued() && resultAgeMillis > RESULT_TIMEOUT_MILLIS
        ? "No result has arrived for "
            + formatDuration(resultAgeMillis)
            + ", although workers are in contact. Their logs name any run that hangs or exhausts memory."
        : "";
  }

  public int getWorkerCount() {
    return workerCounts.getOrDefault(status.id(), 0);
  }

  public int getFleetSize() {
    return workerCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  public long getRunCount() {
    CampaignOutcome outcome = getOutcome();
    CampaignSnapshot snapshot = entry.snapshot();
    return outcome != null
        ? outcome.runCount()
        : Math.max(status.completedRunCount(), snapshot == null ? 0 : snapshot.runCount());
  }

  private boolean hasRunCount() {
    CampaignSnapshot snapshot = entry.snapshot();
    return snapshot != null && snapshot.runCountFixed();
  }

  /** Returns "1,200 of 5,000", or "1,200" if the campaign has no fixed run count. */
  public String formatRuns() {
    return Formats.formatNumber(getRunCount())
        + (hasRunCount() ? " of " + Formats.formatNumber(status.runCount()) : "");
  }

  public double getRunsPerSecond() {
    CampaignSnapshot snapshot = entry.snapshot();
    return snapshot == null || !describeStall().isEmpty() ? 0 : snapshot.runsPerSecond();
  }

  /** Returns the time until the run count or the time limit is reached, whichever is first. */
  public String formatTimeLeft() {
    long limitMillis =
        status.timeLimitMillis() == 0
            ? Long.MAX_VALUE
            : Math.max(0, status.timeLimitMillis() - status.ageMillis());
    // The recent rate is 0 during one long run, and from a coordinator that has just started.
    double runsPerSecond =
        getRunsPerSecond() == 0 && getState().equals("running")
            ? 1e3 * getRunCount() / Math.max(1, status.ageMillis())
            : getRunsPerSecond();
    if (hasRunCount() && runsPerSecond > 0) {
      long estimateMillis = (long) (1e3 * (status.runCount() - getRunCount()) / runsPerSecond);
      if (estimateMillis < limitMillis) {
        return "about " + formatDuration(estimateMillis);
      }
    }
    return limitMillis == Long.MAX_VALUE ? "unknown" : formatDuration(limitMillis);
  }

  /** Returns the share of the run count or of the time limit that is used, whichever is larger. */
  public long getProgressPercent() {
    long runPercent = hasRunCount() ? 100 * getRunCount() / status.runCount() : 0;
    long timePercent =
        status.timeLimitMillis() == 0 ? 0 : 100 * status.ageMillis() / status.timeLimitMillis();
    return Math.min(100, Math.max(runPercent, timePercent));
  }

  /** Returns the report's findings, or else the unconfirmed groups of violations. */
  public List<FindingSummary> listFindings() {
    CampaignOutcome outcome = getOutcome();
    CampaignSnapshot snapshot = entry.snapshot();
    return outcome != null
        ? outcome.findings()
        : snapshot == null ? List.of() : snapshot.violations();
  }

  /** Returns the number of findings that are not muted, most severe first. */
  public Map<Severity, Long> countFindings() {
    return listFindings().stream()
        .filter(finding -> !finding.muted())
        .collect(
            Collectors.groupingBy(FindingSummary::severity, TreeMap::new, Collectors.counting()));
  }

  /** Returns the two largest units of {@code millis}, such as "2 h 5 min". */
  public static String formatDuration(long millis) {
    long seconds = Math.max(0, millis) / 1_000;
    if (seconds >= 86_400) {
      return seconds / 86_400 + " d " + seconds / 3_600 % 24 + " h";
    }
    if (seconds >= 3_600) {
      return seconds / 3_600 + " h " + seconds / 60 % 60 + " min";
    }
    return (seconds >= 60 ? seconds / 60 + " min " : "") + seconds % 60 + " s";
  }
}
