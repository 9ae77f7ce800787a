package io.crashpoint.ledger.database;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.regex.Pattern;
import org.postgresql.util.HostSpec;

/**
 * A pool of connections to whichever PostgreSQL host is the primary.
 *
 * <p>PostgreSQL commits locally and then waits for the standby. If that wait is cancelled, the
 * commit succeeds with only a warning and can vanish in a failover. So commits are never cancelled,
 * timeouts are on the socket, and a commit with a warning counts as failed. So does one that
 * follows a reload of the server's configuration, which can end that wait without a warning.
 */
final class PostgresDatabase implements Database {
  private static final String CLOCK_QUERY =
      "SELECT CAST(extract(epoch FROM clock_timestamp()) * 1000 AS BIGINT)";
  private static final int CONNECTION_COUNT = 8;

  /** A connection error, or a lock timeout, which a deposed primary's stuck commit causes. */
  private static final Pattern HOST_FAILURE_STATE = Pattern.compile("08...|55P03");

  /**
   * Below the socket timeout, after which the server would go on waiting for the lock, in a session
   * without a client. It does not apply to the wait for a standby.
   */
  private static final String LOCK_TIMEOUT_SETTING = "SET lock_timeout = '7s'; ";

  private static final String NOT_DURABLE = "commits are not durable";

  /**
   * A campaign's rows grow from none to millions between two updates of the statistics. A cached
   * plan would keep scanning the table, and a sort would read all rows for each page of them.
   */
  private static final String PLANNER_SETTINGS =
      "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_sort = off; SET jit = off; ";

  /** Runs on every new connection, so that it also covers the primary after a failover. */
  private static final String DURABILITY_CHECK =
      """
      DO $$ DECLARE problem text; BEGIN
        SELECT string_agg(format('%%s is ''%%s''', name, setting), ', ') INTO problem FROM pg_settings
        WHERE (name IN ('fsync', 'full_page_writes') AND setting <> 'on')
          OR (name = 'synchronous_commit' AND setting NOT IN ('on', 'remote_apply'))
          OR (name = 'synchronous_standby_names' AND setting = '' AND %s);
        IF problem IS NOT NULL THEN RAISE '%s: %%', problem; END IF;
        SET client_min_messages = warning;
        PERFORM set_config('crashpoint.checked_load_time', extract(epoch FROM pg_conf_load_time())::text, false);
      END $$
      """;

  private static final String RELOAD_QUERY =
      "SELECT 1 WHERE current_setting('crashpoint.checked_load_time') <> extract(epoch FROM pg_conf_load_time())::text";

  private final String location;
  private final PrimaryDataSource dataSource;
  private final HikariDataSource pool;

  PostgresDatabase(PostgresUrl url) {
    location = url.toString();
    HikariConfig config = new HikariConfig();
    dataSource = new PrimaryDataSource(url);
    config.setDataSource(dataSource);
    config.setAutoCommit(false);
    config.setMaximumPoolSize(CONNECTION_COUNT);
    config.setMinimumIdle(2);
    config.setConnectionTimeout(3_000);
    config.setValidationTimeout(1_000);
    config.setInitializationFailTimeout(-1);
    config.setConnectionInitSql(
        PLANNER_SETTINGS
            + LOCK_TIMEOUT_SETTING
            + DURABILITY_CHECK.formatted(url.getHosts().size() > 1, NOT_DURABLE));
    config.setIsolateInternalQueries(true);
    config.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
    pool = new HikariDataSource(config);
  }

  @Override
  public String getLockQuery() {
    return "SELECT pg_advisory_xact_lock(hashtext('crashpoint'))";
  }

  @Override
  public int getConnectionCount() {
    return CONNECTION_COUNT;
  }

  @Override
  public <T> T runTransaction(Work<T> work) {
    HostSpec host = null;
    try (Connection connection = pool.getConnection()) {
      host = PrimaryDataSource.getHost(connection);
      Transaction transaction =
          new Transaction(connection, true, CLOCK_QUERY, Transaction.Interceptor.NONE);
      T value = work.runStatements(transaction);
      transaction.flushUpdates();
      connection.clearWarnings();
      connection.commit();
      SQLWarning warning = connection.getWarnings();
      if (warning != null) {
        throw warning;
      }
      connection.setAutoCommit(true);
      if (transaction.queryFirst(RELOAD_QUERY, row -> true).isPresent()) {
        pool.getHikariPoolMXBean().softEvictConnections();
        throw new SQLException(
            "the server has reloaded its configuration; reconnecting to check it");
      }
      return value;
    } catch (SQLException exception) {
      if (host != null
          && HOST_FAILURE_STATE.matcher(String.valueOf(exception.getSQLState())).matches()) {
        // Connections that only read would otherwise stay with a deposed primary for ever.
        dataSource.demoteHost(host);
        pool.getHikariPoolMXBean().softEvictConnections();
      }
      LedgerException failure = new LedgerException(location, exception);
      if (String.valueOf(failure.getMessage()).contains(NOT_DURABLE)) {
        throw new NotDurableException(String.valueOf(failure.getMessage()));
      }
      throw failure;
    }
  }

  /**
   * idle_in_transaction_session_timeout misses a client that stops in the middle of a batch. A
   * session that waits for its standby is in SyncRep, and is never aborted. A slow transfer looks
   * like a stall, so only a session that blocks another is aborted.
   */
  @Override
  public void abortStalledTransactions() {
    runTransaction(
        transaction ->
            transaction.executeUpdate(
                """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE datname = current_database() AND usename = current_user
          AND wait_event IN ('ClientRead', 'ClientWrite') AND xact_start IS NOT NULL
          AND abs(extract(epoch FROM clock_timestamp() - state_change)) > 3
          AND pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM pg_stat_activity WHERE wait_event_type = 'Lock')
        """));
  }

  @Override
  public void close() {
    pool.close();
  }
}
