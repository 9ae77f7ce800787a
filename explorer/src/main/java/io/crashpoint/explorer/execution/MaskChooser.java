package io.crashpoint.explorer.execution;

import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.attribution.Attributor;
import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.Policy;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.simulator.RunOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one run past the muted findings that it meets. The run starts without a mask, so each
 * finding is still seen and counted; it is then repeated with a mask for that violation.
 */
final class MaskChooser {
  private static final int MAX_MASK_COUNT = 12;
  private static final int MAX_MASKS_PER_CAUSE = 5;
  private static final int MAX_SKIPPED_FAULT_COUNT = 2;

  private final LoadedTarget target;
  private final ScenarioFactory factory;
  private final Policy policy;
  private final List<RunFinding> findings = new ArrayList<>();
  private final boolean enabled;
  private boolean finished;

  /** A script and a sweep test exactly what they say, so they get no mask. */
  MaskChooser(
      LoadedTarget target, ScenarioFactory factory, CampaignConfig config, Schedule schedule) {
    this.target = target;
    this.factory = factory;
    policy = config.policy();
    enabled =
        !policy.mutes().isEmpty()
            && !config.isSweep()
            && config.profiles().get(schedule.profileIndex()).isGenerated();
  }

  boolean isEnabled() {
    return enabled;
  }

  /**
   * Returns the masks with which to repeat the run of {@code schedule}, or null if {@code outcome}
   * stands.
   *
   * @param schedule includes the faults that the strategy chose
   * @param candidates has observed that run
   */
  @Nullable List<Mask> chooseMasks(
      Schedule schedule, RunOutcome outcome, MaskCandidates candidates) {
    List<Mask> masks = schedule.masks();
    if (!enabled || finished) {
      return null;
    }
    if (!masks.isEmpty() && isUndecided(outcome, masks)) {
      finished = true;
      return masks.subList(0, masks.size() - 1);
    }
    if (outcome.violation() == null || masks.size() == MAX_MASK_COUNT) {
      return null;
    }
    List<Cause> causes =
        Attributor.findCauses(target, factory.createScenario(schedule), outcome, policy);
    long recurrenceCount =
        findings.stream().filter(finding -> finding.id().equals(causes.get(0).id())).count();
    Optional<Mask> mask =
        candidates.listMasks(outcome, causes, recurrenceCount >= MAX_SKIPPED_FAULT_COUNT).stream()
            .filter(candidate -> !masks.contains(candidate))
            .findFirst();
    if (mask.isEmpty()
        || recurrenceCount >= MAX_MASKS_PER_CAUSE
        || causes.stream().anyMatch(cause -> policy.findMute(cause.id()).isEmpty())) {
      return null;
    }
    causes.forEach(
        cause -> findings.add(cause.createFinding(factory.formatSeed(schedule), outcome)));
    return Stream.concat(masks.stream(), mask.stream()).toList();
  }

  /** A node that fails again and again at a masked site may stall the cluster: no second bug. */
  private static boolean isUndecided(RunOutcome outcome, List<Mask> masks) {
    Violation violation = outcome.violation();
    if (violation == null) {
      return outcome.verdict() != Verdict.PASS;
    }
    return (violation.rule() == Rule.NO_PROGRESS || violation.cause().equals("stalled"))
        && masks.stream().anyMatch(mask -> mask.kind() == Mask.Kind.ALLOW_FAILURE);
  }

  /** Returns the muted findings that the run has passed, each with the seed that shows it. */
  List<RunFinding> getFindings() {
    return findings;
  }
}
