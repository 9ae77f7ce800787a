package io.crashpoint.report.terminal;

import io.crashpoint.explorer.Tally;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.Formats;
import io.crashpoint.simulator.config.Strategy;
import io.crashpoint.simulator.engine.Situation;
import io.crashpoint.simulator.scenario.ValueType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Formats a campaign's result. The verdict comes last, where a terminal leaves it in view. */
public final class TerminalReport {
  private static final int MAX_UNDECIDED_RUN_COUNT = 5;

  private TerminalReport() {}

  public static String formatCampaign(CampaignReport report, Path outputDirectory) {
    List<String> paragraphs = new ArrayList<>();
    SweepTable.groupRows(report.tally().getSweepRows())
        .forEach(
            (profile, rows) ->
                paragraphs.add("profile " + profile + "\n" + SweepTable.formatTable(rows)));
    report.findings().forEach(finding -> paragraphs.add(ViolationText.formatFinding(finding)));
    report.tally().getUndecidedExamples().stream()
        .limit(MAX_UNDECIDED_RUN_COUNT)
        .forEach(
            run ->
                paragraphs.add(
                    ValueType.formatName(run.verdict())
                        + " in run "
                        + run.runId()
                        + ": "
                        + run.message()
                        + "\n  replay      "
                        + report.commands().formatSeedCommand(run.seed())
                        + "\n"));
    paragraphs.add(formatSummary(report, outputDirectory));
    return Formats.replaceControlCharacters(String.join("\n", paragraphs));
  }

  private static String formatSummary(CampaignReport report, Path outputDirectory) {
    Tally tally = report.tally();
    List<String> lines = new ArrayList<>();
    lines.add("build         " + report.campaign().target() + " " + report.campaign().buildId());
    lines.add(
        "runs          "
            + Formats.formatNumber(tally.getCompletedCount())
            + " ("
            + Formats.formatNumber(tally.getFullSizeCount())
            + " full-size): "
            + Formats.formatNumber(tally.getRunCount(Verdict.PASS))
            + " passed, "
            + Formats.formatNumber(tally.getRunCount(Verdict.VIOLATION))
            + " violated, "
            + Formats.formatNumber(tally.getRunCount(Verdict.INCONCLUSIVE))
            + " inconclusive, "
            + Formats.formatCount(tally.getRunCount(Verdict.ERROR), "error"));
    lines.add(
        "crash points  "
            + Formats.formatNumber(tally.getCrashPoints().seen())
            + " seen, "
            + Formats.formatNumber(tally.getCrashPoints().probed())
            + " probed"
            + (report.campaign().config().getStrategy() == Strategy.RECOVERED_STATE
                ? "; " + Formats.formatCount(tally.getRecoveredStateCount(), "recovered state")
                : ""));
    // A script reaches only what it was written for, and a campaign that found a bug may have
    // stopped early.
    List<String> unreached = report.listUnreachedSituations();
    if (report.findings().isEmpty()
        && report.campaign().config().profiles().stream()
            .anyMatch(profile -> profile.steps() == null)) {
      lines.add(
          "never reached "
              + (unreached.isEmpty()
                  ? "none of " + Situation.values().length + " situations"
                  : String.join(", ", unreached)));
    }
    lines.add(
        "time          "
            + Formats.formatDecimal(report.elapsedSeconds())
            + " s, "
            + Formats.formatDecimal(report.cpuSeconds())
            + " CPU seconds");
    lines.add("reports       " + outputDirectory);
    report.problems().forEach(problem -> lines.add("error         " + problem));
    if (report.findings().isEmpty()) {
      tally.listGaps().forEach(gap -> lines.add("incomplete    " + gap));
    }
    lines.add(
        ValueType.formatName(report.getVerdict())
            + ": "
            + Formats.formatCount(report.findings().size(), "finding")
            + " in "
            + Formats.formatCount(tally.getCompletedCount(), "run"));
    return String.join("\n", lines) + "\n";
  }
}
