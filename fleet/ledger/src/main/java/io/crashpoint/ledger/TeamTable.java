package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.RestoreDetector;
import io.crashpoint.ledger.database.Row;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Team;
import io.crashpoint.ledger.message.TeamToken;
import io.crashpoint.ledger.message.TeamUsage;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The teams, the hashes of their tokens, and their usage. */
public final class TeamTable {
  private static final String TOKEN_QUERY =
      "SELECT hash, name, share_percent, max_priority, read_only, revoked FROM token JOIN team ON name = team_name ";

  /** New limits of the team {@code name}. A null value keeps the current one. */
  public record Limits(
      String name, @Nullable Integer sharePercent, @Nullable Integer maxPriority) {}

  private final Database database;
  private final RestoreDetector restoreDetector;

  TeamTable(Database database, RestoreDetector restoreDetector) {
    this.database = database;
    this.restoreDetector = restoreDetector;
  }

  /** Revokes the tokens that a restore of the database may have revived. */
  void revokeRevivedTokens() {
    database.runLockedTransaction(
        transaction -> {
          restoreDetector.synchronizeTokens(transaction);
          return true;
        });
  }

  /** A token has 256 random bits, so it needs neither a salt nor a slow hash. */
  public static String computeHash(String token) {
    return ArtifactTable.computeHash(token.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the stored token. Repeating {@code request} does not undo a revocation. */
  public TeamToken createToken(TeamToken.Request request) {
    Team team = new Team(request.teamName(), Team.DEFAULT_SHARE_PERCENT, Team.DEFAULT_MAX_PRIORITY);
    refuseOperator(team.name());
    return database.runLockedTransaction(
        transaction -> {
          transaction.executeUpdate(
              "INSERT INTO team (name, share_percent, max_priority) VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
              team.name(),
              team.sharePercent(),
              team.maxPriority());
          // The update makes the commit of a repetition wait until a standby has the token.
          transaction.executeUpdate(
              "INSERT INTO token VALUES (?, ?, ?, FALSE, ?) ON CONFLICT (hash) DO UPDATE SET revoked = token.revoked",
              request.hash(),
              team.name(),
              request.readOnly(),
              transaction.getTimeMillis());
          restoreDetector.synchronizeTokens(transaction);
          return findToken(transaction, request.hash()).orElseThrow();
        });
  }

  /** Also returns a revoked token. */
  public Optional<TeamToken> findToken(String hash) {
    return database.runTransaction(transaction -> findToken(transaction, hash));
  }

  private static Optional<TeamToken> findToken(Transaction transaction, String hash)
      throws SQLException {
    return transaction.queryFirst(TOKEN_QUERY + "WHERE hash = ?", TeamTable::readToken, hash);
  }

  /** Returns all tokens by team, oldest first. */
  public List<TeamToken> listTokens() {
    return database.runTransaction(
        transaction ->
            transaction.queryRows(
                TOKEN_QUERY + "ORDER BY name, created_at, hash", TeamTable::readToken));
  }

  /** Throws {@link IllegalArgumentException} if no token has the {@code id}. */
  public void revokeToken(String id) {
    int changedCount =
        database.runLockedTransaction(
            transaction -> {
              int rowCount =
                  transaction.executeUpdate(
                      "UPDATE token SET revoked = TRUE WHERE substr(hash, 1, %s) = ?"
                          .formatted(TeamToken.ID_LENGTH),
                      Transaction.sanitizeText(id));
              restoreDetector.synchronizeTokens(transaction);
              return rowCount;
            });
    if (changedCount == 0) {
      throw new IllegalArgumentException("no token has the id " + id);
    }
  }

  /** Returns the changed team. A new share also applies to its running campaigns. */
  public Team changeLimits(Limits limits) {
    refuseOperator(limits.name());
    return database.runLockedTransaction(
        transaction -> {
          Team previous = readTeam(transaction, limits.name());
          Team team =
              new Team(
                  previous.name(),
                  Objects.requireNonNullElse(limits.sharePercent(), previous.sharePercent()),
                  Objects.requireNonNullElse(limits.maxPriority(), previous.maxPriority()));
          transaction.executeUpdate(
              "UPDATE team SET share_percent = ?, max_priority = ? WHERE name = ?",
              team.sharePercent(),
              team.maxPriority(),
              team.name());
          return team;
        });
  }

  static Team readTeam(Transaction transaction, String name) throws SQLException {
    return transaction
        .queryFirst(
            "SELECT name, share_percent, max_priority FROM team WHERE name = ?",
            row -> new Team(row.getString(1), row.getInt(2), row.getInt(3)),
            Transaction.sanitizeText(name))
        .orElseThrow(() -> new IllegalArgumentException("no team has the name " + name));
  }

  public List<TeamUsage> listUsage() {
    return database.runTransaction(
        transaction ->
            transaction.queryRows(
                "SELECT name, started_count, queue_millis, cpu_millis, finding_count FROM team ORDER BY name",
                row ->
                    new TeamUsage(
                        row.getString(1),
                        row.getLong(2),
                        row.getLong(3),
                        row.getLong(4),
                        row.getLong(5))));
  }

  /** Adds each of {@code increments} to its team's totals, in one statement. */
  static void addUsage(Transaction transaction, List<TeamUsage> increments) throws SQLException {
    transaction.deferRows(
        """
        UPDATE team SET started_count = started_count + started, queue_millis = queue_millis + queued,
          cpu_millis = cpu_millis + cpu, finding_count = finding_count + findings
        FROM (SELECT column1, sum(column2) AS started, sum(column3) AS queued, sum(column4) AS cpu, sum(column5) AS findings
          FROM (VALUES %s) AS increments GROUP BY column1) AS sums
        WHERE name = column1
        """,
        increments.stream()
            .filter(usage -> !usage.equals(new TeamUsage(usage.team(), 0, 0, 0, 0)))
            .map(
                usage ->
                    new Object[] {
                      usage.team(),
                      usage.startedCount(),
                      usage.queueMillis(),
                      usage.cpuMillis(),
                      usage.findingCount()
                    })
            .toList());
  }

  private static void refuseOperator(String name) {
    if (name.equals(Team.OPERATOR.name())) {
      throw new IllegalArgumentException(
          "the team " + name + " is that of the submitter token, and cannot be changed");
    }
  }

  private static TeamToken readToken(Row row) throws SQLException {
    return new TeamToken(
        row.getString(1),
        new Team(row.getString(2), row.getInt(3), row.getInt(4)),
        row.getBoolean(5),
        row.getBoolean(6));
  }
}
