package io.crashpoint.fleet.client;

import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.ledger.CampaignOutcome;
import io.crashpoint.ledger.FindingSummary;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.html.HtmlReport;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Converts a report to what its campaign's page shows. */
final class ReportUploads {
  private ReportUploads() {}

  static Messages.ReportUpload createUpload(CampaignReport report) {
    List<FindingSummary> findings =
        report.findings().stream()
            .map(
                reported ->
                    new FindingSummary(
                        reported.getId(),
                        reported.getRule().getSeverity(),
                        reported.finding().violation().message(),
                        reported.finding().group().example().seed(),
                        reported.finding().group().runCount(),
                        report.isMuted(reported)))
            .toList();
    List<String> failedChecks =
        report.checks().stream()
            .filter(check -> check.verdict() != Verdict.PASS)
            .map(check -> check.name() + ": " + check.detail())
            .toList();
    return new Messages.ReportUpload(
        new CampaignOutcome(
            report.getVerdict(),
            report.formatHeadline(),
            report.totals().getCompletedCount(),
            findings,
            failedChecks),
        HtmlReport.renderReport(report).getBytes(StandardCharsets.UTF_8));
  }
}
