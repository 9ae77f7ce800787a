package io.crashpoint.fleet.page;

import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;

/** A campaign as its page describes it. */
public record CampaignView(CampaignStatus status) {
  /** A page lists so many findings, and as many files. The report lists all. */
  public static final int MAX_LISTED_COUNT = 100;

  private static final long RESULT_TIMEOUT_MILLIS = 60_000;
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm 'UTC'", Locale.ROOT).withZone(ZoneOffset.UTC);

  public boolean isRunning() {
    return status.state() == CampaignState.RUNNING;
  }

  /** Returns the state's label; in lower case with hyphens, it is also a CSS class. */
  public String getState() {
    if (!isRunning()) {
      return status.state().getLabel();
    }
    if (!describeStall().isEmpty()) {
      return "stalled";
    }
    if (status.activity().searchEnded()) {
      return "finishing";
    }
    return status.activity().workerCount() == 0 ? "queued" : "running";
  }

  /** Returns the verdict's label, or the empty string if the campaign has no outcome. */
  public String getVerdict() {
    CampaignOutcome outcome = status.outcome();
    return outcome == null ? "" : outcome.verdict();
  }

  /** Returns the CSS class that gives the campaign its colour. */
  public String getStyleClass() {
    return getVerdict().isEmpty() ? "state-" + getState() : "result-" + getVerdict();
  }

  /** Returns the address of the output file {@code path}. */
  public String locateFile(String path) {
    return "/campaigns/"
        + status.id()
        + "/"
        + URLEncoder.encode(path, StandardCharsets.UTF_8).replace("%2F", "/").replace("+", "%20");
  }

  /** Returns why a running campaign makes no progress, or the empty string. */
  public String describeStall() {
    CampaignStatus.Activity activity = status.activity();
    if (isRunning() && activity.fleetSize() == 0) {
      return "No worker of Crashpoint build "
          + status.checkerId()
          + " is in contact. Check that the workers run, are not paused, and reach a coordinator whose /health succeeds.";
    }
    if (isRunning() && activity.workerCount() == 0 && !activity.workerFault().isEmpty()) {
      return "Every worker in contact has had a fault. The last was: " + activity.workerFault();
    }
    return activity.workerCount() > 0 && activity.resultAgeMillis() > RESULT_TIMEOUT_MILLIS
        ? "No result has arrived for "
            + formatDuration(activity.resultAgeMillis())
            + ", although workers are in contact. Their logs name any run that hangs or exhausts memory."
        : "";
  }

  /** Returns a sentence on the open task that started first, or the empty string. */
  public String describeOldestTask() {
    CampaignStatus.OldestTask task = status.oldestTask();
    if (task == null) {
      return "";
    }
    return "The oldest open task is %s. It started %s ago, and %s.%s"
        .formatted(
            task.key().formatName(),
            formatDuration(task.ageMillis()),
            task.workerId().isEmpty()
                ? "waits for a worker after " + formatCount(task.attemptCount(), "attempt")
                : "attempt " + task.attemptCount() + " is on worker " + task.workerId(),
            task.lastStep().isEmpty()
                ? ""
                : " Its last slow or failed run was " + task.lastStep() + ".");
  }

  /** Returns the time of the submission, such as "2027-01-09 02:00 UTC". */
  public String formatDate() {
    return DATE_FORMAT.format(Instant.ofEpochMilli(status.createdAtMillis()));
  }

  /**
   * Returns the address of the finding's own page, or else of its part of an earlier release's
   * report.
   */
  public String locateFinding(String findingId) {
    CampaignOutcome outcome = status.outcome();
    String path = "findings/" + findingId + ".html";
    return outcome != null && outcome.files().containsKey(path)
        ? locateFile(path)
        : locateFile("report.html") + "#" + findingId;
  }

  /**
   * Returns the comparison with the baseline by finding id; empty without one, or before the
   * verdict.
   */
  public Map<String, CampaignOutcome.Comparison> getComparisons() {
    CampaignOutcome outcome = status.outcome();
    return outcome == null ? Map.of() : outcome.comparisons();
  }

  /** Returns "1,200 of 5,000", or "1,200" if the campaign has no fixed run count. */
  public String formatRuns() {
    CampaignProgress progress = status.progress();
    return formatNumber(progress.runCount())
        + (progress.plannedRunCount() > 0 ? " of " + formatNumber(progress.plannedRunCount()) : "");
  }

  private double getRunsPerSecond() {
    return getState().equals("running") ? status.activity().runsPerSecond() : 0;
  }

  public String formatRate() {
    return String.format(Locale.ROOT, "%,.1f", getRunsPerSecond());
  }

  /** Returns the time until the run count or the time limit is reached, whichever is first. */
  public String formatTimeLeft() {
    CampaignProgress progress = status.progress();
    long limitMillis =
        status.timeLimitMillis() == 0
            ? Long.MAX_VALUE
            : status.timeLimitMillis() - status.activity().elapsedMillis();
    if (progress.plannedRunCount() > 0 && getRunsPerSecond() > 0) {
      long estimateMillis =
          (long) (1e3 * (progress.plannedRunCount() - progress.runCount()) / getRunsPerSecond());
      if (estimateMillis < limitMillis) {
        return "about " + formatDuration(estimateMillis);
      }
    }
    return limitMillis == Long.MAX_VALUE ? "unknown" : formatDuration(limitMillis);
  }

  /** Returns the share of the run count or of the time limit that is used, whichever is larger. */
  public long getProgressPercent() {
    CampaignProgress progress = status.progress();
    long runPercent =
        progress.plannedRunCount() == 0
            ? 0
            : 100 * progress.runCount() / progress.plannedRunCount();
    long timePercent =
        status.timeLimitMillis() == 0
            ? 0
            : 100 * status.activity().elapsedMillis() / status.timeLimitMillis();
    return Math.min(100, Math.max(runPercent, timePercent));
  }

  /** Returns the number of findings that are not muted, by severity, most severe first. */
  public Map<String, Long> countFindings() {
    return status.findingCounts();
  }

  public static String replaceControlCharacters(String text) {
    return text.replaceAll("[\\p{Cc}&&[^\\n\\t]]", "?");
  }

  public static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** Returns "1 run" or "2,000 runs" for the singular {@code noun} "run". */
  public static String formatCount(long count, String noun) {
    return formatNumber(count) + " " + noun + (count == 1 ? "" : "s");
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
