package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Revision;
import io.crashpoint.ledger.message.TaskKey;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares the ledger with the revisions that workers have received. A deposed primary also lacks
 * revisions, but it cannot commit.
 */
final class RollbackCheck {
  private RollbackCheck() {}

  /** Stops each of {@code campaigns} that lacks a reported revision or upload, and removes it. */
  static void stopRolledBackCampaigns(
      Transaction transaction, Map<String, RunningCampaign> campaigns, List<WorkerSession> sessions)
      throws SQLException {
    for (RunningCampaign campaign : List.copyOf(campaigns.values())) {
      List<Revision> revisions =
          sessions.stream()
              .map(session -> session.request.campaigns().get(campaign.id))
              .filter(Objects::nonNull)
              .map(Exchange.CampaignReport::revision)
              .toList();
      if (!hasRevisions(transaction, campaign, revisions)
          || !hasUploads(transaction, campaign.id, sessions)) {
        campaign.stopCampaign(
            CampaignState.ROLLED_BACK,
            "the ledger was restored from an older copy; the same command starts the campaign afresh");
        campaigns.remove(campaign.id);
      }
    }
  }

  /** An upload advances no revision, but the result that follows it would name a missing file. */
  private static boolean hasUploads(
      Transaction transaction, String campaignId, List<WorkerSession> sessions)
      throws SQLException {
    Set<String> missingHashes =
        sessions.stream()
            .flatMap(session -> session.request.completions().stream())
            .filter(completion -> completion.lease().campaignId().equals(campaignId))
            .flatMap(completion -> completion.uploadedHashes().stream())
            .collect(Collectors.toCollection(HashSet::new));
    transaction
        .queryByKeys(
            "hash",
            "campaign_artifact",
            "campaign_id = column1 AND hash = column2",
            row -> row.getString(1),
            missingHashes.stream().map(hash -> new Object[] {campaignId, hash}).toList())
        .forEach(missingHashes::remove);
    transaction
        .queryByKeys(
            "hash",
            "artifact_part",
            "hash = column1",
            row -> row.getString(1),
            missingHashes.stream().map(hash -> new Object[] {hash}).toList())
        .forEach(missingHashes::remove);
    return missingHashes.isEmpty();
  }

  private static boolean hasRevisions(
      Transaction transaction, RunningCampaign campaign, List<Revision> revisions)
      throws SQLException {
    Revision current = campaign.schedule.getRevision();
    if (revisions.stream().anyMatch(revision -> revision.number() > current.number())) {
      return false;
    }
    List<Revision.StoredResult> expected =
        revisions.stream()
            .map(Revision::lastResult)
            .filter(Objects::nonNull)
            .filter(result -> !result.equals(current.lastResult()))
            .distinct()
            .toList();
    List<Revision.StoredResult> stored =
        transaction.queryByKeys(
            "id, worker_id",
            "finished_task",
            "campaign_id = column1 AND id = column2",
            row -> new Revision.StoredResult(row.getLong(1), row.getString(2)),
            expected.stream()
                .map(result -> new TaskKey(campaign.id, result.taskId()).toParameters())
                .toList());
    return Set.copyOf(stored).containsAll(expected);
  }
}
