package io.crashpoint.ledger.database;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Objects;
import org.sqlite.SQLiteJDBCLoader;

/**
 * Loads SQLite's native library from a directory of this process. In a shared directory, the driver
 * logs a stack trace when its clean-up races with the exit of another process, and every killed
 * process leaves a copy of the library.
 */
final class SqliteLibrary {
  private static final String DIRECTORY_PROPERTY = "org.sqlite.tmpdir";

  private SqliteLibrary() {}

  /** Does nothing after the first call, or if the user has set org.sqlite.tmpdir. */
  static synchronized void loadLibrary() throws SQLException {
    if (System.getProperty(DIRECTORY_PROPERTY) != null) {
      return;
    }
    try {
      Path directory = Files.createTempDirectory("crashpoint-sqlite-");
      System.setProperty(DIRECTORY_PROPERTY, directory.toString());
      try {
        SQLiteJDBCLoader.initialize();
      } finally {
        // A loaded library stays mapped. Where it cannot be deleted, the driver tries at exit.
        for (File file : Objects.requireNonNull(directory.toFile().listFiles())) {
          file.delete();
        }
        directory.toFile().delete();
      }
    } catch (Exception exception) {
      throw new SQLException("cannot load SQLite's native library: " + exception, exception);
    }
  }
}
