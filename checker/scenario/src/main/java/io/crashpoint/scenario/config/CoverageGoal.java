package io.crashpoint.scenario.config;

import java.util.Arrays;
import java.util.List;

/** A condition that a run may reach. A campaign counts the runs that reach each. */
public enum CoverageGoal {
  FIVE_VOTERS,
  TWO_LEADERS,
  LEADER_OUTSIDE_CONFIGURATION,
  JOINT_CONFIGURATION,
  VOTERS_CHANGED,
  LOG_TRUNCATED,
  CONFIGURATION_TRUNCATED,
  SNAPSHOT_OF_JOINT_CONFIGURATION,
  SNAPSHOT_BELOW_NEWER_CONFIGURATION,
  INSTALL,
  INSTALL_DURING_JOINT_CONFIGURATION,
  INSTALL_ACROSS_VOTER_CHANGE,
  INSTALL_OVER_DIVERGED_LOG,
  INSTALL_KEEPS_SUFFIX,
  PROCESS_KILL,
  POWER_LOSS,
  POWER_LOSS_AFTER_PROCESS_KILL,
  CRASH_OF_LEADER,
  CRASH_OF_SEVERAL_NODES,
  CRASH_IN_RECOVERY,
  CRASH_IN_INSTALL,
  CRASH_IN_TRUNCATION,
  CRASH_IN_JOINT_CONFIGURATION,
  RETAINED_VOTER_CRASH_IN_INSTALL,
  IO_ERROR,
  LOST_DISK,
  RECOVERY_FROM_SNAPSHOT,
  RECOVERY_OF_UNSAVED_CONFIGURATION,
  RESTARTED_NODE_LEADS,
  RESTARTED_NODE_SENDS_SNAPSHOT,
  DISK_ROLLBACK,
  SNAPSHOT,
  CLEAN_STOP,
  CRASH_IN_STOP,
  UPGRADE,
  MIXED_BUILDS,
  FULL_DISK,
  DESCRIPTOR_LIMIT,
  FAULT_CYCLE,
  EXCUSED_BY_INJECTED_ERROR,
  EXCUSED_BY_DAMAGE,
  EXCUSED_BY_LOST_DISK,
  EXCUSED_BY_MASK,
  EXCUSED_LIVELOCK;

  /** Returns the coverage goals that a campaign aims to reach: all but the exemptions. */
  public static List<CoverageGoal> listGoals() {
    return Arrays.stream(values()).filter(goal -> !goal.isExemption()).toList();
  }

  /** Returns whether it means that a fault or a mask exempted a failure or a lack of progress. */
  public boolean isExemption() {
    return name().startsWith("EXCUSED_");
  }

  /**
   * Returns whether only a target's capability or behaviour, or an earlier build, makes it
   * reachable.
   */
  public boolean isOptional() {
    return compareTo(CLEAN_STOP) >= 0 && compareTo(EXCUSED_LIVELOCK) <= 0;
  }

  /** Returns this coverage goal's bit in a set of coverage goals. */
  public long getBit() {
    return 1L << ordinal();
  }
}
