package io.crashpoint.triage.shrink;

import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunStatistics;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.FindingId;
import io.crashpoint.triage.finding.RunFinding;
import io.crashpoint.triage.location.EventLimitException;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.Prober;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs edited schedules for the shrinker, within a counted budget, and says whether they still show
 * the symptom of one finding.
 */
final class Reproducer {
  /** The events that shrinking one finding may execute, its attributions included. */
  private static final long WORK_BUDGET = 3_000_000;

  /** A library with its own threads takes about this many times as long for an event. */
  private static final long THREADED_EVENT_COST = 16;

  /** A run with more work for each event, as with large snapshots, is charged by its work. */
  private static final long RUN_WORK_PER_EVENT = 16;

  private static final long PROBE_EVENT_COUNT = 100;
  private static final long SNAPSHOT_BYTES_PER_EVENT = 8_000;

  /** An attribution replays the run, and makes about this many runs in all. */
  private static final int RUNS_PER_ATTRIBUTION = 3;

  /** A trial is abandoned at twice the events of the run that it edits, plus this many. */
  private static final long EXTRA_EVENT_COUNT = 2_000;

  /** A move takes up to three runs. After this many failures, only some edits try one. */
  private static final int MAX_FAILED_MOVE_COUNT = 16;

  private static final int MOVE_INTERVAL = 5;
  private static final int MAX_PROBED_POINT_COUNT = 16;
  private static final int MAX_RERUN_POINT_COUNT = 2;

  /**
   * A run of {@code schedule}.
   *
   * @param faults those at storage calls, whether the schedule or a step asked for them, but not
   *     the script's addressed ones
   * @param effects one for each crash of a node and each I/O error
   * @param lastStepIndex the step in which it ended
   * @param work its share of the budget
   */
  record Trial(
      Schedule schedule,
      Scenario scenario,
      RunOutcome outcome,
      List<StepRelativeFault> faults,
      List<FaultEffect> effects,
      int lastStepIndex,
      long work) {}

  private record Edit(Schedule schedule, List<StepRelativeFault> faults) {}

  private final LoadedTarget target;
  private final ScenarioFactory factory;
  private final boolean keepsNode;
  private final String findingId;
  private final String symptomId;
  private final Violation original;

  private final Map<Schedule, Optional<Cause>> causesBySchedule = new HashMap<>();
  private final Set<Edit> failedEdits = new HashSet<>();
  private boolean requiresCause;
  private long maxEventCount = Long.MAX_VALUE;
  private long expectedTrialWork;
  private long work;

  /** The failed edits since a move of the last fault succeeded. */
  private int editsSinceMove;

  /** Whether a probe has shown the finding; points that no probe confirms then get no run. */
  private boolean shownByProbe;

  Reproducer(LoadedTarget target, ScenarioFactory factory, boolean keepsNode, RunFinding example) {
    this.target = target;
    this.factory = factory;
    this.keepsNode = keepsNode;
    findingId = example.id();
    symptomId = example.symptomId();
    original = example.violation();
  }

  /** Runs the reduced {@code schedule}; returns null if it exceeds the event limit. */
  @Nullable Trial runSchedule(Schedule schedule) {
    return runSchedule(
        schedule, factory.createScenario(schedule), createRun(schedule, List.of(), null));
  }

  /** Sets the run that later trials edit, which gives their expected work and their event limit. */
  void setBase(Trial base) {
    maxEventCount = 2 * base.outcome().statistics().getEventCount() + EXTRA_EVENT_COUNT;
    expectedTrialWork = base.work();
  }

  /** From now on, a trial with the finding's symptom must also have its cause. */
  void requireCause() {
    requiresCause = true;
  }

  /**
   * Returns whether {@code trial} shows the symptom with the same answers, and in a sweep on the
   * same node.
   */
  boolean isReproduced(@Nullable Trial trial) {
    if (trial == null) {
      return false;
    }
    Violation violation = trial.outcome().violation();
    return violation != null
        && FindingId.compute(trial.outcome()).equals(symptomId)
        && violation.data() == original.data()
        && violation.voters() == original.voters()
        && (violation.node() == original.node() || !keepsNode)
        && (!requiresCause || findCause(trial).isPresent());
  }

  /** Returns the finding's cause, if the violating {@code trial} has it. */
  Optional<Cause> findCause(Trial trial) {
    return causesBySchedule.computeIfAbsent(
        trial.schedule(),
        schedule -> {
          work += RUNS_PER_ATTRIBUTION * trial.work();
          return Attributor.findCause(target, trial.scenario(), trial.outcome(), findingId);
        });
  }

  /**
   * Returns a run of the reduced {@code schedule} with {@code faults} that shows the finding, or
   * null. An edit shifts storage calls, so the last fault is also tried at other calls of the same
   * kind.
   */
  @Nullable Trial reproduceFinding(Schedule schedule, List<StepRelativeFault> faults) {
    Edit edit = new Edit(schedule, List.copyOf(faults));
    if (!hasBudget() || failedEdits.contains(edit)) {
      return null;
    }
    Trial trial = runEdit(schedule, faults);
    if (trial == null) {
      failedEdits.add(edit);
    }
    return trial;
  }

  private @Nullable Trial runEdit(Schedule schedule, List<StepRelativeFault> faults) {
    StepRelativeFault lastFault = faults.isEmpty() ? null : faults.get(faults.size() - 1);
    StepRelativeRun run = createRun(schedule, faults, lastFault);
    Scenario scenario = factory.createScenario(schedule);
    Trial trial = runSchedule(schedule, scenario, run);
    if (isReproduced(trial)) {
      return trial;
    }
    if (lastFault == null
        || (++editsSinceMove > MAX_FAILED_MOVE_COUNT && editsSinceMove % MOVE_INTERVAL != 0)) {
      return null;
    }
    if (run.isPending(lastFault)) {
      // That was already the run without the last fault.
      trial = rerunAtPoints(schedule, scenario, run, lastFault, MAX_RERUN_POINT_COUNT);
    } else {
      run.releasePoints();
      trial =
          moveFault(
              schedule, faults.subList(0, faults.size() - 1), lastFault, MAX_RERUN_POINT_COUNT);
    }
    if (trial != null) {
      editsSinceMove = 0;
    }
    return trial;
  }

  /**
   * Returns a run with {@code earlierFaults} that shows the finding, or null. It tries no further
   * fault; then {@code fault} at a call of its kind whose probe shows the finding; or else at the
   * {@code rerunCount} calls whose occurrence is nearest to its own.
   */
  @Nullable Trial moveFault(
      Schedule schedule,
      List<StepRelativeFault> earlierFaults,
      StepRelativeFault fault,
      int rerunCount) {
    if (!hasBudget()) {
      return null;
    }
    StepRelativeRun run = createRun(schedule, earlierFaults, fault);
    Scenario scenario = factory.createScenario(schedule);
    Trial trial = runSchedule(schedule, scenario, run);
    return isReproduced(trial) ? trial : rerunAtPoints(schedule, scenario, run, fault, rerunCount);
  }

  private @Nullable Trial rerunAtPoints(
      Schedule schedule,
      Scenario scenario,
      StepRelativeRun run,
      StepRelativeFault fault,
      int rerunCount) {
    List<Schedule> movedSchedules =
        choosePoints(scenario, run, fault, rerunCount).stream()
            .map(
                point ->
                    schedule
                        .withFaults(
                            run.getFaultPolicy().getFaults().subList(0, point.chosenFaultCount()))
                        .withFault(new Fault(point.address(), fault.effect()), null))
            .toList();
    run.releasePoints();
    for (Schedule moved : movedSchedules) {
      Trial trial = runSchedule(moved);
      if (isReproduced(trial)) {
        return trial;
      }
    }
    return null;
  }

  private List<CapturedCrashPoint> choosePoints(
      Scenario scenario, StepRelativeRun run, StepRelativeFault fault, int rerunCount) {
    List<CapturedCrashPoint> points = run.getSitePoints();
    if (fault.isCrash()) {
      Prober prober = new Prober(scenario, /* reuseRecoveries= */ true, /* capturePoints= */ false);
      for (List<CapturedCrashPoint> group : List.of(run.getPointsAfterFaults(), points)) {
        int stride = group.size() / MAX_PROBED_POINT_COUNT + 1;
        for (int index = 0; index < group.size(); index += stride) {
          work +=
              PROBE_EVENT_COUNT * getEventCost()
                  + scenario.settings().getLong(Setting.SNAPSHOT_BYTES) / SNAPSHOT_BYTES_PER_EVENT;
          if (prober.probeCrash(group.get(index), fault.effect()).findingId().equals(symptomId)) {
            shownByProbe = true;
            return List.of(group.get(index));
          }
        }
      }
    }
    return points.stream()
        .filter(
            point ->
                point.address().node() == fault.node() && !point.address().equals(fault.address()))
        .sorted(
            Comparator.comparingInt((CapturedCrashPoint point) -> -point.chosenFaultCount())
                .thenComparingInt(
                    point -> Math.abs(point.address().occurrence() - fault.address().occurrence())))
        .limit(shownByProbe ? 0 : rerunCount)
        .toList();
  }

  private StepRelativeRun createRun(
      Schedule schedule, List<StepRelativeFault> faults, @Nullable StepRelativeFault movedFault) {
    return new StepRelativeRun(getReduction(schedule), faults, movedFault, maxEventCount);
  }

  private @Nullable Trial runSchedule(Schedule schedule, Scenario scenario, StepRelativeRun run) {
    RunOutcome outcome;
    try {
      outcome = Simulation.runScenario(target, scenario, run, run.getFaultPolicy());
    } catch (EventLimitException exception) {
      work += Math.max(maxEventCount * getEventCost(), 2 * expectedTrialWork);
      return null;
    }
    RunStatistics statistics = outcome.statistics();
    long trialWork =
        Math.max(
                statistics.getEventCount() * getEventCost(),
                statistics.getWork() / RUN_WORK_PER_EVENT)
            + statistics.getLoopCost();
    work += trialWork;
    List<Fault> scripted =
        scenario.faults().subList(0, scenario.faults().size() - schedule.faults().size());
    List<StepRelativeFault> faults =
        run.getInjectedFaults().stream()
            .filter(
                injected ->
                    scripted.stream()
                        .noneMatch(fault -> fault.address().equals(injected.address())))
            .toList();
    List<Fault> chosenFaults = run.getFaultPolicy().getFaults();
    Scenario addressed =
        new Scenario(
            scenario.seed(),
            scenario.settings(),
            scenario.library(),
            scenario.steps(),
            scenario.script(),
            Stream.concat(scenario.faults().stream(), chosenFaults.stream()).toList(),
            scenario.masks());
    return new Trial(
        schedule.withAddedFaults(chosenFaults),
        addressed,
        outcome,
        faults,
        run.getInjectedEffects(),
        run.getStepIndex(),
        trialWork);
  }

  /** Restores the whole budget, and allows the next trial whatever it costs. */
  void resetBudget() {
    work = 0;
    expectedTrialWork = 0;
  }

  /** Leaves a tenth of the budget for the last edits, which decide what faults a report names. */
  void renewBudget() {
    work = Math.min(work, WORK_BUDGET - WORK_BUDGET / 10);
  }

  /** Returns whether the budget covers one more trial. */
  boolean hasBudget() {
    return work + expectedTrialWork <= WORK_BUDGET;
  }

  boolean hasHalfOfBudget() {
    return work <= WORK_BUDGET / 2;
  }

  long getWork() {
    return work;
  }

  private long getEventCost() {
    return target.getThreadMode() == ThreadMode.SIMULATED ? THREADED_EVENT_COST : 1;
  }

  static Reduction getReduction(Schedule schedule) {
    return Objects.requireNonNull(schedule.reduction());
  }
}
