package io.crashpoint.triage.shrink;

import io.crashpoint.disk.Loss;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the last power loss of a crash window with a process kill at the window's start. A later
 * power loss can reopen a window, and would suggest that the bug needs one. So would earlier ones,
 * which it replaces too if it can.
 */
public final class KillTrial implements RunListener {
  private final int node;
  private final long startEventIndex;
  private final List<CallAddress> injectedCalls = new ArrayList<>();
  private long eventCount;
  private int faultCount;
  private @Nullable CallAddress firstCall;

  private KillTrial(int node, long startEventIndex) {
    this.node = node;
    this.startEventIndex = startEventIndex;
  }

  /** Returns {@code shrunk} with that kill if it gives the same violation, and else unchanged. */
  public static Shrinker.Result replacePowerLoss(
      LoadedTarget target, ScenarioFactory factory, Shrinker.Result shrunk) {
    Finding finding = shrunk.finding();
    Schedule schedule = factory.getSchedule(SeedToken.parse(finding.seed()));
    // A seed holds only the hashes of file roles, and the finding's file should name them.
    List<Fault> allFaults = finding.scenario().faults();
    List<Fault> faults =
        allFaults.subList(allFaults.size() - schedule.faults().size(), allFaults.size());
    if (!finding.cause().signature().startsWith(Cause.CRASH_WINDOW)
        || faults.stream().noneMatch(KillTrial::isPowerLoss)) {
      return shrunk;
    }
    KillTrial trial =
        new KillTrial(finding.violation().node(), finding.cause().stacks().get(0).eventIndex());
    Simulation.runScenario(target, finding.scenario(), trial);
    if (trial.firstCall == null) {
      return shrunk;
    }
    Schedule killed =
        schedule
            .withFaults(
                faults.stream()
                    .filter(
                        fault -> trial.injectedCalls.stream().anyMatch(fault.address()::isSameCall))
                    .toList())
            .withFault(
                new Fault(trial.firstCall, FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL)),
                null);
    Schedule onlyKills =
        killed.withFaults(
            killed.faults().stream()
                .map(fault -> isPowerLoss(fault) ? convertToKill(fault) : fault)
                .toList());
    return runTrial(target, factory, finding, onlyKills)
        .or(
            () ->
                isPowerLoss(faults.get(faults.size() - 1)) && !killed.equals(onlyKills)
                    ? runTrial(target, factory, finding, killed)
                    : Optional.empty())
        .orElse(shrunk);
  }

  private static boolean isPowerLoss(Fault fault) {
    return fault.effect().kind() == FaultKind.POWER_LOSS;
  }

  private static Fault convertToKill(Fault crash) {
    return new Fault(
        crash.address(),
        new FaultEffect(
            FaultKind.PROCESS_KILL, Loss.ALL, crash.effect().downtime(), crash.effect().peers()));
  }

  private static Optional<Shrinker.Result> runTrial(
      LoadedTarget target, ScenarioFactory factory, Finding finding, Schedule killed) {
    Scenario scenario = factory.createScenario(killed);
    KillTrial counter = new KillTrial(finding.violation().node(), Long.MAX_VALUE);
    RunOutcome outcome = Simulation.runScenario(target, scenario, counter);
    Violation actual = outcome.violation();
    Violation expected = finding.violation();
    if (actual == null
        || actual.rule() != expected.rule()
        || actual.node() != expected.node()
        || actual.data() != expected.data()
        || actual.voters() != expected.voters()) {
      return Optional.empty();
    }
    return Attributor.findCause(target, scenario, outcome, finding.cause().id())
        .map(
            cause ->
                new Finding(
                    finding.group(),
                    cause,
                    factory.formatSeed(killed),
                    scenario,
                    actual,
                    outcome.traceDigest(),
                    counter.faultCount))
        .map(
            replaced ->
                new Shrinker.Result(
                    replaced, outcome.statistics(), outcome.statistics().getEventCount()));
  }

  @Override
  public void onEvent(long timeMicros, int eventNode, int incarnation, long sequence, Event event) {
    eventCount++;
  }

  @Override
  public void onCrashPoint(CrashPoint point) {
    CallAddress address = point.address();
    if (firstCall == null
        && eventCount > startEventIndex
        && address.node() == node
        && address.call().isMutation()) {
      firstCall = address;
    }
  }

  @Override
  public void onFault(InjectedFault fault) {
    faultCount++;
    if (firstCall == null && fault.address() != null) {
      injectedCalls.add(fault.address());
    }
  }
}
