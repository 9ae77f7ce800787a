package io.crashpoint.ledger.database;

import java.util.Optional;
import java.util.function.LongSupplier;

/** A view of {@code database} whose transactions read {@code clock} instead of the wall clock. */
public record ManualClockDatabase(Database database, LongSupplier clock) implements Database {
  @Override
  public String getLockQuery() {
    return database.getLockQuery();
  }

  @Override
  public int getConnectionCount() {
    return database.getConnectionCount();
  }

  @Override
  public <T> T runTransaction(Work<T> work) {
    return database.runTransaction(
        transaction -> {
          transaction.setTimeMillis(clock.getAsLong());
          return work.runStatements(transaction);
        });
  }

  @Override
  public void stageValue(String hash, byte[] content) {
    database.stageValue(hash, content);
  }

  @Override
  public Optional<byte[]> findLocalValue(String hash) {
    return database.findLocalValue(hash);
  }

  @Override
  public void close() {
    database.close();
  }
}
