package io.crashpoint.triage.attribution;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.probe.BoundedReplay;
import java.util.List;

/**
 * Repeats a run without its earlier build. A bug of that build must not share an id with its return
 * in the build under test, or a gate and a mute would accept the return.
 */
final class UpgradeTrial {
  private UpgradeTrial() {}

  /** Returns the {@code causes} of {@code outcome}, and marks those that need the earlier build. */
  static List<Cause> markCauses(
      LoadedTarget target, Scenario scenario, RunOutcome outcome, List<Cause> causes) {
    if (scenario.settings().getLong(ClusterSettings.UPGRADE_FROM) == 0) {
      return causes;
    }
    Scenario control = scenario.withoutEarlierBuild();
    List<String> controlIds =
        BoundedReplay.runScenario(
                target,
                control,
                BoundedReplay.computeEventLimit(outcome.statistics().getEventCount()))
            .filter(result -> result.violation() != null)
            .stream()
            .flatMap(
                result -> Attributor.attributeViolation(target, control, result, null).stream())
            .map(Cause::id)
            .toList();
    return causes.stream()
        .map(cause -> controlIds.contains(cause.id()) ? cause : cause.withEarlierBuild())
        .toList();
  }
}
