package io.crashpoint.ledger.database;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.util.HostSpec;

/**
 * Connects to the first host of a URL that says it is the primary. A deposed primary that nothing
 * has stopped says so too, but can never commit, so a host that fails moves to the end of the list.
 */
@SuppressWarnings("serial") // It is never serialised.
final class PrimaryDataSource extends PGSimpleDataSource {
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
    return DriverManager.getConnection(formatUrl(), defaults);
  }

  synchronized void demoteHost(HostSpec failed) {
    hosts.sort(
        Comparator.comparing(
            host -> host.equals(failed.toString()) || host.equals(failed.getHost())));
  }

  private synchronized String formatUrl() {
    return url.formatUrl(hosts);
  }
}
