package io.crashpoint.ledger.database;

/** The database failed or did not answer. A write may or may not have been committed. */
public final class LedgerException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public LedgerException(String location, Exception cause) {
    super(
        "ledger "
            + location
            + ": "
            + describeCause(cause)
            + (cause.getCause() == null ? "" : ": " + describeCause(cause.getCause())),
        cause);
  }

  private static String describeCause(Throwable cause) {
    return cause.getMessage() == null ? cause.getClass().getName() : cause.getMessage();
  }
}
