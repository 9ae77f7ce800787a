package io.crashpoint.explorer.probe;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.generation.Reduction;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.generation.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the crashes of a {@link UnconfirmedViolation} in the whole cluster, which gives a
 * replayable seed.
 */
public final class ConfirmationRun implements RunListener, FaultPolicy {
  /** {@code schedule} replays to {@code outcome} without an observer. */
  public record Result(Schedule schedule, RunOutcome outcome) {}

  private final UnconfirmedViolation suspect;

  /** The faults that steps with at_call injected before the first crash. */
  private final List<Fault> earlierArmedFaults = new ArrayList<>();

  private final List<Fault> chosenFaults = new ArrayList<>();
  private boolean firstCrashInjected;
  private int callIndex;

  private ConfirmationRun(UnconfirmedViolation suspect) {
    this.suspect = suspect;
  }

  /**
   * Runs {@code schedule}, which {@link UnconfirmedViolation#createSchedule} returned. A fault that
   * an earlier step armed can interrupt the recovery that the probe ran undisturbed, so a run
   * without a violation is repeated with no armed fault after the first crash.
   */
  public static Result confirmSuspect(
      LoadedTarget target,
      ScenarioFactory factory,
      UnconfirmedViolation suspect,
      Schedule schedule) {
    ConfirmationRun first = new ConfirmationRun(suspect);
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
    return new ConfirmationRun(suspect).runSchedule(target, factory, disarmed);
  }

  private Result runSchedule(LoadedTarget target, ScenarioFactory factory, Schedule schedule) {
    RunOutcome outcome =
        Simulation.runScenario(target, factory.createScenario(schedule), this, this);
    return new Result(schedule.withAddedFaults(chosenFaults), outcome);
  }

  @Override
  public void onFault(InjectedFault fault) {
    CallAddress address = fault.address();
    firstCrashInjected |= suspect.candidate().address().equals(address);
    if (!firstCrashInjected && address != null && fault.armingStep() >= 0) {
      earlierArmedFaults.add(new Fault(address, fault.effect()));
    }
  }

  @Override
  public @Nullable FaultEffect chooseFault(CrashPoint point) {
    UnconfirmedViolation.SecondCrash secondCrash = suspect.secondCrash();
    CallAddress first = suspect.candidate().address();
    CallAddress address = point.address();
    if (secondCrash == null
        || address.node() != first.node()
        || address.incarnation() != first.incarnation() + 1
        || !address.call().isMutation()
        || callIndex++ != secondCrash.callIndex()) {
      return null;
    }
    chosenFaults.add(new Fault(address, secondCrash.effect()));
    return secondCrash.effect();
  }
}
