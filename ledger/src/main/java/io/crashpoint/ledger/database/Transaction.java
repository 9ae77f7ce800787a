package io.crashpoint.ledger.database;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Runs parameterised statements inside one transaction. */
public final class Transaction {
  /** Converts the current row. */
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  private final Connection connection;

  Transaction(Connection connection) {
    this.connection = connection;
  }

  /** Returns the number of changed rows. */
  public int executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      statement.execute();
      return statement.getUpdateCount();
    }
  }

  /**
   * Runs {@code sql} for each of {@code rows}, in order, and returns each number of changed rows.
   */
  public int[] executeBatch(String sql, List<Object[]> rows) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (Object[] parameters : rows) {
        bindParameters(statement, parameters);
        statement.addBatch();
      }
      return statement.executeBatch();
    }
  }

  public <T> List<T> queryRows(String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      List<T> values = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          values.add(mapper.mapRow(rows));
        }
      }
      return values;
    }
  }

  public <T> Optional<T> queryFirst(String sql, RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    return queryRows(sql, mapper, parameters).stream().findFirst();
  }

  private static void bindParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }
}
