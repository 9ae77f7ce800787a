package io.crashpoint.sandbox.runtime;

/** Counts loop iterations in a local variable, and charges them to the task in batches. */
public final class Loops {
  private static final int BATCH_ITERATIONS = 256;

  private Loops() {}

  /**
   * Returns the next value of a method's local counter {@code count}.
   *
   * @param iterationCost an estimate of the work in the loop's body; negated if the loop has a
   *     counter of type {@code int}
   * @param isAdvancing whether each iteration moves a counter or a cursor, so that the loop
   *     probably computes instead of waiting for another thread
   */
  public static int countIteration(int count, int iterationCost, boolean isAdvancing) {
    if (count < BATCH_ITERATIONS - 1) {
      return count + 1;
    }
    // If this throws, the counter keeps its value and the method's next back edge throws again.
    Sandbox.getCurrent().chargeIterations(BATCH_ITERATIONS, iterationCost, isAdvancing);
    return 0;
  }

  /** Precedes a {@code Thread.yield} in an advancing loop, which cannot wait for a full batch. */
  public static void markAdvancing() {
    NodeProcess process = Sandbox.getCurrent().getProcess();
    if (process != null) {
      process.chargeLoop(0, 0, true);
    }
  }
}
