package io.crashpoint.ledger.message;

/** What the ledger did with a completion. */
public enum CompletionOutcome {
  /** It was the first result of its task or merge, and is stored. */
  STORED,
  /** An equal result was stored already. */
  DUPLICATE,
  /**
   * Another result was stored already, although neither execution was stopped or skipped a step.
   */
  CONFLICT,
  /** It is a failure, which has ended its lease. */
  FAILED,
  /** The task or its campaign had ended otherwise, or a later attempt repeats it. */
  IGNORED;

  /** Returns whether the completion's result is durable in the ledger. */
  public boolean isAcknowledged() {
    return this == STORED || this == DUPLICATE;
  }
}
