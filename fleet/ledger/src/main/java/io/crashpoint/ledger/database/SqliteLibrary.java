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

  private static boolean isLoaded;

  private SqliteLibrary() {}

  /** Does nothing after the first call, or if the user has set org.sqlite.tmpdir. */
  static synchronized void loadLibrary() throws SQLException {
    if (isLoaded || System.getProperty(DIRECTORY_PROPERTY) != null) {
      return;
    }
    try {
      Path directory = Files.createTempDirectory("crashpoint-sqlite-");
      System.setProperty(DIRECTORY_PROPERTY, directory.toString());
      try {
        SQLiteJDBCLoader.initialize();
        isLoaded = true;
      } finally {
        // A target's own copy of the driver reads the same property, and may load later.
        System.clearProperty(DIRECTORY_PROPERTY);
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
