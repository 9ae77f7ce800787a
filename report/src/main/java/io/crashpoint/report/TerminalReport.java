package io.crashpoint.report;

import io.crashpoint.explorer.Finding;
import io.crashpoint.explorer.SweepRow;
import io.crashpoint.explorer.Tally;
import io.crashpoint.model.Violation;
import io.crashpoint.simulator.scenario.ValueType;
import io.crashpoint.trace.NodeSet;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.stream.Stream;

/** Prints a campaign's result. */
public final class TerminalReport {
  private TerminalReport() {}

  public static void printCampaign(CampaignReport report, PrintWriter output) {
    Tally tally = report.tally();
    for (SweepRow row : tally.getSweepRows()) {
      output.printf(
          Locale.ROOT,
          "%-14s %-52s %5d %-9s %-9s %-8s %s%n",
          row.profile(),
          row.address().formatCall(),
          row.runCount(),
          ValueType.formatName(row.data()),
          ValueType.formatName(row.voters()),
          String.join(",", row.histories()),
          String.join(" | ", row.configurations()));
    }
    for (Finding finding : report.findings()) {
      output.println(formatViolation(finding.violation()));
      output.println(
          "  finding " + finding.group().id() + ", " + finding.group().runCount() + " runs");
      output.println(
          "  replay: crashpoint replay "
              + finding.seed()
              + " "
              + String.join(" ", report.replayArguments()));
    }
    Stream.concat(report.problems().stream(), tally.listGaps().stream()).forEach(output::println);
    tally
        .getUndecidedExamples()
        .forEach(
            result ->
                output.println(
                    ValueType.formatName(result.verdict())
                        + " "
                        + result.seed()
                        + ": "
                        + result.message()));
    output.printf(
        Locale.ROOT,
        "%s: %d runs (%d full-size), %d recovered states, %.1f CPU seconds%n",
        ValueType.formatName(report.getVerdict()),
        tally.getCompletedCount(),
        tally.getFullSizeCount(),
        tally.getRecoveredStateCount(),
        report.cpuSeconds());
  }

  public static String formatViolation(Violation violation) {
    return "violation["
        + violation.rule().getId()
        + "] on node "
        + NodeSet.formatNode(violation.node())
        + ": "
        + violation.message();
  }
}
