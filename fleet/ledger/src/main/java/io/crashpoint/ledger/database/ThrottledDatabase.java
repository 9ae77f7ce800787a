package io.crashpoint.ledger.database;

import java.sql.SQLTimeoutException;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A view of a database for all work but the scheduler's. However many uploads, submissions and
 * pages wait for slow commits, a cycle finds a connection, and waits for at most one of them.
 */
public final class ThrottledDatabase implements Database {
  /** Below the timeout of every client, so that no transaction starts for one that has left. */
  static final long QUEUE_TIMEOUT_SECONDS = 10;

  private final Database database;
  private final Semaphore connectionPermits;
  private final Semaphore lockPermit = new Semaphore(1, true);

  public ThrottledDatabase(Database database) {
    this.database = database;
    // The scheduler and the search for stalled transactions need one each.
    connectionPermits = new Semaphore(Math.max(1, database.getConnectionCount() - 2), true);
  }

  @Override
  public String getLockQuery() {
    return database.getLockQuery();
  }

  @Override
  public <T> T runTransaction(Work<T> work) {
    return callWithPermit(connectionPermits, () -> database.runTransaction(work));
  }

  @Override
  public <T> T runLockedTransaction(Work<T> work) {
    return callWithPermit(lockPermit, () -> Database.super.runLockedTransaction(work));
  }

  @Override
  public void stageValue(String hash, byte[] content) {
    database.stageValue(hash, content);
  }

  @Override
  public Optional<byte[]> findLocalValue(String hash) {
    return database.findLocalValue(hash);
  }

  private static <T> T callWithPermit(Semaphore permits, Supplier<T> transaction) {
    try {
      if (!permits.tryAcquire(QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw createOverloadException();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw createOverloadException();
    }
    try {
      return transaction.get();
    } finally {
      permits.release();
    }
  }

  static LedgerException createOverloadException() {
    return new LedgerException(
        "this coordinator",
        new SQLTimeoutException(
            "no connection became free within " + QUEUE_TIMEOUT_SECONDS + " s"));
  }

  @Override
  public void close() {
    database.close();
  }
}
