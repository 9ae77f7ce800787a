package io.crashpoint.explorer.execution;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.attribution.Attributor;
import io.crashpoint.explorer.finding.Cause;
import io.crashpoint.explorer.finding.FindingId;
import io.crashpoint.explorer.probe.ConfirmationRun;
import io.crashpoint.explorer.probe.UnconfirmedViolation;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.Policy;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.RunOutcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Attributes the violations of one run: its own, and those of its probes, each of which first
 * becomes an explicit schedule.
 */
final class ViolationReview {
  private final LoadedTarget target;
  private final ScenarioFactory factory;
  private final Policy policy;
  private final Map<String, RunFinding> findingsById = new LinkedHashMap<>();
  private final List<Feature> features;
  private Schedule schedule;
  private RunOutcome outcome;
  private boolean refuted;

  /** {@code schedule} replays to {@code outcome}; {@code features} are those that the run added. */
  ViolationReview(
      LoadedTarget target,
      ScenarioFactory factory,
      Policy policy,
      Schedule schedule,
      RunOutcome outcome,
      List<Feature> features) {
    this.target = target;
    this.factory = factory;
    this.policy = policy;
    this.schedule = schedule;
    this.outcome = outcome;
    this.features = new ArrayList<>(features);
    attributeOutcome();
  }

  /**
   * Confirms {@code violations} until the run has a new finding that fails the campaign, and leaves
   * the rest to later runs. So a run whose findings are all muted leaves none unattributed, and
   * keeps its own outcome.
   *
   * @param scheduleOfViolation gives the schedule that repeats a probe's crashes
   */
  void confirmViolations(
      List<UnconfirmedViolation> violations,
      Function<UnconfirmedViolation, Schedule> scheduleOfViolation,
      Predicate<Feature> isKnown) {
    Schedule ownSchedule = schedule;
    RunOutcome ownOutcome = outcome;
    boolean deferring =
        hasUnmutedFinding() && !isKnown.test(FindingId.createFeature(FindingId.compute(outcome)));
    for (UnconfirmedViolation violation : violations) {
      if (deferring) {
        // Later runs must probe these contexts again.
        features.removeIf(
            feature ->
                feature.kind() == Feature.Kind.CRASH_CONTEXT
                    || feature.kind() == Feature.Kind.RECOVERY_CONTEXT);
        features.add(violation.createFeature(Feature.Kind.DEFERRED_VIOLATION));
        continue;
      }

      ConfirmationRun.Result explicit =
          ConfirmationRun.confirmViolation(
              target, factory, violation, scheduleOfViolation.apply(violation));
      if (explicit.outcome().violation() == null && violation.dependsOnLaterEvents()) {
        // The campaign stays incomplete unless another run shows the symptom.
        features.add(violation.createFeature(Feature.Kind.DEFERRED_VIOLATION));
        continue;
      }
      features.add(violation.createFeature(Feature.Kind.REPEATED_VIOLATION));
      features.add(violation.createContextFeature());
      schedule = explicit.schedule();
      outcome = explicit.outcome();
      refuted = outcome.violation() == null;
      attributeOutcome();
      deferring = refuted || hasUnmutedFinding();
    }
    if (!deferring) {
      schedule = ownSchedule;
      outcome = ownOutcome;
    }
  }

  private void attributeOutcome() {
    if (outcome.violation() != null) {
      for (Cause cause :
          Attributor.findCauses(target, factory.createScenario(schedule), outcome, policy)) {
        findingsById.put(cause.id(), cause.createFinding(factory.formatSeed(schedule), outcome));
      }
    }
  }

  /** A result must not depend on the date, so a mute counts here even if it has expired. */
  private boolean hasUnmutedFinding() {
    return findingsById.keySet().stream().anyMatch(id -> policy.findMute(id).isEmpty());
  }

  /** Returns the schedule of the last run, which the result reports. */
  Schedule getSchedule() {
    return schedule;
  }

  RunOutcome getOutcome() {
    return outcome;
  }

  Verdict getVerdict() {
    return refuted ? Verdict.INCONCLUSIVE : outcome.verdict();
  }

  String getMessage() {
    return refuted
        ? "a probe found a violation that the same crash in the whole cluster does not show"
        : outcome.message();
  }

  List<Feature> getFeatures() {
    return features;
  }

  /** Returns one finding of each cause; {@code maskedFindings} came before the run's own. */
  List<RunFinding> listFindings(List<RunFinding> maskedFindings) {
    Set<String> ids = new HashSet<>();
    return Stream.concat(maskedFindings.stream(), findingsById.values().stream())
        .filter(finding -> ids.add(finding.id()))
        .toList();
  }
}
