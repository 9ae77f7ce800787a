package io.crashpoint.simulator.cluster;

import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.SettingChange;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.run.RunContext;

/** The build and the settings with which a node starts next. */
public final class Deployment {
  private final RunContext runContext;
  private RunContext nodeContext;

  Deployment(RunContext runContext) {
    this.runContext = runContext;
    int number = runContext.scenario().settings().getInt(Setting.UPGRADE_FROM);
    nodeContext =
        number == 0
            ? runContext
            : runContext.withDeployment(
                runContext.target().getEarlierBuilds().get(number - 1), runContext.scenario());
  }

  public void upgradeBuild() {
    nodeContext = runContext.withDeployment(runContext.target(), nodeContext.scenario());
  }

  public void changeSetting(Step.Reconfigure step) {
    nodeContext =
        runContext.withDeployment(
            nodeContext.target(), SettingChange.applyChange(nodeContext.scenario(), step));
  }

  public RunContext getContext() {
    return nodeContext;
  }
}
