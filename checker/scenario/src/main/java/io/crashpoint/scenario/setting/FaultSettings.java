package io.crashpoint.scenario.setting;

import static io.crashpoint.scenario.setting.ValueType.PERCENT;
import static io.crashpoint.scenario.setting.ValueType.createInteger;

/** The settings that say how many faults a generated scenario has. */
public final class FaultSettings {
  static final SettingGroup GROUP = new SettingGroup(EnvironmentSettings.GROUP.listSettings());

  public static final Setting<Long> CRASHES =
      GROUP.declareSetting(
          "faults.crashes",
          createInteger(0, 1_000),
          "0 | 1 2 4 12 30 | 1 1 2",
          "Crashes, each at a uniformly drawn storage call.");
  public static final Setting<Long> PROCESS_KILL_PERCENT =
      GROUP.declareSetting(
          "faults.process_kill_percent",
          PERCENT,
          "0 | 30",
          "Share of crashes that keep unsynced data; the rest lose power.");
  public static final Setting<Long> GROUP_CRASH_PERCENT =
      GROUP.declareSetting(
          "faults.group_crash_percent",
          PERCENT,
          "0 | 15 | 5",
          "Share of crashes that hit a minority or all nodes at once.");
  public static final Setting<Long> RECOVERY_CRASH_PERCENT =
      GROUP.declareSetting(
          "faults.recovery_crash_percent",
          PERCENT,
          "0 | 20 | 10",
          "Share of crashes followed by another during recovery.");
  public static final Setting<Long> INSTALL_CRASH_PERCENT =
      GROUP.declareSetting(
          "faults.install_crash_percent",
          PERCENT,
          "0",
          "Share of provoked installs with a crash aimed at them.");
  public static final Setting<Long> IO_ERRORS =
      GROUP.declareSetting(
          "faults.io_errors",
          createInteger(0, 1_000),
          "0 | 0 0 1 8 | 0 0 0 1",
          "Failed storage calls: EIO, ENOSPC or a short write.");
  public static final Setting<Long> LOST_DISK_PERCENT =
      GROUP.declareSetting(
          "faults.lost_disk_percent",
          PERCENT,
          "0 | 8 | 3",
          "Share of runs in which one node returns with an empty disk, if the target supports it.");
  public static final Setting<Long> PARTITIONS =
      GROUP.declareSetting(
          "faults.partitions",
          createInteger(0, 1_000),
          "0 | 0 1 2 | 0 1",
          "Two-way and one-way partitions.");
  public static final Setting<Long> PAUSES =
      GROUP.declareSetting(
          "faults.pauses",
          createInteger(0, 1_000),
          "0 | 0 0 1 2 | 0 1",
          "Paused processes and stalled disks.");
  public static final Setting<Long> LEADER_CHANGES =
      GROUP.declareSetting(
          "faults.leader_changes",
          createInteger(0, 1_000),
          "0 | 0 1 2 3 | 0 1",
          "Elections, most of which leave an uncommitted suffix behind.");
  public static final Setting<Long> RANDOM_STEPS =
      GROUP.declareSetting(
          "faults.random_steps",
          createInteger(0, 10_000),
          "0 | 0 0 10 24 | 0",
          "Steps drawn independently of each other, which reach what the step templates do not foresee.");
  public static final Setting<Long> INSTALLS =
      GROUP.declareSetting(
          "faults.installs",
          createInteger(0, 1_000),
          "0 | 0 1 1 2 | 1",
          "Times that a node falls behind a compacted log.");
  public static final Setting<Long> VOTER_CHANGES =
      GROUP.declareSetting(
          "faults.voter_changes",
          createInteger(0, 1_000),
          "0 | 0 1 1 2 3 | 0 1",
          "Membership changes: add, remove, replace, overlapping and abandoned.");
  public static final Setting<Long> DISK_ROLLBACK_PERCENT =
      GROUP.declareSetting(
          "faults.disk_rollback_percent",
          PERCENT,
          "0 | 8 | 2",
          "Share of runs in which one node returns with an older copy of its disk, if the target supports it.");
  public static final Setting<Long> SLOW_CALLS =
      GROUP.declareSetting(
          "faults.slow_calls",
          createInteger(0, 1_000),
          "0 | 0 0 2 8 | 0",
          "Storage calls, drawn uniformly, that return only after an election.");
  public static final Setting<Long> CLEAN_STOPS =
      GROUP.declareSetting(
          "faults.clean_stops",
          createInteger(0, 1_000),
          "0 | 0 0 0 1 | 0",
          "Clean stops, some with a crash during or after them, if the target supports them.");
  public static final Setting<Long> RECONFIGURATIONS =
      GROUP.declareSetting(
          "faults.reconfigurations",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 1 | 0",
          "Restarts with other values of the settings that the target declares as changeable.");
  public static final Setting<Long> REJOIN_PERCENT =
      GROUP.declareSetting(
          "faults.rejoin_percent",
          PERCENT,
          "0 | 3 | 0",
          "Share of runs in which a voter is removed, wiped and added again, if the target supports it.");
  public static final Setting<Long> CLOCK_JUMPS =
      GROUP.declareSetting(
          "faults.clock_jumps",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 0 0 1 | 0",
          "Jumps of a wall clock, if the target supports them.");
  public static final Setting<Long> STATE_MACHINE_ERRORS =
      GROUP.declareSetting(
          "faults.state_machine_errors",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 0 0 2 | 0",
          "Exceptions from the state machine, if the target supports them.");
  public static final Setting<Long> IDLE_PERCENT =
      GROUP.declareSetting(
          "faults.idle_percent",
          PERCENT,
          "0 | 2 | 0",
          "Share of runs with a period of 10 to 640 election timeouts without client operations, or with a stalled disk.");
  public static final Setting<Long> RESOURCE_LIMITS =
      GROUP.declareSetting(
          "faults.resource_limits",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 1 | 0",
          "Periods in which a disk is full or no descriptor is free, if the target handles I/O errors.");
  public static final Setting<Long> CYCLE_PERCENT =
      GROUP.declareSetting(
          "faults.cycle_percent",
          PERCENT,
          "0 | 6 | 0",
          "Share of runs that repeat a fault cycle, for a long history and to find resource leaks.");
  public static final Setting<Long> LEARNER_CHANGES =
      GROUP.declareSetting(
          "faults.learner_changes",
          createInteger(0, 1_000),
          "0 | 0 0 0 0 0 0 0 1 | 0",
          "Times that a spare joins as a learner, if the target supports it. It then lags, restarts, is promoted or leaves.");
  public static final Setting<Long> MAJORITY_PERCENT =
      GROUP.declareSetting(
          "faults.majority_percent",
          PERCENT,
          "0 | 20 | 0",
          "Share of runs that end with `settle_majority`, if the target supports it.");
  public static final Setting<Long> STEADY_STATE_PERCENT =
      GROUP.declareSetting(
          "faults.steady_state_percent",
          PERCENT,
          "0 | 5 | 0",
          "Share of runs that end with `check_steady_state`, if the target supports it.");

  public static final Setting<Long> RESTORE_PERCENT =
      GROUP.declareSetting(
          "faults.restore_percent",
          PERCENT,
          "0 | 3 | 0",
          "Share of runs that create a new cluster from a backup, if the target has backup tools.");

  private FaultSettings() {}
}
