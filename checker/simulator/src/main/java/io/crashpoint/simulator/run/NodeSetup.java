package io.crashpoint.simulator.run;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Scenario;

/** The build and the settings of one start of a node. {@code scenario} has no upgrade. */
public record NodeSetup(LoadedTarget target, Scenario scenario) {
  public boolean hasWorkload() {
    return RunContext.selectWorkload(target, scenario) != null;
  }
}
