package io.crashpoint.fleet.page;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import io.crashpoint.ledger.CampaignTable;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.LedgerException;
import io.crashpoint.ledger.database.NotDurableException;
import io.crashpoint.ledger.message.CampaignStatus;
import io.crashpoint.task.history.History;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The requests of browsers. The template engine escapes every value, and no page holds a script.
 */
public final class PageRoutes {

  private static final String POLICY_HEADER = "Content-Security-Policy";

  private final Ledger ledger;
  private final TemplateEngine templates =
      TemplateEngine.createPrecompiled(
          null, ContentType.Html, null, "io.crashpoint.fleet.templates");

  public PageRoutes(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Lists one page of the running campaigns, followed by the last that have stopped. */
  public void sendCampaignList(Context context) {
    String filter = getParameter(context, "filter").strip();
    long offset =
        context
            .queryParamAsClass("offset", Integer.class)
            .check(value -> value >= 0, "must not be negative")
            .getOrDefault(0);
    sendPage(
        context,
        "campaigns.jte",
        () -> {
          List<String> ids = ledger.campaigns().listIdsByActivity(filter);
          List<CampaignView> views =
              ids.stream()
                  .skip(offset)
                  .limit(CampaignTable.PAGE_SIZE)
                  .flatMap(id -> ledger.campaigns().findSummary(id).stream())
                  .map(CampaignView::new)
                  .toList();
          return Map.of(
              "views",
              views,
              "filter",
              filter,
              // A reload would empty the form while someone types.
              "searching",
              context.queryParam("filter") != null,
              "nextOffset",
              offset + CampaignTable.PAGE_SIZE,
              "olderCount",
              Math.max(0, ids.size() - offset - CampaignTable.PAGE_SIZE),
              "workerCount",
              ledger.campaigns().countWorkers());
        });
  }

  /** Shows the findings of one series of campaigns, by default that with the latest campaign. */
  public void sendFindings(Context context) {
    sendPage(
        context,
        "findings.jte",
        () -> {
          List<String> allSeries = ledger.histories().listSeries();
          String requested = getParameter(context, "series");
          String series =
              requested.isEmpty() && !allSeries.isEmpty() ? allSeries.get(0) : requested;
          return Map.of(
              "view",
              new HistoryView(
                  allSeries,
                  series,
                  ledger.histories().findHistory(series).orElse(History.EMPTY),
                  getParameter(context, "text").strip(),
                  getParameter(context, "severity"),
                  getParameter(context, "state"),
                  !getParameter(context, "defaults").isEmpty()));
        });
  }

  private static String getParameter(Context context, String name) {
    return context.queryParamAsClass(name, String.class).getOrDefault("");
  }

  public void sendCampaign(Context context) {
    String campaignId = context.pathParam("id");
    sendPage(
        context,
        "campaign.jte",
        () ->
            Map.of(
                "view",
                ledger
                    .campaigns()
                    .findCampaign(campaignId)
                    .map(CampaignView::new)
                    .orElseThrow(
                        () ->
                            new NotFoundResponse(
                                "No campaign has the id "
                                    + campaignId
                                    + ". If one had, it was pruned."))));
  }

  /**
   * An output file comes from a submitter's code, so it gets an origin of its own, and runs no
   * script.
   */
  public void sendFile(Context context, String path) {
    InputStream content =
        ledger
            .campaigns()
            .findCampaign(context.pathParam("id"))
            .map(CampaignStatus::outcome)
            .map(outcome -> outcome.files().get(path))
            .flatMap(
                hash -> ledger.artifacts().openArtifact(hash, ledger.artifacts()::findArtifact))
            .orElseThrow(
                () -> new NotFoundResponse("the ledger has no such file of this campaign"));
    context
        .header(
            POLICY_HEADER, "sandbox allow-downloads; default-src 'none'; style-src 'unsafe-inline'")
        .header("X-Content-Type-Options", "nosniff");
    context
        .contentType(
            switch (path.substring(path.lastIndexOf('.') + 1)) {
              case "html" -> "text/html; charset=utf-8";
              case "json", "ndjson", "yaml", "txt", "md", "xml" -> "text/plain; charset=utf-8";
              default -> "application/octet-stream";
            })
        .result(content);
  }

  private void sendPage(
      Context context, String template, Supplier<Map<String, Object>> parameters) {
    StringOutput output = new StringOutput();
    try {
      templates.render(template, parameters.get(), output);
    } catch (NotFoundResponse exception) {
      context.status(404);
      templates.render(
          "failure.jte",
          Map.of("title", "No such campaign", "message", String.valueOf(exception.getMessage())),
          output);
    } catch (LedgerException | NotDurableException exception) {
      context.status(503);
      templates.render(
          "failure.jte",
          Map.of(
              "title",
              "The ledger is unavailable",
              "message",
              String.valueOf(exception.getMessage())),
          output);
    }
    context
        .header(POLICY_HEADER, "default-src 'none'; style-src 'unsafe-inline'")
        .header("Cache-Control", "no-store");
    context.contentType("text/html; charset=utf-8").result(output.toString());
  }
}
