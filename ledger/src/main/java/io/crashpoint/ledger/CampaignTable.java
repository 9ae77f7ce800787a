package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import java.util.List;
import java.util.Optional;

/** Creates, lists, stops and deletes campaigns. */
public final class CampaignTable {
  private static final int DELETED_ROUNDS_PER_TRANSACTION = 50;

  private final Database database;
  private final String currentMillis;

  CampaignTable(Database database) {
    this.database = database;
    currentMillis = database.getDialect().currentMillis();
  }

  /**
   * Returns the id of a running or finished campaign with the same fingerprint that no client has
   * reported yet; without one, stores {@code campaign} and returns its id.
   */
  public String submitCampaign(NewCampaign campaign) {
    return database.runTransaction(
        transaction -> {
          Optional<String> existing =
              transaction.queryFirst(
                  """
          UPDATE campaign SET write_count = write_count + 1
          WHERE id = ? OR (fingerprint = ? AND reported = 0 AND state IN ('RUNNING', 'FINISHED')) RETURNING id
          """,
                  row -> row.getString(1),
                  campaign.id(),
                  campaign.fingerprint());
          if (existing.isPresent()) {
            return existing.get();
          }
          transaction.executeUpdate(
              """
          INSERT INTO campaign (id, fingerprint, checker_id, target, run_count, priority, time_limit_millis, specification, state, created_at)
          VALUES (?, ?, ?, ?, ?, ?, ?, ?, 'RUNNING', %s)
          """
                  .formatted(currentMillis),
              campaign.id(),
              campaign.fingerprint(),
              campaign.checkerId(),
              campaign.target(),
              campaign.runCount(),
              campaign.priority(),
              campaign.timeLimitMillis(),
              campaign.specification());
          transaction.executeBatch(
              "INSERT INTO campaign_artifact VALUES (?, ?)",
              campaign.artifactHashes().stream()
                  .distinct()
                  .map(hash -> new Object[] {campaign.id(), hash})
                  .toList());
          transaction.executeUpdate(
              "INSERT INTO campaign_page (campaign_id) VALUES (?)", campaign.id());
          return campaign.id();
        });
  }

  /** Returns all campaigns, oldest first. */
  public List<CampaignStatus> listCampaigns() {
    return queryCampaigns("ORDER BY created_at, id");
  }

  /** Returns the running campaigns of {@code checkerId}, in the order in which they get workers. */
  public List<CampaignStatus> listRunningCampaigns(String checkerId) {
    return queryCampaigns(
        "WHERE state = 'RUNNING' AND checker_id = ? ORDER BY priority DESC, run_count, created_at, id",
        checkerId);
  }

  public Optional<CampaignStatus> findCampaign(String id) {
    return queryCampaigns("WHERE id = ?", id).stream().findFirst();
  }

  private List<CampaignStatus> queryCampaigns(String clauses, Object... parameters) {
    return database.runTransaction(
        transaction ->
            transaction.queryRows(
                "SELECT id, fingerprint, checker_id, target, run_count, completed_run_count, priority, state, %s - created_at, time_limit_millis, retried_run_count FROM campaign %s"
                    .formatted(currentMillis, clauses),
                row ->
                    new CampaignStatus(
                        row.getString(1),
                        row.getString(2),
                        row.getString(3),
                        row.getString(4),
                        row.getLong(5),
                        row.getLong(6),
                        row.getInt(7),
                        CampaignState.valueOf(row.getString(8)),
                        row.getLong(9),
                        row.getLong(10),
                        row.getLong(11)),
                parameters));
  }

  public Optional<byte[]> findSpecification(String id) {
    return database.runTransaction(
        transaction ->
            transaction.queryFirst(
                "SELECT specification FROM campaign WHERE id = ?", row -> row.getBytes(1), id));
  }

  /** Moves a running campaign to {@code state}; one that has stopped keeps its state. */
  public void stopCampaign(String id, CampaignState state) {
    database.runTransaction(
        transaction -> {
          // Completions in progress commit first, so whoever sees the new state sees every result.
          transaction.queryFirst(database.getDialect().exclusiveLock(), row -> true);
          return transaction.executeUpdate(
              "UPDATE campaign SET state = CASE state WHEN 'RUNNING' THEN ? ELSE state END WHERE id = ?",
              state.name(),
              id);
        });
  }

  /** Makes the next submission with this campaign's fingerprint start a new campaign. */
  public void markReported(String id) {
    database.runTransaction(
        transaction ->
            transaction.executeUpdate("UPDATE campaign SET reported = 1 WHERE id = ?", id));
  }

  /**
   * Deletes a campaign, and the artifacts that no campaign uses and no client has just uploaded.
   */
  public void deleteCampaign(String id) {
    // With no planned round, a campaign that is half deleted has no closed round to report.
    database.runTransaction(
        transaction ->
            transaction.executeUpdate(
                "UPDATE campaign SET state = 'CANCELLED', planned_round_count = 0 WHERE id = ?",
                id));
    for (String table : List.of("pending_batch", "finished_batch")) {
      String sql =
          "DELETE FROM %1$s WHERE campaign_id = ? AND round_index < ? + (SELECT min(round_index) FROM %1$s WHERE campaign_id = ?)"
              .formatted(table);
      int deletedCount;
      do {
        deletedCount =
            database.runTransaction(
                transaction ->
                    transaction.executeUpdate(sql, id, DELETED_ROUNDS_PER_TRANSACTION, id));
      } while (deletedCount > 0);
    }
    database.runTransaction(
        transaction -> {
          transaction.executeUpdate("DELETE FROM campaign_page WHERE campaign_id = ?", id);
          transaction.executeUpdate("DELETE FROM conflict WHERE campaign_id = ?", id);
          transaction.executeUpdate("DELETE FROM campaign_artifact WHERE campaign_id = ?", id);
          transaction.executeUpdate(
              "DELETE FROM artifact WHERE hash NOT IN (SELECT hash FROM campaign_artifact) AND uploaded_at < "
                  + currentMillis
                  + " - 3600000");
          return transaction.executeUpdate("DELETE FROM campaign WHERE id = ?", id);
        });
  }

  /** Records that a worker has contacted a coordinator. */
  public void recordWorkerContact() {
    database.runTransaction(
        transaction ->
            transaction.executeUpdate("UPDATE worker_contact SET contacted_at = " + currentMillis));
  }

  /** Returns a value that changes whenever {@link #recordWorkerContact} is called. */
  public long getWorkerContactStamp() {
    return database.runTransaction(
        transaction ->
            transaction
                .queryFirst("SELECT contacted_at FROM worker_contact", row -> row.getLong(1))
                .orElseThrow());
  }
}
