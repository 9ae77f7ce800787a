package io.crashpoint.sandbox.runtime;

/** A node's environment that decides whether a task which has spent its loop budget is hung. */
public interface LoopBudgetOwner {
  /** Returns whether the running task gets another {@link Sandbox#BASE_BUDGET}. */
  boolean grantLoopBudget();
}
