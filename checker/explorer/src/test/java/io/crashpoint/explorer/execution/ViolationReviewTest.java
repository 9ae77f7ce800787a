package io.crashpoint.explorer.execution;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.explorer.probe.UnconfirmedViolation;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.attribution.RunRecording;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.Prober;
import io.crashpoint.triage.probe.RunPosition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViolationReviewTest {
  private static final String CONFIG = "steps: [{elect: A}, {write: 3}]";

  @Test
  void refutedProbeIsDeferredOnlyIfItNeedsLaterHistory() {
    ViolationReview deferred = reviewRefutedProbe("wrong-recovered-voters-000000", true);

    assertThat(deferred.getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(deferred.getFeatures())
        .extracting(Feature::kind)
        .containsExactly(Feature.Kind.DEFERRED_VIOLATION);
    assertThat(reviewRefutedProbe("wrong-recovered-voters-000000", false).getVerdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void probeThatTheClusterRefutesIsInconclusive() {
    assertThat(reviewRefutedProbe("cannot-restart-000000").getVerdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void lostEntryThatTheCrashKeepsFromBeingSavedIsDeferred() {
    ViolationReview review = reviewRefutedProbe("durable-entry-lost-000000");

    assertThat(review.getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(review.getFeatures())
        .extracting(Feature::kind)
        .containsExactly(Feature.Kind.DEFERRED_VIOLATION);
  }

  @Test
  void confirmsEveryViolationOfOneSymptom() {
    LoadedTarget target =
        TestTargets.addStartHook(
            directory -> {
              TestTargets.createUnsafely(directory, "first");
              TestTargets.createUnsafely(directory, "second");
            });
    ScenarioFactory factory = createExecutor(target, CONFIG).getScenarioFactory();
    Schedule schedule = Schedule.createFresh(0, 1);
    Scenario scenario = factory.createScenario(schedule);
    List<CapturedCrashPoint> points = new ArrayList<>();
    RunOutcome outcome =
        Simulation.runScenario(
            target,
            scenario,
            new RunListener() {
              @Override
              public void onCrashPoint(CrashPoint point) {
                if (points.size() < 2 && point.call().kind() == CallKind.WRITE) {
                  points.add(CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0)));
                }
              }
            });
    FaultEffect kill = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);
    String symptomId =
        new Prober(scenario, false, false).probeCrash(points.get(0), kill).findingId();
    List<UnconfirmedViolation> violations =
        points.stream()
            .map(point -> new UnconfirmedViolation(symptomId, false, point, kill, null))
            .toList();
    ViolationReview review =
        new ViolationReview(
            target, factory, schedule, outcome, new RunRecording(target), List.of());

    List<Schedule> startedSchedules = new ArrayList<>();
    review.confirmViolations(
        violations,
        violation -> schedule.withFault(violation.getFault(), null),
        startedSchedules::add);

    assertThat(startedSchedules)
        .flatExtracting(Schedule::faults)
        .containsExactly(violations.get(0).getFault(), violations.get(1).getFault());
    assertThat(review.getFeatures())
        .contains(violations.get(1).createContextFeature())
        .extracting(Feature::kind)
        .doesNotContain(Feature.Kind.DEFERRED_VIOLATION);
  }

  private static ViolationReview reviewRefutedProbe(String symptomId) {
    return reviewRefutedProbe(symptomId, /* needsLaterHistory= */ false);
  }

  private static ViolationReview reviewRefutedProbe(String symptomId, boolean needsLaterHistory) {
    ScenarioFactory factory = createExecutor(CORRECT, CONFIG).getScenarioFactory();
    Schedule schedule = Schedule.createFresh(0, 1);
    List<CapturedCrashPoint> points = new ArrayList<>();
    RunOutcome outcome =
        Simulation.runScenario(
            CORRECT,
            factory.createScenario(schedule),
            new RunListener() {
              @Override
              public void onCrashPoint(CrashPoint point) {
                points.add(CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0)));
              }
            });
    FaultEffect kill = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);
    ViolationReview review =
        new ViolationReview(
            CORRECT, factory, schedule, outcome, new RunRecording(CORRECT), List.of());

    review.confirmViolations(
        List.of(
            new UnconfirmedViolation(
                symptomId, needsLaterHistory, points.get(points.size() / 2), kill, null)),
        violation -> schedule.withFault(violation.getFault(), null),
        started -> {});
    return review;
  }
}
