package io.crashpoint.ledger.database;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of a SQLite database, which repeats each statement on its own thread. SQLite does
 * not verify the pages that it reads, but damage to one copy makes the results differ. That covers
 * a damaged index or condition too, which hides a row instead of changing it.
 *
 * <p>Callers must be serialized. A statement must depend only on the tables and its parameters.
 */
public final class MirrorDatabase implements AutoCloseable {
  private final Connection connection;
  private final Transaction statements;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "ledger-mirror");
            thread.setDaemon(true);
            return thread;
          });

  /** Sums, since a query inside the visitor of another ends first on the primary copy. */
  private long primaryChecksumSum;

  private long mirrorChecksumSum;

  /** The first failure on this copy since the results were last equal. */
  private @Nullable Exception mirrorFailure;

  /** The {@link System#nanoTime} at which the primary copy made a commit that this one lacks. */
  private volatile @Nullable Long pendingCommitNanos;

  /** {@code connection} must have the content of the primary copy. */
  public MirrorDatabase(Connection connection) {
    this.connection = connection;
    statements =
        SqliteDatabase.createTransaction(connection, Transaction.Interceptor.NONE)
            .withObserver(
                repetition -> new StatementChecksum(checksum -> mirrorChecksumSum += checksum));
  }

  /** Returns a transaction on {@code primary} whose statements this copy repeats. */
  public Transaction createTransaction(Connection primary, Transaction.Interceptor interceptor) {
    return SqliteDatabase.createTransaction(primary, interceptor)
        .withObserver(
            repetition -> {
              if (executor.isShutdown()) {
                throw new SQLException("the database is closed");
              }
              executor.execute(() -> repeatStatement(repetition));
              return new StatementChecksum(checksum -> primaryChecksumSum += checksum);
            });
  }

  private void repeatStatement(Transaction.Repetition repetition) {
    try {
      repetition.repeatStatement(statements);
    } catch (SQLException | RuntimeException exception) {
      mirrorFailure = mirrorFailure == null ? exception : mirrorFailure;
    }
  }

  /** Starts the timer of {@link #getCommitDelayMillis}. The primary copy has just committed. */
  public void recordCommit() {
    pendingCommitNanos = System.nanoTime();
    executor.execute(() -> pendingCommitNanos = null);
  }

  /** Returns for how long this copy has lacked the last commit, or 0. Any thread may call it. */
  public long getCommitDelayMillis() {
    Long startNanos = pendingCommitNanos;
    return startNanos == null ? 0 : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Waits for all repetitions, and describes any difference. A difference is permanent. */
  public Optional<String> findDifference() {
    waitForRepetitions();
    if (primaryChecksumSum == mirrorChecksumSum) {
      mirrorFailure = null;
      return Optional.empty();
    }
    return Optional.of(
        mirrorFailure == null
            ? "a statement has different results on them"
            : "a statement failed on the mirror: " + mirrorFailure.getMessage());
  }

  private void waitForRepetitions() {
    if (!executor.isShutdown()) {
      CompletableFuture.runAsync(() -> {}, executor).join();
    }
  }

  @Override
  public void close() throws SQLException {
    waitForRepetitions();
    executor.shutdown();
    connection.close();
  }
}
