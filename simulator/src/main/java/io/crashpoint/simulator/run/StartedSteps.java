package io.crashpoint.simulator.run;

import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import java.util.List;

/**
 * The steps that a run has started. Timeouts and message sizes follow these and not the whole
 * scenario, because a guided run replaces the later steps and must repeat the trace up to them.
 */
public final class StartedSteps {
  private final Scenario scenario;
  private Scenario prefix;

  /** The prefix's operations, or -1 until they are counted. */
  private long operationCount = -1;

  /** Starts with every step, which is the bound for a probe. */
  StartedSteps(Scenario scenario) {
    this.scenario = scenario;
    prefix = scenario;
  }

  public void setCount(int stepCount) {
    prefix = scenario.withFirstSteps(stepCount);
    operationCount = -1;
  }

  public List<Step> getSteps() {
    return prefix.steps();
  }

  public long countOperations() {
    if (operationCount < 0) {
      operationCount = prefix.countOperations();
    }
    return operationCount;
  }

  long countSizedBytes() {
    return prefix.countSizedBytes();
  }

  long countBurstEntries() {
    return prefix.steps().stream()
        .mapToLong(step -> step instanceof Step.Burst burst ? burst.count() : 0)
        .sum();
  }
}
