package io.crashpoint.sandbox.runtime;

/** The threads of the running node. */
public interface NodeProcess {
  /**
   * Charges {@code cost} units of a loop; returns false if they count against the task's loop
   * budget.
   */
  boolean chargeLoop(int cost);

  /** Notes that the running thread records an event, and so is not in a busy loop. */
  void noteProgress();

  JdkGlobals getGlobals();
}
