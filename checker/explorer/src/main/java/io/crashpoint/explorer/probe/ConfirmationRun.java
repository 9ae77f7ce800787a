package io.crashpoint.explorer.probe;

import io.crashpoint.model.Rule;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.fault.RestoredDisk;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.attribution.RunRecording;
import io.crashpoint.triage.probe.RecordingFaultPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the crashes of an {@link UnconfirmedViolation} in the whole cluster, which gives a
 * replayable seed.
 */
public final class ConfirmationRun implements RunListener {
  private static final int MAX_DOWNTIME_ELECTION_TIMEOUTS = 16;

  /**
   * {@code schedule} replays to {@code outcome} without a fault policy.
   *
   * @param exempt whether the node did fail, but had data of a damaged peer, which a probe cannot
   *     know
   */
  public record Result(
      Schedule schedule, RunOutcome outcome, boolean exempt, RunRecording recording) {}

  private final UnconfirmedViolation violation;
  private final Consumer<Schedule> scheduleListener;

  /** Whether the second crash may precede a read: a recovered node may never write again. */
  private final boolean crashesAtReads;

  /** The faults that steps with at_call injected before the first crash. */
  private final List<Fault> earlierArmedFaults = new ArrayList<>();

  private boolean firstCrashInjected;
  private boolean failureExempt;
  private int callIndex;
  private RunListener recorder = RunListener.NONE;

  private ConfirmationRun(
      UnconfirmedViolation violation, boolean crashesAtReads, Consumer<Schedule> scheduleListener) {
    this.scheduleListener = scheduleListener;
    this.violation = violation;
    this.crashesAtReads = crashesAtReads;
  }

  /**
   * Runs {@code schedule}, which {@link UnconfirmedViolation#createSchedule} returned. A
   * preemption, or a fault that an earlier step armed, can disturb the recovery that the probe ran
   * undisturbed. So a run without a violation is repeated with neither. A probe is also judged by
   * entries that were saved after its crash point, so further runs keep the node down longer, at
   * last under the steps of the original run.
   *
   * @param scheduleListener receives the schedule of each run at its start, and again with its
   *     second crash
   */
  public static Result confirmViolation(
      LoadedTarget target,
      ScenarioFactory factory,
      UnconfirmedViolation violation,
      Schedule schedule,
      Consumer<Schedule> scheduleListener) {
    ConfirmationRun first =
        new ConfirmationRun(violation, /* crashesAtReads= */ false, scheduleListener);
    Result result = first.runSchedule(target, factory, schedule);
    for (Schedule base : List.of(schedule, schedule.withoutLastBranch())) {
      if (result.outcome().violation() == null && !result.exempt()) {
        result = first.repeatDisarmed(target, factory, base);
      }
    }
    return result;
  }

  private Result repeatDisarmed(LoadedTarget target, ScenarioFactory factory, Schedule schedule) {
    Scenario scenario = factory.createScenario(schedule);
    Reduction identity = Reduction.createIdentity(scenario);
    List<Reduction.KeptStep> steps =
        identity.keptSteps().stream()
            .filter(step -> !scenario.steps().get(step.index()).isArmedFault())
            .toList();
    CallAddress crash = violation.crashPoint().address();
    List<Mask> masks = new ArrayList<>(schedule.masks());
    for (int recoveryNumber = 1; recoveryNumber <= 2; recoveryNumber++) {
      masks.add(Mask.createSkippedPreemptions(crash.node(), crash.incarnation() + recoveryNumber));
    }
    Schedule disarmed =
        schedule
            .withMasks(masks)
            .withFaults(earlierArmedFaults)
            .withAddedFaults(schedule.faults())
            .withReduction(identity.withKeptSteps(steps));
    Result result =
        new ConfirmationRun(violation, /* crashesAtReads= */ true, scheduleListener)
            .runSchedule(target, factory, disarmed);
    Duration electionTimeout = scenario.settings().getValue(EnvironmentSettings.ELECTION_TIMEOUT);
    for (int count = 1;
        count <= MAX_DOWNTIME_ELECTION_TIMEOUTS && result.outcome().violation() == null;
        count *= 2) {
      result =
          new ConfirmationRun(violation, /* crashesAtReads= */ true, scheduleListener)
              .runSchedule(
                  target,
                  factory,
                  setDowntime(disarmed, violation.getFault(), electionTimeout.multipliedBy(count)));
    }
    return result;
  }

  private static Schedule setDowntime(Schedule schedule, Fault crash, Duration downtime) {
    FaultEffect effect = crash.effect();
    Fault changed =
        new Fault(
            crash.address(),
            new FaultEffect(effect.kind(), effect.loss(), downtime, effect.peers()));
    return schedule.withFaults(
        schedule.faults().stream().map(fault -> fault.equals(crash) ? changed : fault).toList());
  }

  private Result runSchedule(LoadedTarget target, ScenarioFactory factory, Schedule schedule) {
    scheduleListener.accept(schedule);
    RecordingFaultPolicy policy =
        new RecordingFaultPolicy(
            this::chooseSecondCrash,
            faults -> scheduleListener.accept(schedule.withAddedFaults(faults)));
    Scenario scenario = factory.createScenario(schedule);
    RunRecording recording =
        new RunRecording(target, scenario, violation.crashPoint().address().node());
    recorder = recording.getListener();
    RunOutcome outcome = Simulation.runScenario(target, scenario, this, policy);
    recorder = RunListener.NONE;
    return new Result(
        schedule.withAddedFaults(policy.getFaults()),
        outcome,
        failureExempt
            && outcome.violation() == null
            && (outcome.statistics().getGoals() & CoverageGoal.EXCUSED_BY_DAMAGE.getBit()) != 0,
        recording);
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    recorder.onCrashPoint(point);
  }

  @Override
  public void onRestoredDisk(RestoredDisk disk) {
    recorder.onRestoredDisk(disk);
  }

  @Override
  public void onFailure(int node, FailureCause cause) {
    recorder.onFailure(node, cause);
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    recorder.onEvent(timeMicros, node, incarnation, sequence, event);
    failureExempt |=
        firstCrashInjected
            && node == violation.crashPoint().address().node()
            && event instanceof Event.Failed failure
            && failure.faultInjected()
            && violation.findingId().startsWith(Rule.CANNOT_RESTART.getId());
  }

  @Override
  public void onFault(InjectedFault fault) {
    recorder.onFault(fault);
    CallAddress address = fault.address();
    firstCrashInjected |= violation.crashPoint().address().equals(address);
    if (!firstCrashInjected && address != null && fault.armingStep() >= 0) {
      earlierArmedFaults.add(new Fault(address, fault.effect()));
    }
  }

  private @Nullable FaultEffect chooseSecondCrash(CrashPoint point) {
    UnconfirmedViolation.SecondCrash secondCrash = violation.secondCrash();
    CallAddress first = violation.crashPoint().address();
    CallAddress address = point.address();
    if (secondCrash == null
        || address.node() != first.node()
        || address.incarnation() <= first.incarnation()
        || (address.incarnation() > first.incarnation() + 1 && !crashesAtReads)) {
      return null;
    }
    // If the recovered node makes no further call, the crash is due at the first call of its next
    // start.

    boolean isMutation = address.call().isMutation();
    boolean isDue =
        callIndex == secondCrash.callIndex()
            && (isMutation || (crashesAtReads && address.isJdkIndependent()));
    callIndex += isDue || isMutation ? 1 : 0;
    return isDue ? secondCrash.effect() : null;
  }
}
