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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the slowing of a loop has made a node fail, as it does if the library awaits that
 * loop with a timeout. The run is executed again, with its {@link SlowLoops} at processor speed.
 *
 * <p>Any change of timing can hide a real failure. So the failure stands unless it disappears and a
 * slow loop proves to be a finite computation. A busy wait is none.
 */
final class SlowLoopCheck implements FaultPolicy {
  /** How much later than in the first execution the failure may recur. */
  private static final long RECURRENCE_TIMEOUT_MICROS = 5_000_000;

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
      Scenario scenario = context.scenario().withSeedAndFaults(context.scenario().seed(), faults);
      RunContext second = RunContext.create(context.target(), scenario, new PagePool(0));
      SlowLoops loops = getSlowLoops();
      loops.scheduleFailureTrials(
          startMicros.getAsLong(), context.getSetting(EnvironmentSettings.LOOP_BUDGET));
      second.queue().scheduleAt(failureMicros + RECURRENCE_TIMEOUT_MICROS, second.queue()::haltRun);
      RunOutcome repeated = executor.apply(second);
      String finiteWork = loops.describeFiniteWork();
      boolean recurs =
          repeated.violation() != null && repeated.failureSite().equals(outcome.failureSite());
      return recurs || finiteWork == null
          ? outcome
          : outcome.withoutVerdict(
              "a node fails only if the simulation slows down %s: %s"
                  .formatted(finiteWork, violation.message()));
    } finally {
      context.sandbox().restoreRunState(runState);
    }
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
