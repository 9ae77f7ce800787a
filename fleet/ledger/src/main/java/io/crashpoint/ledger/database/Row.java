package io.crashpoint.ledger.database;

import java.sql.ResultSet;
import java.sql.SQLException;

/** The current row of a query. Column indexes start at 1. */
public final class Row {
  private final ResultSet results;
  private final Transaction.Interceptor interceptor;

  Row(ResultSet results, Transaction.Interceptor interceptor) {
    this.results = results;
    this.interceptor = interceptor;
  }

  public String getString(int column) throws SQLException {
    return results.getString(column);
  }

  public String getString(String column) throws SQLException {
    return results.getString(column);
  }

  public int getInt(int column) throws SQLException {
    return results.getInt(column);
  }

  public int getInt(String column) throws SQLException {
    return results.getInt(column);
  }

  public long getLong(int column) throws SQLException {
    return results.getLong(column);
  }

  public long getLong(String column) throws SQLException {
    return results.getLong(column);
  }

  public boolean getBoolean(int column) throws SQLException {
    return results.getBoolean(column);
  }

  public byte[] getBytes(int column) throws SQLException {
    return interceptor.readBytes(results, column);
  }

  public byte[] getBytes(String column) throws SQLException {
    return getBytes(results.findColumn(column));
  }

  /** Returns all columns, as parameters for another statement. */
  public Object[] getValues() throws SQLException {
    Object[] values = new Object[results.getMetaData().getColumnCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = results.getObject(index + 1);
    }
    return values;
  }
}
