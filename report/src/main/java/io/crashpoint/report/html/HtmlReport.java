package io.crashpoint.report.html;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.TotalsChecks;
import io.crashpoint.report.Usage;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * Renders one self-contained page. Its size depends on the findings and not on the run count. The
 * template engine escapes every value, and the page holds no script.
 */
public final class HtmlReport {
  private HtmlReport() {}

  public static String renderReport(CampaignReport report) {
    return renderPage(report, false);
  }

  /**
   * Renders a page that reloads itself, from {@code totals} whose violations are not yet shrunk or
   * confirmed.
   */
  public static String renderLive(Campaign campaign, CampaignTotals totals, long retriedRunCount) {
    return renderPage(
        new CampaignReport(
            campaign,
            totals,
            List.of(),
            null,
            TotalsChecks.listChecks(campaign.config(), totals),
            new ReplayCommands("crashpoint", null, List.of()),
            new Usage(0, 0, 0, retriedRunCount),
            Instant.now()),
        true);
  }

  private static String renderPage(CampaignReport report, boolean live) {
    StringOutput output = new StringOutput();
    TemplateEngine.createPrecompiled(ContentType.Html)
        .render("report.jte", Map.of("report", report, "live", live), output);
    return output.toString();
  }
}
