package io.crashpoint.campaign;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.attribution.Attributor;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.finding.Finding;
import io.crashpoint.explorer.finding.FindingGroup;
import io.crashpoint.explorer.shrink.Shrinker;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.util.List;
import java.util.Optional;

/**
 * Runs scenarios on this build and on a finding's {@link ReferenceBuilds reference}. A violation
 * with the finding's signature whose scenario passes on the reference is another bug, unless the
 * edits between the builds have only shifted its schedule.
 */
final class BuildComparison {
  private static final int VARIANT_COUNT = 100;

  /** A shift makes as many variants fail only on one build as only on the other, plus noise. */
  private static final int MIN_EXCESS_COUNT = 3;

  private final Build build;
  private final Campaign campaign;
  private final LoadedTarget reference;
  private final String findingId;

  BuildComparison(Build build, Campaign campaign, LoadedTarget reference, String findingId) {
    this.build = build;
    this.campaign = campaign;
    this.reference = reference;
    this.findingId = findingId;
  }

  /** A scenario that the reference cannot run, such as one with a new setting, shows no old bug. */
  boolean passesOnReference(Scenario scenario) {
    return runOnReference(scenario).map(RunOutcome::violation).isEmpty();
  }

  /**
   * Returns whether the example of {@code group}, which passes on the reference, is another bug.
   */
  boolean isNewBug(FindingGroup group) {
    Finding shrunk =
        Shrinker.shrinkGroup(
            new RunExecutor(campaign, build.target()), group, List.of(), this::passesOnReference);
    ScenarioVariants variants =
        new ScenarioVariants(
            new RecordedScenario(
                build, ConfigReader.parse(findingId, shrunk.formatFile(campaign)), "comparison"));
    int currentOnlyCount = 0;
    int referenceOnlyCount = 0;
    boolean shifted = false;
    for (int index = 0; index < VARIANT_COUNT; index++) {
      Scenario variant = variants.drawVariant();
      RunOutcome current = Simulation.runScenario(build.target(), variant, RunListener.NONE);
      RunOutcome earlier = runOnReference(variant).orElse(current);
      if (current.traceDigest() != earlier.traceDigest()) {
        boolean failsNow =
            Attributor.findCause(build.target(), variant, current, findingId).isPresent();
        boolean failedEarlier =
            Attributor.findCause(reference, variant, earlier, findingId).isPresent();
        currentOnlyCount += failsNow && !failedEarlier ? 1 : 0;
        referenceOnlyCount += failedEarlier && !failsNow ? 1 : 0;
        shifted |= failedEarlier;
      }
    }
    return !shifted || currentOnlyCount >= 2 * referenceOnlyCount + MIN_EXCESS_COUNT;
  }

  private Optional<RunOutcome> runOnReference(Scenario scenario) {
    try {
      return Optional.of(Simulation.runScenario(reference, scenario, RunListener.NONE));
    } catch (IllegalStateException | IllegalArgumentException | LinkageError exception) {
      return Optional.empty();
    }
  }
}
