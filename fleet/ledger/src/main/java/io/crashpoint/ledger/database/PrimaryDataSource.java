package io.crashpoint.ledger.database;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import org.postgresql.core.BaseConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.util.HostSpec;

/**
 * Connects to the host of a URL that can commit. A deposed primary that nothing has stopped still
 * says that it is the primary, so each connection starts with a commit, and a host that fails moves
 * to the end of the list.
 */
@SuppressWarnings("serial") // It is never serialised.
final class PrimaryDataSource extends PGSimpleDataSource {
  /**
   * A session that waits for its standby outlives its client. The lock leaves at most one such
   * probe, however long the standby is absent. It is one statement in autocommit mode, so that a
   * paused client never holds the lock.
   */
  private static final String COMMIT_PROBE =
      """
      DO $$ BEGIN
        SET LOCAL lock_timeout = '2s';
        PERFORM pg_advisory_xact_lock(hashtext('crashpoint probe'));
        PERFORM pg_logical_emit_message(true, 'crashpoint', 'probe');
      END $$
      """;

  private final PostgresUrl url;
  private final List<String> hosts;
  private final Properties defaults = new Properties();

  PrimaryDataSource(PostgresUrl url) {
    this.url = url;
    hosts = new ArrayList<>(url.getHosts());
    defaults.setProperty("ApplicationName", "crashpoint");
    defaults.setProperty("targetServerType", "primary");
    defaults.setProperty("hostRecheckSeconds", "2");
    defaults.setProperty("connectTimeout", "2");
    defaults.setProperty("sslResponseTimeout", "2000");
    defaults.setProperty("socketTimeout", "8");
    defaults.setProperty("socketFactory", WriteTimeoutSocketFactory.class.getName());
  }

  @Override
  public Connection getConnection() throws SQLException {
    Connection connection = DriverManager.getConnection(formatUrl(), defaults);
    HostSpec host = getHost(connection);
    try (Statement statement = connection.createStatement()) {
      statement.execute(COMMIT_PROBE);
      return connection;
    } catch (SQLException exception) {
      demoteHost(host);
      connection.close();
      throw new SQLException(
          host + " does not commit; it may lack a standby: " + exception.getMessage(), exception);
    }
  }

  static HostSpec getHost(Connection connection) throws SQLException {
    return connection.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec();
  }

  synchronized void demoteHost(HostSpec failed) {
    hosts.sort(
        Comparator.comparing(
            host -> host.equals(failed.toString()) || host.equals(failed.getHost())));
  }

  /**
   * A rewritten batch has no update counts, and a savepoint changes the xmin that {@link
   * PostgresRestoreDetector} compares. The driver uses a parameter's last value.
   */
  private synchronized String formatUrl() {
    return url.formatUrl(hosts) + "&reWriteBatchedInserts=false&autosave=never";
  }
}
