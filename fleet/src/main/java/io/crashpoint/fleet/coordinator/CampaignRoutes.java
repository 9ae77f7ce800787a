package io.crashpoint.fleet.coordinator;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.fleet.protocol.CampaignSpecification;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.ledger.CampaignState;
import io.crashpoint.ledger.CampaignStatus;
import io.crashpoint.ledger.Codec;
import io.crashpoint.ledger.Fingerprints;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.NewCampaign;
import io.crashpoint.ledger.ResultTable;
import io.crashpoint.scenario.config.Option;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import java.util.List;

/** The requests of submitters. */
final class CampaignRoutes {
  private final Ledger ledger;
  private final String checkerId;

  CampaignRoutes(Ledger ledger, String checkerId) {
    this.ledger = ledger;
    this.checkerId = checkerId;
  }

  void saveArtifact(Context context) {
    context.result(Codec.encodeValue(ledger.artifacts().saveArtifact(context.bodyAsBytes())));
  }

  void submitCampaign(Context context) {
    Messages.Submission submission =
        Codec.decodeValue(context.bodyAsBytes(), Messages.Submission.class);
    CampaignSpecification specification = submission.specification();
    Campaign campaign = specification.createCampaign();
    if (!specification.listHashes().stream().allMatch(hash -> hash.matches("[0-9a-f]{64}"))) {
      throw new IllegalArgumentException(
          "every jar must be named by its SHA-256 hash, in hexadecimal");
    }
    for (String hash : specification.listHashes()) {
      if (ledger.artifacts().findArtifact(hash).isEmpty()) {
        throw new IllegalArgumentException(
            "the ledger lacks the jar "
                + hash
                + ", so no worker could run the campaign; submit it again");
      }
    }
    context.result(
        Codec.encodeValue(
            ledger
                .campaigns()
                .submitCampaign(
                    new NewCampaign(
                        CoordinatorClient.checkCampaignId(submission.id()),
                        Fingerprints.computeFingerprint(campaign, checkerId),
                        checkerId,
                        campaign.target(),
                        campaign.config().getLong(Option.RUNS),
                        submission.priority(),
                        submission.timeLimitMillis(),
                        Codec.encodeValue(specification),
                        specification.listHashes()))));
  }

  void listCampaigns(Context context) {
    context.result(
        Codec.encodeValue(ledger.campaigns().listCampaigns().toArray(CampaignStatus[]::new)));
  }

  /**
   * Reads the state first: if it is stopped and no round follows, the client has every closed
   * round.
   */
  void sendProgress(Context context) {
    CampaignStatus status = findCampaign(context);
    List<ResultTable.StoredRound> rounds =
        ledger
            .results()
            .readClosedRounds(
                status.id(),
                Integer.parseUnsignedInt(context.pathParam("round")),
                context.queryParamAsClass("count", Integer.class).getOrDefault(1));
    context.result(
        Codec.encodeValue(
            new Messages.CampaignProgress(
                status,
                rounds,
                ledger.results().listConflicts(status.id()),
                ledger.campaigns().getWorkerContactStamp())));
  }

  void sendRoundResults(Context context) {
    context.result(
        Codec.encodeValue(
            ledger
                .results()
                .loadRound(
                    findCampaign(context).id(),
                    Integer.parseUnsignedInt(context.pathParam("round")))));
  }

  void stopCampaign(Context context, CampaignState state) {
    ledger.campaigns().stopCampaign(findCampaign(context).id(), state);
  }

  void saveReport(Context context) {
    Messages.ReportUpload upload =
        Codec.decodeValue(context.bodyAsBytes(), Messages.ReportUpload.class);
    ledger.pages().saveReport(findCampaign(context).id(), upload.outcome(), upload.html());
  }

  void markReported(Context context) {
    ledger.campaigns().markReported(context.pathParam("id"));
  }

  void deleteCampaign(Context context) {
    ledger.campaigns().deleteCampaign(context.pathParam("id"));
  }

  private CampaignStatus findCampaign(Context context) {
    return ledger
        .campaigns()
        .findCampaign(context.pathParam("id"))
        .orElseThrow(
            () ->
                new NotFoundResponse(
                    "no campaign has the id "
                        + context.pathParam("id")
                        + "; if one had, it was pruned or the ledger was restored from an older copy"));
  }
}
