package io.crashpoint.ledger.database;

/** The database failed or did not answer. A write may or may not have been committed. */
public final class LedgerException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public LedgerException(String location, Exception cause) {
    super(
        "ledger "
            + location
            + ": "
            + cause.getMessage()
            + (cause.getCause() == null ? "" : ": " + cause.getCause().getMessage()),
        cause);
  }
}
