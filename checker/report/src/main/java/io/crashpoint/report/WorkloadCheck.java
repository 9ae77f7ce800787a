package io.crashpoint.report;

import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.Step;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Detects a campaign that tested nothing: it injected no storage fault, and ran no workload. The
 * workload is read from the profiles and not from the traces, because the generator and the final
 * liveness check add a few writes to every run.
 */
final class WorkloadCheck {
  private static final List<CoverageGoal> STORAGE_FAULTS =
      List.of(
          CoverageGoal.PROCESS_KILL,
          CoverageGoal.POWER_LOSS,
          CoverageGoal.IO_ERROR,
          CoverageGoal.LOST_DISK,
          CoverageGoal.DISK_ROLLBACK);

  /** The steps that do only what every run does. */
  private static final Set<Action> IDLE_ACTIONS = Set.of(Action.ELECT, Action.WAIT, Action.SETTLE);

  private WorkloadCheck() {}

  /** Returns a failed check if {@code totals} has runs, and none of them tested anything. */
  static Optional<Check> findMissingWorkload(CampaignConfig config, CampaignTotals totals) {
    boolean faultInjected =
        totals.getCrashPoints().probed() > 0
            || STORAGE_FAULTS.stream().anyMatch(fault -> totals.getReachCount(fault) > 0);
    boolean workloadRan =
        IntStream.range(0, config.profiles().size())
            .filter(index -> totals.getProfileRunCount(index) > 0)
            .mapToObj(config.profiles()::get)
            .anyMatch(WorkloadCheck::hasWorkload);
    return faultInjected || workloadRan || totals.getCompletedCount() == 0
        ? Optional.empty()
        : Optional.of(
            Check.createRequirement(
                "workload",
                false,
                "no crash point was tested and no run had a workload; raise faults.crashes or"
                    + " traffic.operations, or add a write or a fault to steps"));
  }

  private static boolean hasWorkload(Profile profile) {
    List<Step> steps = profile.steps();
    return steps == null
        ? profile.getChoices(TrafficSettings.WRITES).stream().anyMatch(count -> count > 0)
        : steps.stream().anyMatch(step -> !IDLE_ACTIONS.contains(Action.findAction(step)));
  }
}
