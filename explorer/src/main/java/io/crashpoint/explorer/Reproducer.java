package io.crashpoint.explorer;

import io.crashpoint.model.Violation;
import io.crashpoint.simulator.engine.CrashPoint;
import io.crashpoint.simulator.engine.InjectedFault;
import io.crashpoint.simulator.engine.RunOutcome;
import io.crashpoint.simulator.engine.RunStatistics;
import io.crashpoint.simulator.engine.Simulation;
import io.crashpoint.simulator.scenario.CallAddress;
import io.crashpoint.simulator.scenario.Fault;
import io.crashpoint.simulator.scenario.FaultEffect;
import io.crashpoint.simulator.scenario.Scenario;
import io.crashpoint.simulator.scenario.Setting;
import io.crashpoint.simulator.schedule.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs edited schedules for the shrinker, within a counted budget, and says whether they still show
 * one finding.
 */
final class Reproducer {
  /** Events, plus one for every 500 snapshot bytes, that shrinking one finding may execute. */
  private static final long WORK_BUDGET = 2_000_000;

  /** That of 20 MB, so that a run with larger snapshots leaves budget to try smaller ones. */
  private static final long MAX_SNAPSHOT_WORK = 40_000;

  private static final int MAX_PROBED_POINT_COUNT = 16;
  private static final int MAX_RERUN_POINT_COUNT = 2;

  /**
   * A run of {@code schedule}.
   *
   * @param lastStepIndex the step in which it ended
   */
  record Trial(
      Schedule schedule,
      Scenario scenario,
      RunOutcome outcome,
      List<Injection> injectedFaults,
      int lastStepIndex) {}

  /** A {@link InjectedFault} without its disk, which would keep the run's snapshots in memory. */
  record Injection(@Nullable CallAddress address, FaultEffect effect) {}

  private final RunExecutor executor;
  private final String findingId;
  private final Violation original;
  private long work;

  Reproducer(RunExecutor executor, FindingGroup group) {
    this.executor = executor;
    findingId = group.id();
    original = group.violation();
  }

  Trial runSchedule(Schedule schedule) {
    return runSchedule(schedule, null, new ArrayList<>());
  }

  /**
   * Returns whether {@code trial} shows the finding with the same answers, and in a sweep on the
   * same node.
   */
  boolean isReproduced(Trial trial) {
    Violation violation = trial.outcome().violation();
    return violation != null
        && FindingId.compute(trial.outcome()).equals(findingId)
        && violation.data() == original.data()
        && violation.voters() == original.voters()
        && (violation.node() == original.node() || !executor.isSweep());
  }

  /**
   * Returns a run that shows the finding, or null. An edit shifts storage calls, so if {@code
   * schedule} does not show it, its last fault is tried at other calls of the same kind.
   */
  @Nullable Trial reproduceFinding(Schedule schedule) {
    if (work > WORK_BUDGET) {
      return null;
    }
    Trial trial = runSchedule(schedule);
    if (isReproduced(trial)) {
      return trial;
    }
    if (schedule.faults().isEmpty()) {
      return null;
    }
    Fault last = schedule.faults().get(schedule.faults().size() - 1);
    Schedule base = schedule.withFaults(schedule.faults().subList(0, schedule.faults().size() - 1));
    List<Candidate> candidates = new ArrayList<>();
    Scenario scenario = runSchedule(base, last.address(), candidates).scenario();
    List<CallAddress> addresses =
        chooseCandidates(scenario, candidates, last).stream().map(Candidate::address).toList();
    candidates.clear(); // Frees their disks before the next run.
    for (CallAddress address : addresses) {
      trial = runSchedule(base.withFault(new Fault(address, last.effect()), null));
      if (isReproduced(trial)) {
        return trial;
      }
    }
    return null;
  }

  /**
   * Returns a point whose probe shows the finding, or else those whose occurrence is nearest to
   * that of {@code fault}.
   */
  private List<Candidate> chooseCandidates(
      Scenario scenario, List<Candidate> candidates, Fault fault) {
    if (fault.effect().kind().getIoFault() == null) {
      Prober prober = new Prober(executor.getTarget(), scenario, true);
      int stride = candidates.size() / MAX_PROBED_POINT_COUNT + 1;
      for (int index = 0; index < candidates.size(); index += stride) {
        work += 100 + getSnapshotWork(scenario);
        if (prober
            .probeCrash(candidates.get(index), fault.effect())
            .findingId()
            .equals(findingId)) {
          return List.of(candidates.get(index));
        }
      }
    }
    return candidates.stream()
        .filter(
            candidate ->
                candidate.address().node() == fault.address().node()
                    && !candidate.address().equals(fault.address()))
        .sorted(
            Comparator.comparingInt(
                candidate ->
                    Math.abs(candidate.address().occurrence() - fault.address().occurrence())))
        .limit(MAX_RERUN_POINT_COUNT)
        .toList();
  }

  /**
   * Runs {@code schedule}, and adds to {@code candidates} each call with the phase, role and kind
   * of {@code site}.
   */
  private Trial runSchedule(
      Schedule schedule, @Nullable CallAddress site, List<Candidate> candidates) {
    Scenario scenario = executor.getScenarioFactory().createScenario(schedule);
    List<Injection> injectedFaults = new ArrayList<>();
    Survey survey =
        new Survey() {
          @Override
          void surveyPoint(CrashPoint point) {
            CallAddress address = point.address();
            if (site != null
                && address.phase() == site.phase()
                && address.call() == site.call()
                && address.role().equals(site.role())) {
              candidates.add(Candidate.capture(point, getStepIndex()));
            }
          }

          @Override
          public void onFault(InjectedFault fault) {
            injectedFaults.add(new Injection(fault.address(), fault.effect()));
          }
        };
    RunOutcome outcome = Simulation.runScenario(executor.getTarget(), scenario, survey);
    RunStatistics statistics = outcome.statistics();
    work +=
        statistics.getEventCount()
            + (statistics.getSavedSnapshotCount() + statistics.getRestoreCount())
                * getSnapshotWork(scenario);
    return new Trial(schedule, scenario, outcome, injectedFaults, survey.getStepIndex());
  }

  private static long getSnapshotWork(Scenario scenario) {
    return Math.min(MAX_SNAPSHOT_WORK, scenario.settings().getLong(Setting.SNAPSHOT_BYTES) / 500);
  }
}
