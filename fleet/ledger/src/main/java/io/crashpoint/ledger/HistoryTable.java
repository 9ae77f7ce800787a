package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.task.history.History;
import io.crashpoint.task.history.NightFindings;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The findings of the finished campaigns. Campaigns with one team, target and configuration form a
 * series, which has one {@link History}. Deleting a campaign does not change it.
 */
public final class HistoryTable {
  /** A further series replaces the one that has had no campaign for the longest time. */
  private static final int MAX_SERIES_COUNT = 1_000;

  private final Database database;

  HistoryTable(Database database) {
    this.database = database;
  }

  /** Adds the campaign {@code campaignId}. A series starts with its first finding. */
  static void addNight(Transaction transaction, String campaignId, NightFindings night)
      throws SQLException {
    Map<String, String> labels =
        transaction
            .queryFirst(
                "SELECT labels FROM campaign WHERE id = ?",
                row -> Codec.decodeValue(row.getBytes(1), CampaignTable.StringMap.class).values(),
                campaignId)
            .orElseThrow();
    String series =
        Stream.of("team", "target", "configuration")
            .map(labels::get)
            .filter(Objects::nonNull)
            .collect(Collectors.joining(", "));
    History history = findHistory(transaction, series).orElse(History.EMPTY).addNight(night);
    if (history.findings().isEmpty()) {
      return;
    }
    transaction.executeUpdate("DELETE FROM finding_history WHERE series = ?", series);
    transaction.executeUpdate(
        "DELETE FROM finding_history WHERE series NOT IN (SELECT series FROM finding_history ORDER BY updated_at DESC, series LIMIT ?)",
        MAX_SERIES_COUNT - 1);
    transaction.executeUpdate(
        "INSERT INTO finding_history VALUES (?, ?, ?)",
        series,
        transaction.getTimeMillis(),
        Codec.encodeValue(history));
  }

  /** Returns the name of each series, the one with the latest campaign first. */
  public List<String> listSeries() {
    return database.runTransaction(
        transaction ->
            transaction.queryRows(
                "SELECT series FROM finding_history ORDER BY updated_at DESC, series",
                row -> row.getString(1)));
  }

  public Optional<History> findHistory(String series) {
    return database.runTransaction(transaction -> findHistory(transaction, series));
  }

  private static Optional<History> findHistory(Transaction transaction, String series)
      throws SQLException {
    return transaction.queryFirst(
        "SELECT content FROM finding_history WHERE series = ?",
        row -> Codec.decodeValue(row.getBytes(1), History.class),
        series);
  }
}
