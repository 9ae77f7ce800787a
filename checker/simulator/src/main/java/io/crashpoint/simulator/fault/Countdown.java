package io.crashpoint.simulator.fault;

import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.NodeSet;

/** Counts the calls or events of some nodes until the fault that a step has armed is due. */
public final class Countdown<S extends Step> {
  private final long nodes;
  private final S step;
  private final int stepIndex;
  private final long dueCount;
  private long count;

  /**
   * {@code nodes} is a {@link NodeSet}; the fault is due from their occurrence {@code dueCount} on.
   */
  public Countdown(long nodes, S step, int stepIndex, long dueCount) {
    this.nodes = nodes;
    this.step = step;
    this.stepIndex = stepIndex;
    this.dueCount = dueCount;
  }

  /**
   * Counts an occurrence if {@code node} is selected, and returns whether the fault is due at it.
   */
  public boolean countOccurrence(int node) {
    return NodeSet.contains(nodes, node) && ++count >= dueCount;
  }

  public long getCount() {
    return count;
  }

  public S getStep() {
    return step;
  }

  int getStepIndex() {
    return stepIndex;
  }
}
