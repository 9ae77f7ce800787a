package io.crashpoint.ledger.database;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class SqliteLibraryTest {
  @Test
  void leavesNoDeletedDirectoryForTheDriverOfATarget() throws SQLException {
    SqliteLibrary.loadLibrary();
    assertThat(System.getProperty("org.sqlite.tmpdir")).isNull();
  }
}
