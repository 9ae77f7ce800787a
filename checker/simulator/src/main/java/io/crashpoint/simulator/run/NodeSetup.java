package io.crashpoint.simulator.run;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Scenario;
import java.util.List;

/**
 * The build and the settings of one start of a node. {@code scenario} has no upgrade.
 *
 * @param replicas those that a probe's host of several groups may open
 */
public record NodeSetup(LoadedTarget target, Scenario scenario, List<ExpectedReplica> replicas) {
  public NodeSetup(LoadedTarget target, Scenario scenario) {
    this(target, scenario, List.of());
  }

  public NodeSetup withReplicas(List<ExpectedReplica> expected) {
    return new NodeSetup(target, scenario, expected);
  }

  public boolean hasWorkload() {
    return RunContext.selectWorkload(target, scenario) != null;
  }
}
