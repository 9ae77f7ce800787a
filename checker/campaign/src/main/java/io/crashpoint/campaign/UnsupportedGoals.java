package io.crashpoint.campaign;

import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The coverage goals that a target cannot reach or report, according to its own declarations. */
final class UnsupportedGoals {
  private UnsupportedGoals() {}

  static List<CoverageGoal> listGoals(ProtocolProfile profile, Set<Capability> capabilities) {
    return Arrays.stream(CoverageGoal.values())
        .filter(goal -> !isSupported(goal, profile, capabilities))
        .toList();
  }

  private static boolean isSupported(
      CoverageGoal goal, ProtocolProfile profile, Set<Capability> capabilities) {
    boolean reportsVoters = profile.claimLevel().includes(ClaimLevel.VOTERS);
    boolean reportsLog = profile.claimLevel().includes(ClaimLevel.LOG);
    boolean joint = profile.membershipChange() == ProtocolProfile.MembershipChange.JOINT;
    boolean reportsState = profile.claimLevel().includes(ClaimLevel.STATE_MACHINE);
    return switch (goal) {
      case SNAPSHOT,
          INSTALL,
          RECOVERY_FROM_SNAPSHOT,
          CRASH_IN_INSTALL,
          RESTARTED_NODE_SENDS_SNAPSHOT ->
          reportsState;
      case VOTERS_CHANGED ->
          reportsVoters
              || (!reportsState && capabilities.contains(Capability.CLIENT_VOTER_CHANGES));
      case INSTALL_ACROSS_VOTER_CHANGE, RETAINED_VOTER_CRASH_IN_INSTALL -> reportsVoters;
      case TWO_LEADERS, RESTARTED_NODE_LEADS -> profile.claimLevel().includes(ClaimLevel.LEADERS);
      case JOINT_CONFIGURATION, CRASH_IN_JOINT_CONFIGURATION -> reportsVoters && joint;
      case SNAPSHOT_OF_JOINT_CONFIGURATION, INSTALL_DURING_JOINT_CONFIGURATION ->
          reportsLog && joint;
      case LOG_TRUNCATED,
          CONFIGURATION_TRUNCATED,
          CRASH_IN_TRUNCATION,
          LEADER_OUTSIDE_CONFIGURATION,
          SNAPSHOT_BELOW_NEWER_CONFIGURATION,
          INSTALL_OVER_DIVERGED_LOG,
          INSTALL_KEEPS_SUFFIX,
          RECOVERY_OF_UNSAVED_CONFIGURATION ->
          reportsLog;
      case IO_ERROR, FULL_DISK, DESCRIPTOR_LIMIT ->
          capabilities.contains(Capability.IO_ERROR_HANDLING);
      case LOST_DISK -> capabilities.contains(Capability.LOST_DISK_RECOVERY);
      case DISK_ROLLBACK -> capabilities.contains(Capability.DISK_ROLLBACK_RECOVERY);
      case CLEAN_STOP, CRASH_IN_STOP -> capabilities.contains(Capability.CLEAN_STOP);
      default -> true;
    };
  }
}
