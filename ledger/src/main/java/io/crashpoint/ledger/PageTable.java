package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the coordinators' pages show about each campaign, so that any of them can serve it. */
public final class PageTable {
  /**
   * The stored data of one page.
   *
   * @param snapshotAgeMillis the time since a coordinator last saved {@code snapshot}
   * @param resultAgeMillis the time since the snapshot's run count last rose, or since the first
   *     snapshot
   * @param outcome null until the campaign is reported
   */
  public record Entry(
      @Nullable CampaignSnapshot snapshot,
      long snapshotAgeMillis,
      long resultAgeMillis,
      @Nullable CampaignOutcome outcome) {}

  private final Database database;
  private final String currentMillis;

  PageTable(Database database) {
    this.database = database;
    currentMillis = database.getDialect().currentMillis();
  }

  /**
   * Keeps a snapshot of more than {@code closedRoundCount} rounds, which a coordinator that is
   * ahead saved.
   */
  public void saveSnapshot(String campaignId, int closedRoundCount, CampaignSnapshot snapshot) {
    database.runTransaction(
        transaction ->
            transaction.executeUpdate(
                """
        UPDATE campaign_page SET snapshot = ?, closed_round_count = ?, run_count = ?, snapshot_at = %1$s,
          result_at = CASE WHEN run_count < ? OR snapshot IS NULL THEN %1$s ELSE result_at END
        WHERE campaign_id = ? AND (closed_round_count, run_count) <= (?, ?)
        """
                    .formatted(currentMillis),
                Codec.encodeValue(snapshot),
                closedRoundCount,
                snapshot.runCount(),
                snapshot.runCount(),
                campaignId,
                closedRoundCount,
                snapshot.runCount()));
  }

  public void saveReport(String campaignId, CampaignOutcome outcome, byte[] html) {
    database.runTransaction(
        transaction ->
            transaction.executeUpdate(
                "UPDATE campaign_page SET outcome = ?, report = ? WHERE campaign_id = ?",
                Codec.encodeValue(outcome),
                html,
                campaignId));
  }

  public Optional<Entry> findEntry(String campaignId) {
    return database.runTransaction(
        transaction ->
            transaction.queryFirst(
                "SELECT snapshot, %1$s - snapshot_at, %1$s - result_at, outcome FROM campaign_page WHERE campaign_id = ?"
                    .formatted(currentMillis),
                row ->
                    new Entry(
                        decodeColumn(row.getBytes(1), CampaignSnapshot.class),
                        row.getLong(2),
                        row.getLong(3),
                        decodeColumn(row.getBytes(4), CampaignOutcome.class)),
                campaignId));
  }

  public Optional<byte[]> findReport(String campaignId) {
    return database.runTransaction(
        transaction ->
            transaction.queryFirst(
                "SELECT report FROM campaign_page WHERE campaign_id = ? AND report IS NOT NULL",
                row -> row.getBytes(1),
                campaignId));
  }

  private static <T> @Nullable T decodeColumn(byte @Nullable [] bytes, Class<T> type) {
    return bytes == null ? null : Codec.decodeValue(bytes, type);
  }
}
