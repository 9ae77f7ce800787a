package io.crashpoint.report.explain;

import io.crashpoint.model.Rule;
import io.crashpoint.report.Formats;
import io.crashpoint.report.evidence.Evidence;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.CodeLocation;
import io.crashpoint.triage.location.BranchContrast;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;

/**
 * What {@code crashpoint explain} has learned about one finding.
 *
 * @param evidence that of the smallest run, as are the curve, the timeline and the threads
 * @param fileText the finding file of that run
 * @param suspectedLocations the most likely first; empty if they were not ranked in time
 * @param selectedCode by a library setting, the code that runs only with it
 * @param threads their stacks at {@link #getThreadEventNumber}
 * @param problems the errors of trials, which count in no rate
 */
public record Explanation(
    Cause cause,
    RunSize originalSize,
    RunSize size,
    String fileText,
    Evidence evidence,
    List<CodeLocation> suspectedLocations,
    BranchContrast.Result contrast,
    SortedMap<String, List<CodeLocation>> selectedCode,
    FactorTable factors,
    ChanceCurve curve,
    List<TimelineEntry> timeline,
    List<ThreadStack> threads,
    List<String> problems) {
  public static final String FINDING_FILE_NAME = "finding.yaml";
  public static final String TIMELINE_FILE_NAME = "timeline.json";
  public static final String PAGE_FILE_NAME = "explanation.html";

  /**
   * A node that fails or stalls has no threads at its violation, so they are of the event before.
   */
  public static long getThreadEventNumber(RunOutcome outcome) {
    boolean isFailure =
        !outcome.failureSite().isEmpty()
            || Objects.requireNonNull(outcome.violation()).rule() == Rule.NO_PROGRESS;
    return outcome.statistics().getEventCount() - (isFailure ? 1 : 0);
  }

  /** Returns the heading of {@link #threads}, which names the event for {@code replay --until}. */
  public String formatThreadsTitle() {
    long eventNumber = getThreadEventNumber(evidence.outcome());
    return "Threads at event %s, %s"
        .formatted(
            eventNumber,
            eventNumber == evidence.outcome().statistics().getEventCount()
                ? "the violation"
                : "the last before the violation");
  }

  /** The size of a run. */
  public record RunSize(int stepCount, int faultCount, int preemptionCount) {
    private static final int MAX_SMALL_STEP_COUNT = 15;
    private static final int MAX_SMALL_PREEMPTION_COUNT = 5;

    public boolean isSmall() {
      return stepCount + faultCount <= MAX_SMALL_STEP_COUNT
          && preemptionCount <= MAX_SMALL_PREEMPTION_COUNT;
    }

    public String formatCounts() {
      return "%s, %s and %s"
          .formatted(
              Formats.formatCount(stepCount, "step"),
              Formats.formatCount(faultCount, "addressed fault"),
              Formats.formatCount(preemptionCount, "preemption"));
    }
  }

  public String formatShrinking() {
    return size.formatCounts()
        + (size.equals(originalSize) ? "" : ", from " + originalSize.formatCounts());
  }

  /** Returns the text for a terminal. */
  public String formatText() {
    List<String> lines =
        new ArrayList<>(
            List.of(cause.id() + ": " + cause.title(), "Smallest run: " + formatShrinking() + "."));
    suspectedLocations.stream()
        .limit(3)
        .forEach(location -> lines.add("Suspect: " + location.formatFrame()));
    lines.add("");
    String rowFormat = "%-11s %-14s %-14s %s";
    lines.add(rowFormat.formatted("result", "fails with", "fails without", "factor"));
    factors
        .rows()
        .forEach(
            row ->
                lines.add(
                    rowFormat.formatted(
                        ValueType.formatName(row.necessity()),
                        factors.with().formatCounts(),
                        row.without().formatCounts(),
                        row.description())));
    lines.add("");
    lines.add(curve.formatSummary());
    problems.forEach(problem -> lines.add("warning: " + problem));
    return Formats.replaceControlCharacters(String.join("\n", lines));
  }
}
