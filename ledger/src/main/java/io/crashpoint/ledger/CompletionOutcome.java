package io.crashpoint.ledger;

/** What the ledger did with a completion. */
public enum CompletionOutcome {
  /** It was the batch's first, and is stored. */
  STORED,
  /** Equal results were stored already. */
  DUPLICATE,
  /** Other results were stored already, and a run differs although neither execution failed. */
  CONFLICT,
  /** It has an error, and the batch will be leased again. */
  RETRIED,
  /**
   * The ledger has no such batch, its campaign has stopped, or one of the two executions of a run
   * failed.
   */
  IGNORED;

  /** Returns whether the completion's results are durable in the ledger. */
  public boolean isAcknowledged() {
    return this == STORED || this == DUPLICATE;
  }
}
