package io.crashpoint.report.html;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.explain.Explanation;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Map;

/**
 * Renders the index of a campaign, and a page for each finding. The template engine escapes every
 * value, and no page holds a script or loads another file.
 */
public final class HtmlReport {
  private HtmlReport() {}

  public static String renderReport(CampaignReport report) {
    return renderTemplate("report.jte", Map.of("report", report));
  }

  public static String renderFinding(FindingPage page) {
    return renderTemplate("finding.jte", Map.of("page", page));
  }

  public static String renderExplanation(Explanation explanation, String replayCommand) {
    return renderTemplate(
        "explanation.jte", Map.of("explanation", explanation, "replayCommand", replayCommand));
  }

  /** Encodes {@code text} for a data URL, so that a page needs no other file. */
  public static String encodeBase64(String text) {
    return Base64.getEncoder().encodeToString(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the report's style element, for pages that should look like it. */
  public static String renderStyle() {
    return renderTemplate("style.jte", Map.of());
  }

  private static String renderTemplate(String name, Map<String, Object> parameters) {
    StringOutput output = new StringOutput();
    TemplateEngine.createPrecompiled(ContentType.Html).render(name, parameters, output);
    return output.toString();
  }
}
