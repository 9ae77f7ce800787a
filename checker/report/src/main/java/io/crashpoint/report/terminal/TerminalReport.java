package io.crashpoint.report.terminal;

import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.Check;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.Formats;
import io.crashpoint.report.Growth;
import io.crashpoint.report.ReportedFinding;
import io.crashpoint.report.ReportedGroup;
import io.crashpoint.report.WorkList;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.config.Strategy;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.simulator.coverage.CoverageTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Formats a campaign's result. The verdict comes last, where a terminal leaves it in view. */
public final class TerminalReport {
  private static final int MAX_UNDECIDED_RUN_COUNT = 5;

  private static final int LABEL_WIDTH = 14;

  private TerminalReport() {}

  public static String formatCampaign(CampaignReport report, Path reportFile) {
    List<String> paragraphs = new ArrayList<>();
    SweepTable.groupRows(report.totals().getSweepRows())
        .forEach(
            (profile, rows) ->
                paragraphs.add("profile " + profile + "\n" + SweepTable.formatTable(rows)));
    int explainedCount = 0;
    for (ReportedGroup group : report.listGroups()) {
      if (!group.findings().isEmpty()) {
        boolean explained =
            !group.findings().stream().allMatch(report::isAccepted)
                && explainedCount++ < ViolationText.MAX_EXPLAINED_COUNT;
        paragraphs.add(ViolationText.formatGroup(report, group, explained));
      }
    }
    report.totals().getUndecidedExamples().stream()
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
    paragraphs.add(formatSummary(report, reportFile));
    return Formats.replaceControlCharacters(String.join("\n", paragraphs));
  }

  private static List<String> formatCountLines(CampaignReport report) {
    CampaignTotals totals = report.totals();
    List<String> lines = new ArrayList<>();
    lines.add(
        "build         "
            + report.campaign().target()
            + " "
            + report.campaign().buildId()
            + report.provenance().describeEmulation());
    lines.add(
        "runs          "
            + Formats.formatNumber(totals.getCompletedCount())
            + " ("
            + Formats.formatNumber(totals.getFullSizeCount())
            + " full-size"
            + (totals.getMaskedCount() == 0
                ? ""
                : ", " + Formats.formatNumber(totals.getMaskedCount()) + " masked")
            + (totals.getSteeredCount() == 0
                ? ""
                : ", " + Formats.formatNumber(totals.getSteeredCount()) + " steered")
            + "): "
            + Formats.formatNumber(totals.getRunCount(Verdict.PASS))
            + " passed, "
            + Formats.formatNumber(totals.getRunCount(Verdict.VIOLATION))
            + " violated, "
            + Formats.formatNumber(totals.getRunCount(Verdict.INCONCLUSIVE))
            + " inconclusive, "
            + Formats.formatCount(totals.getRunCount(Verdict.ERROR), "error"));
    lines.add(
        "crash points  "
            + Formats.formatNumber(totals.getCrashPoints().seen())
            + " seen, "
            + Formats.formatNumber(totals.getCrashPoints().probed())
            + " probed"
            + (report.campaign().config().getStrategy() == Strategy.RECOVERED_STATE
                ? "; " + Formats.formatCount(totals.getRecoveredStateCount(), "recovered state")
                : ""));
    if (report.campaign().config().isSweep()) {
      CrashPointCounts counts = totals.getCrashPoints();
      lines.add(
          formatLine(
              "crashes",
              "%s recovered alone, %s not run because their outcome repeats"
                  .formatted(
                      Formats.formatNumber(counts.recoveries()),
                      Formats.formatNumber(counts.reusedRecoveries()))));
      lines.add(
          formatLine(
              "audit",
              "%s of %s recoveries in the cluster differed from the recovery alone"
                  .formatted(
                      Formats.formatNumber(counts.auditDifferences()),
                      Formats.formatNumber(counts.audited()))));
    }
    return lines;
  }

  private static String formatSummary(CampaignReport report, Path reportFile) {
    List<String> lines = new ArrayList<>(formatCountLines(report));
    Growth growth = Growth.computeGrowth(report);
    if (growth != null) {
      lines.add(formatLine("growth", growth.describeGrowth()));
    }
    if (!report.describeExemptions().isEmpty()) {
      lines.add(formatLine("excuses", String.join(", ", report.describeExemptions())));
    }
    // A script reaches only what it was written for, and a campaign that found a bug may have
    // stopped early.
    List<String> unreached = report.listUnreachedGoals();
    if (report.findings().isEmpty()
        && report.campaign().config().profiles().stream()
            .anyMatch(profile -> profile.steps() == null)) {
      lines.add(
          "never reached "
              + (unreached.isEmpty()
                  ? "none of " + CoverageGoal.listGoals().size() + " situations"
                  : String.join(", ", unreached)));
      List<String> uncoveredIds =
          report.checkCoverage().listRows(CoverageTable.State.NOT_COVERED).stream()
              .map(CoverageTable.Row::id)
              .toList();
      if (!uncoveredIds.isEmpty()) {
        lines.add(formatLine("not covered", String.join(", ", uncoveredIds)));
      }
    }
    report
        .checkCoverage()
        .describeUnchecked()
        .ifPresent(text -> lines.add(formatLine("unchecked", text)));
    report
        .checkCoverage()
        .describeGroupExclusions()
        .ifPresent(text -> lines.add(formatLine("unchecked", text)));
    lines.add(
        "time          "
            + Formats.formatDecimal(report.usage().elapsedSeconds())
            + " s, "
            + Formats.formatDecimal(report.usage().cpuSeconds())
            + " CPU seconds");
    lines.add("report        " + reportFile);
    lines.addAll(formatGroupLines(report));
    report
        .listMuteMatches()
        .forEach(
            match ->
                lines.add(
                    formatLine("mute", "'" + match.mute().value() + "' " + match.describeMatch())));
    report.findWarning().ifPresent(warning -> lines.add(formatLine("note", warning)));
    for (Check check : report.checks()) {
      // A finding matters more than the runs that --fail-fast left out.
      if (check.verdict() != Verdict.INCONCLUSIVE || report.getVerdict() != Verdict.VIOLATION) {
        lines.add(formatLine(check.getLabel(), check.name() + ": " + check.detail()));
      }
    }
    lines.add(ValueType.formatName(report.getVerdict()) + ": " + report.formatHeadline());
    return String.join("\n", lines) + "\n";
  }

  private static List<String> formatGroupLines(CampaignReport report) {
    WorkList workList = new WorkList(report);
    List<String> lines = new ArrayList<>();
    for (ReportedGroup group : report.listGroups()) {
      lines.add(
          formatLine(
              report.isMuted(group)
                  ? "muted"
                  : !report.hasStatuses() ? "found" : ValueType.formatName(group.status()),
              group.getTitle()));
      if (group.findings().stream().anyMatch(report::isMuted)) {
        group.findings().stream()
            .filter(finding -> !report.isMuted(finding))
            .forEach(finding -> lines.add(formatLine("", "not muted: " + finding.getSignature())));
      }
      group
          .findings()
          .forEach(
              finding ->
                  lines.add(formatLine("", describeFinding(report, workList, group, finding))));
      for (EarlierFinding earlier : group.absentFindings()) {
        lines.add(
            formatLine(
                "", earlier.id() + " is " + earlier.status().getLabel() + ": " + earlier.detail()));
      }
    }
    return lines;
  }

  /** The line of {@code group} already has the title of its first finding. */
  private static String describeFinding(
      CampaignReport report, WorkList workList, ReportedGroup group, ReportedFinding finding) {
    String title = finding.finding().cause().title();
    return "[%s%s] %s(%s)"
        .formatted(
            ValueType.formatName(finding.getSeverity()),
            report.getStatus(finding) == group.status()
                ? ""
                : ", " + report.getStatus(finding).getLabel(),
            title.equals(group.getTitle()) ? "" : title + " ",
            workList.describeFinding(finding));
  }

  private static String formatLine(String label, String text) {
    return label + " ".repeat(Math.max(1, LABEL_WIDTH - label.length())) + text;
  }
}
