package io.crashpoint.simulator.fault;

import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.run.ExpectedReplica;
import io.crashpoint.trace.RecoveredState;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The bounds on what a host of several groups may recover if it crashes at one instant.
 *
 * @param replicas those that the host may open
 * @param groups those that have run; the first has the node's latest event
 */
public record HostObligation(List<ExpectedReplica> replicas, List<Group> groups) {
  /** What one replica must recover, by the model of its group. */
  public record Group(
      int number,
      TraceValidator validator,
      RecoveryObligation obligation,
      long savedIndex,
      WorkloadObligation workload) {
    private RecoveryCheck checkRecovery(RecoveredState state) {
      return validator.checkProbedRecovery(savedIndex, obligation, state);
    }

    private Group withoutFlush() {
      return new Group(number, validator, obligation, savedIndex, workload.withoutFlush());
    }
  }

  /** Returns the first check that fails, or else that of the first group. */
  public RecoveryCheck checkRecovery(Map<Integer, RecoveredState> statesByGroup) {
    RecoveryCheck first = null;
    for (Group group : groups) {
      RecoveredState state = statesByGroup.get(group.number());
      if (state != null) {
        RecoveryCheck check = group.checkRecovery(state);
        if (check.violation() != null) {
          return check;
        }
        first = first == null ? check : first;
      }
    }
    return first == null ? RecoveryCheck.UNREPORTED : first;
  }

  /** Returns whether each wrong state is so only for what its group saved after the crash. */
  public boolean needsLaterHistory(Map<Integer, RecoveredState> statesByGroup) {
    return groups.stream()
        .allMatch(
            group -> {
              RecoveredState state = statesByGroup.get(group.number());
              return state == null
                  || group.checkRecovery(state).violation() == null
                  || group
                      .validator()
                      .isWrongOnlyAfter(group.savedIndex(), group.obligation(), state);
            });
  }

  /**
   * Returns what remains during a probe's recovery.
   *
   * @param recoveredGroups no model has seen what their replicas did after their recovery
   * @param restoreStarted whether the workload of some group has begun a restore
   */
  public HostObligation narrowToRecovery(Set<Integer> recoveredGroups, boolean restoreStarted) {
    return new HostObligation(
        replicas,
        groups.stream()
            .filter(group -> !recoveredGroups.contains(group.number()))
            .map(group -> restoreStarted ? group.withoutFlush() : group)
            .toList());
  }
}
