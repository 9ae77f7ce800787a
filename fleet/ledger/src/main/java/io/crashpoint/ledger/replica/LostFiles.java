package io.crashpoint.ledger.replica;

import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Deletes what names a file that no replica has, since such a ledger never becomes ready. */
final class LostFiles {
  private LostFiles() {}

  /** Deletes the rows that name {@code hashes}, and their campaigns, whose ids it returns. */
  static SortedSet<String> deleteOwners(Database database, Set<String> hashes) {
    SortedSet<String> campaignIds = new TreeSet<>();
    for (String hash : hashes) {
      campaignIds.addAll(database.runTransaction(transaction -> deleteRows(transaction, hash)));
    }
    campaignIds.forEach(Ledger.wrapDatabase(database).campaigns()::deleteCampaign);
    return campaignIds;
  }

  private static void reportLostHistory(String series) {
    System.err.println(
        "warning: the finding history of '"
            + series
            + "' is not restored, because no --from source has an intact copy of its file");
  }

  private static Set<String> deleteRows(Transaction transaction, String hash) throws SQLException {
    Set<String> campaignIds = new TreeSet<>();
    String name = UpdateRecorder.NAME_PREFIX + hash;
    for (ByteColumn column : ByteColumn.listColumns(transaction)) {
      String rows = column.formatRowSelection();
      List<String> ownerIds =
          switch (column.table()) {
            case "artifact" ->
                transaction.queryRows(
                    "SELECT campaign_id FROM campaign_artifact WHERE hash = ?",
                    row -> row.getString(1),
                    hash);
            case "campaign" ->
                transaction.queryRows("SELECT id " + rows, row -> row.getString(1), name);
            case "finding_history" -> {
              transaction
                  .queryRows("SELECT series " + rows, row -> row.getString(1), name)
                  .forEach(LostFiles::reportLostHistory);
              yield List.of();
            }
            default ->
                transaction.queryRows("SELECT campaign_id " + rows, row -> row.getString(1), name);
          };
      campaignIds.addAll(ownerIds);
      transaction.executeUpdate("DELETE " + rows, name);
    }
    return campaignIds;
  }
}
