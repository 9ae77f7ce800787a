package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.PostgresRestoreDetector;
import io.crashpoint.ledger.database.RestoreDetector;
import io.crashpoint.ledger.database.RevocationFile;
import io.crashpoint.ledger.database.SqliteFiles;
import io.crashpoint.ledger.database.ThrottledDatabase;
import java.nio.file.Path;

/**
 * The campaigns, tasks and artifacts of one database. Every operation is idempotent, so a caller
 * repeats one whose outcome is unknown.
 */
public record Ledger(
    Database database,
    CampaignTable campaigns,
    TaskTable tasks,
    ArtifactTable artifacts,
    HistoryTable histories,
    TeamTable teams)
    implements AutoCloseable {
  static final String SQLITE_FILE_NAME = "ledger.db";

  /**
   * Opens and migrates the database at {@code url}.
   *
   * @throws IllegalArgumentException if its commits are not durable or its schema is too new
   */
  public static Ledger openUrl(String url) {
    Database database = Database.openUrl(url);
    Path file = SqliteFiles.findFile(url);
    Ledger ledger =
        wrapDatabase(
            database, file == null ? new PostgresRestoreDetector() : new RevocationFile(file));
    try {
      ledger.migrateSchema();
    } catch (RuntimeException exception) {
      database.close();
      throw exception;
    }
    return ledger;
  }

  /** Returns the ledger in {@code database}, whose schema may still need {@link #migrateSchema}. */
  public static Ledger wrapDatabase(Database database) {
    return wrapDatabase(database, RestoreDetector.NONE);
  }

  private static Ledger wrapDatabase(Database database, RestoreDetector restoreDetector) {
    Database throttled = new ThrottledDatabase(database);
    return new Ledger(
        database,
        new CampaignTable(throttled),
        new TaskTable(throttled),
        new ArtifactTable(throttled),
        new HistoryTable(throttled),
        new TeamTable(throttled, restoreDetector));
  }

  /** Returns the URL of the SQLite ledger in {@code directory}. */
  public static String createSqliteUrl(Path directory) {
    return "jdbc:sqlite:" + directory.resolve(SQLITE_FILE_NAME).toUri();
  }

  /** Creates or migrates the tables of a database that was replaced since it was opened. */
  public void migrateSchema() {
    Schema.migrateDatabase(database);
    teams.revokeRevivedTokens();
  }

  /**
   * Migrates a restored ledger. If it {@code mayBeStale}, revokes every team's token, since any of
   * them may have been revoked later.
   */
  public void prepareRestoredLedger(boolean mayBeStale) {
    if (!database.runTransaction(Schema::existsInSqlite)) {
      return;
    }
    migrateSchema();
    if (mayBeStale) {
      database.runLockedTransaction(RestoreDetector::revokeAllTokens);
    }
  }

  @Override
  public void close() {
    database.close();
  }
}
