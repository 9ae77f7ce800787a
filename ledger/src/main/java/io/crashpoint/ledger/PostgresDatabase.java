package io.crashpoint.ledger;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;

/**
 * A pool of connections to whichever PostgreSQL host is the primary.
 *
 * <p>PostgreSQL commits locally and then waits for the standby. If that wait is cancelled, the
 * commit succeeds with only a warning and can vanish in a failover. So statements are never
 * cancelled, timeouts are on the socket, and a commit with a warning counts as failed.
 */
final class PostgresDatabase implements Database {
  private static final Dialect DIALECT =
      new Dialect(
          "CAST(extract(epoch FROM statement_timestamp()) * 1000 AS BIGINT)",
          "FOR UPDATE SKIP LOCKED",
          "SELECT pg_advisory_xact_lock(hashtext('crashpoint'))");
  private static final String NOT_DURABLE = "commits are not durable";

  /** Runs on every new connection, so that it also covers the primary after a failover. */
  private static final String DURABILITY_CHECK =
      """
      DO $$ DECLARE problem text; BEGIN
        SELECT string_agg(format('%%s is ''%%s''', name, setting), ', ') INTO problem FROM pg_settings
        WHERE (name IN ('fsync', 'full_page_writes') AND setting <> 'on')
          OR (name = 'synchronous_commit' AND setting NOT IN ('on', 'remote_apply'))
          OR (name = 'synchronous_standby_names' AND setting = '' AND %s);
        IF problem IS NOT NULL THEN RAISE '%s: %%', problem; END IF;
      END $$
      """;

  private final String location;
  private final HikariDataSource pool;

  PostgresDatabase(String url) {
    location = url.replaceFirst("\\?.*", "");
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(url);
    config.setAutoCommit(false);
    config.setMaximumPoolSize(8);
    config.setMinimumIdle(2);
    config.setConnectionTimeout(3_000);
    config.setValidationTimeout(1_000);
    config.setInitializationFailTimeout(-1);
    config.setConnectionInitSql(DURABILITY_CHECK.formatted(location.contains(","), NOT_DURABLE));
    config.setIsolateInternalQueries(true);
    config.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
    config.addDataSourceProperty("ApplicationName", "crashpoint");
    config.addDataSourceProperty("targetServerType", "primary");
    config.addDataSourceProperty("hostRecheckSeconds", "2");
    config.addDataSourceProperty("connectTimeout", "2");
    config.addDataSourceProperty("sslResponseTimeout", "2000");
    config.addDataSourceProperty("socketTimeout", "8");
    pool = new HikariDataSource(config);
  }

  @Override
  public Dialect getDialect() {
    return DIALECT;
  }

  @Override
  public <T> T runTransaction(Work<T> work) {
    try (Connection connection = pool.getConnection()) {
      T value = work.runStatements(new Transaction(connection));
      connection.clearWarnings();
      connection.commit();
      SQLWarning warning = connection.getWarnings();
      if (warning != null) {
        throw warning;
      }
      return value;
    } catch (SQLException exception) {
      LedgerException failure = new LedgerException(location, exception);
      if (String.valueOf(failure.getMessage()).contains(NOT_DURABLE)) {
        throw new NotDurableException(String.valueOf(failure.getMessage()));
      }
      throw failure;
    }
  }

  /**
   * idle_in_transaction_session_timeout misses a client that stops in the middle of a batch. A
   * session that waits for its standby is in SyncRep, and is never aborted.
   */
  @Override
  public void abortStalledTransactions() {
    runTransaction(
        transaction ->
            transaction.executeUpdate(
                """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE application_name = 'crashpoint' AND datname = current_database() AND usename = current_user
          AND wait_event IN ('ClientRead', 'ClientWrite') AND xact_start IS NOT NULL
          AND abs(extract(epoch FROM clock_timestamp() - state_change)) > 3
        """));
  }

  @Override
  public void close() {
    pool.close();
  }
}
