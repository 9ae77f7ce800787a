package io.crashpoint.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.explorer.CrashPointCounts;
import io.crashpoint.explorer.Finding;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.Tally;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.simulator.engine.Situation;
import io.crashpoint.simulator.scenario.ValueType;
import io.crashpoint.trace.NodeSet;

/** Formats summary.json and the lines of runs.ndjson. */
public final class SummaryWriter {
  private static final int FORMAT_VERSION = 1;

  private SummaryWriter() {}

  public static String formatRun(RunResult result) {
    return Formats.formatJson(
        JsonNodeFactory.instance
            .objectNode()
            .put("run_id", result.runId())
            .put("seed", result.seed())
            .put("verdict", ValueType.formatName(result.verdict()))
            .put("trace_digest", RunResult.formatDigest(result.traceDigest()))
            .put("event_count", result.eventCount())
            .put("full_size", result.fullSize()),
        false);
  }

  public static String formatSummary(CampaignReport report) {
    Tally tally = report.tally();
    ObjectNode summary =
        JsonNodeFactory.instance
            .objectNode()
            .put("version", FORMAT_VERSION)
            .put("verdict", ValueType.formatName(report.getVerdict()))
            .put("campaign_digest", RunResult.formatDigest(tally.getCampaignDigest()))
            .put("target", report.campaign().target())
            .put("build", report.campaign().buildId())
            .put("cpu_seconds", report.cpuSeconds())
            .put("run_cpu_seconds", tally.getRunCpuNanos() / 1e9)
            .put("elapsed_seconds", report.elapsedSeconds());
    summary
        .putObject("runs")
        .put("completed", tally.getCompletedCount())
        .put("full_size", tally.getFullSizeCount())
        .put("guided", tally.getGuidedCount())
        .put("passed", tally.getRunCount(Verdict.PASS))
        .put("violated", tally.getRunCount(Verdict.VIOLATION))
        .put("inconclusive", tally.getRunCount(Verdict.INCONCLUSIVE))
        .put("errors", tally.getRunCount(Verdict.ERROR));
    CrashPointCounts points = tally.getCrashPoints();
    summary
        .putObject("crash_points")
        .put("seen", points.seen())
        .put("probed", points.probed())
        .put("skipped", points.countSkipped())
        .put("recoveries", points.recoveries())
        .put("reused_recoveries", points.reusedRecoveries())
        .put("audited", points.audited())
        .put("audit_differences", points.auditDifferences());
    summary
        .put("event_count", tally.getEventCount())
        .put("recovered_state_count", tally.getRecoveredStateCount());
    ObjectNode reached = summary.putObject("situations");
    for (Situation situation : Situation.values()) {
      reached.put(ValueType.formatName(situation), tally.getReachCount(situation));
    }
    ArrayNode findings = summary.putArray("findings");
    for (ReportedFinding reported : report.findings()) {
      Finding finding = reported.finding();
      Violation violation = finding.violation();
      findings
          .addObject()
          .put("id", finding.group().id())
          .put("rule", violation.rule().getId())
          .put("node", NodeSet.formatNode(violation.node()))
          .put("seed", finding.seed())
          .put("trace_digest", RunResult.formatDigest(finding.traceDigest()))
          .put("run_count", finding.group().runCount())
          .put("data", ValueType.formatName(violation.data()))
          .put("voters", ValueType.formatName(violation.voters()))
          .put("message", violation.message())
          .put("first_run_id", finding.group().firstRunId())
          .put("disk_model", ValueType.formatName(finding.mildestModel()))
          .put("step_count", finding.scenario().steps().size())
          .put("crash_count", finding.crashCount())
          .put("replay", reported.replayCommand());
    }
    return Formats.formatJson(summary, true) + "\n";
  }
}
