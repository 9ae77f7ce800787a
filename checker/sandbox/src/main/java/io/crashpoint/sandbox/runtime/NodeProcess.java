package io.crashpoint.sandbox.runtime;

import io.crashpoint.sandbox.loops.LoopTrial;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The threads of the running node. */
public interface NodeProcess {
  /**
   * Charges {@code iterations} of a loop; returns false if they count against the task's loop
   * budget.
   *
   * @param iterationCost see {@link Loops#countIteration}
   * @param isAdvancing see {@link Loops#countIteration}
   */
  boolean chargeLoop(int iterations, int iterationCost, boolean isAdvancing);

  /** Returns the trial of the running thread's loop, or null. */
  @Nullable LoopTrial findLoopTrial();

  /** Returns the node's static fields and the running thread, with its thread-local values. */
  List<?> listStaticRoots();

  /** Notes that the running thread records an event, and so is not in a busy loop. */
  void noteProgress();

  /** Returns whether the running thread is in the static initializer of an isolated class. */
  boolean isInitializingClass();

  JdkGlobals getGlobals();

  /** Returns the static fields of the node's initialized classes, by the index of each class. */
  @Nullable Object[] getFieldHolders();
}
