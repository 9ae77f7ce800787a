package io.crashpoint.ledger.database;

/** The database is configured so that a crash or a failover could lose a commit. */
public final class NotDurableException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  NotDurableException(String message) {
    super(message);
  }
}
