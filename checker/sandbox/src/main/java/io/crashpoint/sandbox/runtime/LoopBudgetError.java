package io.crashpoint.sandbox.runtime;

/** Ends a task that has spent its loop budget or recursed past the depth limit. */
public final class LoopBudgetError extends Error {
  private static final long serialVersionUID = 1;

  LoopBudgetError(String message) {
    super(message);
  }
}
