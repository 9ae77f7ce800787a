package io.crashpoint.ledger.database;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Runs parameterised statements inside one transaction. */
public final class Transaction {
  /** Converts the current row. */
  public interface RowMapper<T> {
    T mapRow(Row row) throws SQLException;
  }

  /** Consumes the current row. */
  public interface RowVisitor {
    void visitRow(Row row) throws SQLException;
  }

  /** Sees every update and every BYTEA value of a transaction that is not pipelined. */
  public interface Interceptor {
    Interceptor NONE = new Interceptor() {};

    /** Returns the parameters with which {@code sql} runs in place of {@code rows}. */
    default List<Object[]> interceptUpdate(String sql, List<Object[]> rows) {
      return rows;
    }

    default byte[] readBytes(ResultSet results, int column) throws SQLException {
      return results.getBytes(column);
    }
  }

  /** Runs one statement again, on another database. */
  interface Repetition {
    void repeatStatement(Transaction other) throws SQLException;
  }

  /** Sees every statement of a transaction that is not pipelined; see {@link MirrorDatabase}. */
  interface Observer {
    Observer NONE = repetition -> new StatementChecksum(null);

    StatementChecksum beginStatement(Repetition repetition) throws SQLException;
  }

  private static final int ROWS_PER_STATEMENT = 200;
  private static final int KEYS_PER_QUERY = 1_000;
  private static final int MAX_DEFERRED_PARAMETER_COUNT = 5_000;

  private final Connection connection;
  private final boolean pipelined;
  private final String clockQuery;
  private final Interceptor interceptor;
  private Observer observer = Observer.NONE;
  private long timeMillis;
  private final List<String> deferredStatements = new ArrayList<>();
  private final List<Object> deferredParameters = new ArrayList<>();

  /**
   * {@code pipelined} says that {@code connection} accepts several statements in one. {@code
   * clockQuery} returns the database's clock in Unix milliseconds.
   */
  Transaction(
      Connection connection, boolean pipelined, String clockQuery, Interceptor interceptor) {
    this.interceptor = interceptor;
    this.clockQuery = clockQuery;
    this.connection = connection;
    this.pipelined = pipelined;
  }

  Transaction withObserver(Observer statementObserver) {
    Transaction observed = new Transaction(connection, pipelined, clockQuery, interceptor);
    observed.observer = statementObserver;
    return observed;
  }

  /**
   * Returns one time for the whole transaction, in Unix milliseconds. No other statement reads a
   * clock, so a transaction is a function of this time and the tables.
   */
  public long getTimeMillis() throws SQLException {
    if (timeMillis == 0) {
      // A repetition would read another time.
      Transaction reader = observer == Observer.NONE ? this : withObserver(Observer.NONE);
      timeMillis = reader.queryFirst(clockQuery, row -> row.getLong(1)).orElseThrow();
    }
    return timeMillis;
  }

  /** Replaces the database's clock for this transaction. */
  void setTimeMillis(long millis) {
    timeMillis = millis;
  }

  /** Runs {@code sql} before the next statement or the commit, without a round trip of its own. */
  public void deferUpdate(String sql, Object... parameters) throws SQLException {
    if (!pipelined) {
      executeUpdate(sql, parameters);
      return;
    }
    deferredStatements.add(sql);
    deferredParameters.addAll(Arrays.asList(parameters));
    if (deferredParameters.size() > MAX_DEFERRED_PARAMETER_COUNT) {
      flushUpdates();
    }
  }

  /** Defers {@code sql}, in which %s stands for a list of {@code rows}. */
  public void deferRows(String sql, List<Object[]> rows) throws SQLException {
    for (int start = 0; start < rows.size(); start += ROWS_PER_STATEMENT) {
      List<Object[]> page = rows.subList(start, Math.min(rows.size(), start + ROWS_PER_STATEMENT));
      deferUpdate(
          sql.formatted(formatPlaceholders(page)), page.stream().flatMap(Arrays::stream).toArray());
    }
  }

  void flushUpdates() throws SQLException {
    if (!deferredStatements.isEmpty()) {
      executeDeferred(0).close();
    }
  }

  /** Returns the statement at the result of the last deferred one. None stays deferred. */
  private PreparedStatement executeDeferred(int fetchCount) throws SQLException {
    List<String> statements = List.copyOf(deferredStatements);
    Object[] parameters = deferredParameters.toArray();
    deferredStatements.clear();
    deferredParameters.clear();
    PreparedStatement statement = connection.prepareStatement(String.join(";", statements));
    try {
      statement.setFetchSize(fetchCount);
      bindParameters(statement, parameters);
      statement.execute();
      for (int index = 1; index < statements.size(); index++) {
        statement.getMoreResults();
      }
      return statement;
    } catch (SQLException exception) {
      statement.close();
      throw exception;
    }
  }

  /** Returns the number of changed rows. */
  public int executeUpdate(String sql, Object... parameters) throws SQLException {
    flushUpdates();
    Object[] values = interceptor.interceptUpdate(sql, List.<Object[]>of(parameters)).get(0);
    try (StatementChecksum checksum =
            observer.beginStatement(other -> other.executeUpdate(sql, values));
        PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, values);
      statement.execute();
      checksum.addNumber(statement.getUpdateCount());
      return statement.getUpdateCount();
    }
  }

  /**
   * Runs {@code sql} for each of {@code rows}, in order, and returns each number of changed rows.
   */
  public int[] executeBatch(String sql, List<Object[]> rows) throws SQLException {
    if (rows.isEmpty()) {
      return new int[0];
    }
    flushUpdates();
    List<Object[]> values = List.copyOf(interceptor.interceptUpdate(sql, rows));
    try (StatementChecksum checksum =
            observer.beginStatement(other -> other.executeBatch(sql, values));
        PreparedStatement statement = connection.prepareStatement(sql)) {
      for (Object[] parameters : values) {
        bindParameters(statement, parameters);
        statement.addBatch();
      }
      int[] rowCounts = statement.executeBatch();
      Arrays.stream(rowCounts).forEach(checksum::addNumber);
      return rowCounts;
    }
  }

  public <T> List<T> queryRows(String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    List<T> values = new ArrayList<>();
    visitRows(sql, 0, row -> values.add(mapper.mapRow(row)), parameters);
    return values;
  }

  /** Holds at most {@code fetchCount} rows in memory; 0 means no limit. */
  public void visitRows(String sql, int fetchCount, RowVisitor visitor, Object... parameters)
      throws SQLException {
    if (interceptor != Interceptor.NONE && sql.contains("RETURNING")) {
      throw new IllegalStateException("a replica would miss the update in this query: " + sql);
    }
    deferredStatements.add(sql);
    deferredParameters.addAll(Arrays.asList(parameters));
    try (StatementChecksum checksum =
            observer.beginStatement(
                other -> other.visitRows(sql, fetchCount, row -> {}, parameters));
        PreparedStatement statement = executeDeferred(fetchCount);
        ResultSet results = statement.getResultSet()) {
      Row row = new Row(results, interceptor);
      while (results.next()) {
        checksum.addRow(results);
        try {
          visitor.visitRow(row);
        } catch (SQLException | RuntimeException | Error failure) {
          checksum.finishQuery(results);
          throw failure;
        }
      }
      checksum.finishQuery(results);
    }
  }

  public <T> Optional<T> queryFirst(String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    return queryRows(sql, mapper, parameters).stream().findFirst();
  }

  /**
   * Returns the rows of {@code table} that meet {@code condition} for one of {@code keys}, whose
   * parts it names column1, column2 and so on.
   */
  public <T> List<T> queryByKeys(
      String columns, String table, String condition, RowMapper<T> mapper, List<Object[]> keys)
      throws SQLException {
    List<T> values = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += KEYS_PER_QUERY) {
      List<Object[]> page = keys.subList(start, Math.min(keys.size(), start + KEYS_PER_QUERY));

      values.addAll(
          queryRows(
              "SELECT %s FROM (VALUES %s) AS sought CROSS JOIN %s WHERE %s"
                  .formatted(columns, formatPlaceholders(page), table, condition),
              mapper,
              page.stream().flatMap(Arrays::stream).toArray()));
    }
    return values;
  }

  /** Replaces the character that PostgreSQL refuses in text. */
  public static String sanitizeText(String text) {
    return text.replace('\0', '?');
  }

  private static String formatPlaceholders(List<Object[]> rows) {
    return String.join(
        ", ", Collections.nCopies(rows.size(), "(?" + ", ?".repeat(rows.get(0).length - 1) + ")"));
  }

  private static void bindParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }
}
