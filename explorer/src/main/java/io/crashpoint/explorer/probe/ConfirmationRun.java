package io.crashpoint.explorer.probe;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the crashes of an {@link UnconfirmedViolation} in the whole cluster, which gives a
 * replayable seed.
 */
public final class ConfirmationRun implements RunListener {
  /** {@code schedule} replays to {@code outcome} without a fault policy. */
  public record Result(Schedule schedule, RunOutcome outcome) {}

  private final UnconfirmedViolation violation;

  /** The faults that steps with at_call injected before the first crash. */
  private final List<Fault> earlierArmedFaults = new ArrayList<>();

  private boolean firstCrashInjected;
  private int callIndex;

  private ConfirmationRun(UnconfirmedViolation violation) {
    this.violation = violation;
  }

  /**
   * Runs {@code schedule}, which {@link UnconfirmedViolation#createSchedule} returned. A fault that
   * an earlier step armed can interrupt the recovery that the probe ran undisturbed, so a run
   * without a violation is repeated with no armed fault after the first crash.
   */
  public static Result confirmViolation(
      LoadedTarget target,
      ScenarioFactory factory,
      UnconfirmedViolation violation,
      Schedule schedule) {
    ConfirmationRun first = new ConfirmationRun(violation);
    Result result = first.runSchedule(target, factory, schedule);
    if (result.outcome().violation() != null) {
      return result;
    }
    Scenario scenario = factory.createScenario(schedule);
    Reduction identity = Reduction.createIdentity(scenario);
    List<Reduction.KeptStep> steps =
        identity.keptSteps().stream()
            .filter(step -> !scenario.steps().get(step.index()).isArmedFault())
            .toList();
    Schedule disarmed =
        schedule
            .withFaults(first.earlierArmedFaults)
            .withAddedFaults(schedule.faults())
            .withReduction(identity.withKeptSteps(steps));
    return new ConfirmationRun(violation).runSchedule(target, factory, disarmed);
  }

  private Result runSchedule(LoadedTarget target, ScenarioFactory factory, Schedule schedule) {
    RecordingFaultPolicy policy = new RecordingFaultPolicy(this::chooseSecondCrash);
    RunOutcome outcome =
        Simulation.runScenario(target, factory.createScenario(schedule), this, policy);
    return new Result(schedule.withAddedFaults(policy.getFaults()), outcome);
  }

  @Override
  public void onFault(InjectedFault fault) {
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
        || address.incarnation() != first.incarnation() + 1
        || !address.call().isMutation()
        || callIndex++ != secondCrash.callIndex()) {
      return null;
    }

    return secondCrash.effect();
  }
}
