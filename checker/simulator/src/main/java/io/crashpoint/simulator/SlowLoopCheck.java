package io.crashpoint.simulator;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.sandbox.loops.SlowLoops;
import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.run.RunContext;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the slowing of a loop has made a node fail, as it does if the library awaits that
 * loop with a timeout. The run is executed again, with its {@link SlowLoops} at processor speed.
 *
 * <p>Any change of timing can hide a real failure. So the failure stands unless it disappears and a
 * slow loop proves to be a finite computation. A busy wait is none. It also stands if it recurs at
 * processor speed with another seed, which shows that it does not need the slowing.
 */
final class SlowLoopCheck implements FaultPolicy {
  /** How much later than in the first execution the failure may recur. */
  private static final long RECURRENCE_TIMEOUT_MICROS = 5_000_000;

  /** A race that fails one execution in five recurs with one of these seeds in 97% of reviews. */
  private static final int OTHER_SEED_COUNT = 16;

  private final RunContext context;
  private final FaultPolicy faultPolicy;
  private final List<Fault> faults;

  /** The run of {@code context} must use this check in place of {@code faultPolicy}. */
  SlowLoopCheck(RunContext context, FaultPolicy faultPolicy) {
    this.context = context;
    this.faultPolicy = faultPolicy;
    faults = new ArrayList<>(context.scenario().faults());
  }

  @Override
  public @Nullable FaultEffect chooseFault(CrashPoint point) {
    FaultEffect effect = faultPolicy.chooseFault(point);
    if (effect != null) {
      faults.add(new Fault(point.address(), effect));
    }
    return effect;
  }

  /** Returns {@code outcome}, but inconclusive if it is a failure that a slowed loop has caused. */
  RunOutcome reviewOutcome(RunOutcome outcome, Function<RunContext, RunOutcome> executor) {
    Violation violation = outcome.violation();
    long failureMicros = context.queue().getNowMicros();
    OptionalLong startMicros = getSlowLoops().findSlowPeriodStart();
    if (violation == null || !isStopOrException(violation) || startMicros.isEmpty()) {
      return outcome;
    }
    Object runState = context.sandbox().saveRunState();
    try {
      long seed = context.scenario().seed();
      Predicate<RunOutcome> isSameFailure =
          other -> other.violation() != null && other.failureSite().equals(outcome.failureSite());
      if (isSameFailure.test(
          executor.apply(prepareExecution(seed, startMicros.getAsLong(), failureMicros)))) {
        return outcome;
      }
      String finiteWork = getSlowLoops().describeFiniteWork();
      if (finiteWork == null) {
        return outcome;
      }
      for (int index = 1; index <= OTHER_SEED_COUNT; index++) {
        if (isSameFailure.test(executor.apply(prepareExecution(seed + index, 0, failureMicros)))
            && getSlowLoops().describeUndecidedLoop() == null) {
          return outcome;
        }
      }
      return outcome.withoutVerdict(
          "a node fails only if the simulation slows down %s: %s"
              .formatted(finiteWork, violation.message()));
    } finally {
      context.sandbox().restoreRunState(runState);
    }
  }

  /**
   * Starts a run with {@code seed}, whose loops have a processor's speed from {@code startMicros}.
   */
  private RunContext prepareExecution(long seed, long startMicros, long failureMicros) {
    Scenario scenario = context.scenario().withSeedAndFaults(seed, faults);
    RunContext execution = RunContext.create(context.target(), scenario, new PagePool(0));
    getSlowLoops()
        .scheduleFailureTrials(startMicros, context.getSetting(EnvironmentSettings.LOOP_BUDGET));
    execution
        .queue()
        .scheduleAt(failureMicros + RECURRENCE_TIMEOUT_MICROS, execution.queue()::haltRun);
    return execution;
  }

  /** A recovery that hangs or stalls has had its loops tried in the run itself. */
  private static boolean isStopOrException(Violation violation) {
    return violation.rule() == Rule.NODE_FAILED
        || violation.rule() == Rule.BACKUP_TOOL_FAILED
        || violation.rule() == Rule.WORKLOAD_INVARIANT
        || (violation.rule() == Rule.CANNOT_RESTART
            && Stream.of(SubCase.RECOVERY_STOPPED, SubCase.RECOVERY_THREW)
                .anyMatch(subCase -> subCase.getId().equals(violation.cause())));
  }

  private SlowLoops getSlowLoops() {
    return context.sandbox().getRunState().getSlowLoops();
  }
}
