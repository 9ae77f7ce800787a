package io.crashpoint.simulator.deployment;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.SettingChange;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.simulator.run.NodeSetup;
import io.crashpoint.simulator.run.RunContext;

/** The build and the settings with which a node starts next. */
public final class Deployment {
  private final RunContext runContext;
  private NodeSetup setup;

  public Deployment(RunContext runContext) {
    this.runContext = runContext;
    Scenario scenario = runContext.scenario();
    int number = scenario.settings().getInt(ClusterSettings.UPGRADE_FROM);
    setup =
        number == 0
            ? new NodeSetup(runContext.target(), scenario)
            : new NodeSetup(
                runContext.target().getEarlierBuilds().get(number - 1),
                scenario.withSettings(
                    scenario.settings().withValue(ClusterSettings.UPGRADE_FROM, 0L)));
  }

  public void upgradeBuild() {
    setup = new NodeSetup(runContext.target(), setup.scenario());
  }

  public void changeSetting(Step.Reconfigure step) {
    setup = new NodeSetup(setup.target(), SettingChange.applyChange(setup.scenario(), step));
  }

  /** Returns the same instance until the build or a setting changes. */
  public NodeSetup getSetup() {
    return setup;
  }

  public RunContext getContext() {
    return runContext.withDeployment(setup.target(), setup.scenario());
  }
}
