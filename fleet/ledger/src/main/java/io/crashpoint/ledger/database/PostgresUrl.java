package io.crashpoint.ledger.database;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A PostgreSQL URL whose password is where the driver expects it. The driver logs a URL that it
 * cannot parse, and it and the server quote hosts, names and values that they refuse. So the syntax
 * is checked first, and no message quotes a URL that fails the check.
 */
final class PostgresUrl {
  static final String PREFIX = "jdbc:postgresql://";
  private static final Pattern PARTS = Pattern.compile("([^/?]*)/([^/?&;=@:\\s]*)(?:\\?(.*))?");
  private static final Pattern HOST =
      Pattern.compile("(?:[\\w.-]*|\\[[\\w:.%]+])(?::([0-9]{1,5}))?");
  private static final Pattern INVALID_ESCAPE = Pattern.compile("%(?!\\p{XDigit}{2})");
  private static final Pattern PASSWORD = Pattern.compile("(?i)(password|pwd)\\s*(=|:|%3D)");
  private static final int MAX_PORT = 65_535;

  private final List<String> hosts;
  private final String database;
  private final String query;

  /** Throws {@link IllegalArgumentException} if {@code url}, which has the prefix, is malformed. */
  PostgresUrl(String url) {
    Matcher parts = PARTS.matcher(url.substring(PREFIX.length()));
    checkSyntax(parts.matches(), "it lacks the / after the hosts, or the ? after the database");
    hosts = List.of(parts.group(1).split(",", -1));
    database = parts.group(2);
    query = parts.group(3) == null ? "" : parts.group(3);
    for (String host : hosts) {
      Matcher address = HOST.matcher(host);
      checkSyntax(address.matches(), "a host is not NAME or NAME:PORT");
      int port = address.group(1) == null ? 1 : Integer.parseInt(address.group(1));
      checkSyntax(port >= 1 && port <= MAX_PORT, "a port is not from 1 to " + MAX_PORT);
    }
    checkSyntax(!INVALID_ESCAPE.matcher(database + query).find(), "a literal % must be %25");
    for (String parameter : (database + "&" + query).split("&", -1)) {
      checkSyntax(
          parameter.matches("(?i)(ssl)?password=.*") || !PASSWORD.matcher(parameter).find(),
          "the password does not follow an &");
    }
    checkSyntax(isAcceptedByDriver(url), "the driver refuses one of its parameters");
  }

  private static boolean isAcceptedByDriver(String url) {
    try {
      return DriverManager.getDriver(url).acceptsURL(url);
    } catch (SQLException noSuitableDriver) {
      return false;
    }
  }

  private static void checkSyntax(boolean valid, String problem) {
    if (!valid) {
      throw new IllegalArgumentException(
          "the database URL is malformed: "
              + problem
              + "; expected "
              + PREFIX
              + "HOST[:PORT][,...]/DATABASE?user=NAME&password=SECRET");
    }
  }

  List<String> getHosts() {
    return hosts;
  }

  /** Returns the whole URL, password included, with {@code orderedHosts} as its hosts. */
  String formatUrl(List<String> orderedHosts) {
    return PREFIX + String.join(",", orderedHosts) + "/" + database + "?" + query;
  }

  /** Returns the URL without its parameters. */
  @Override
  public String toString() {
    return PREFIX + String.join(",", hosts) + "/" + database;
  }
}
