package io.crashpoint.simulator.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.StateDigest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each recovery commits an empty entry at index 1, where the run later saved a command. */
class HostObligationTest {
  private static final int NODE = 0;
  private static final long COMMAND = 7;
  private static final Configuration ONLY_VOTER = new Configuration(0b1, 0, 0);
  private static final Configuration THREE_VOTERS = new Configuration(0b111, 0, 0);

  @Test
  void laterHistoryDoesNotBindTheOnlyVoterOfAnyGroup() {
    HostObligation host =
        new HostObligation(
            List.of(), List.of(createGroup(0, THREE_VOTERS), createGroup(1, ONLY_VOTER)));
    Map<Integer, RecoveredState> states =
        Map.of(0, createEmptyState(THREE_VOTERS), 1, createStateWithOwnEntry(ONLY_VOTER));

    assertThat(host.checkRecovery(states).violation()).isNull();
  }

  @Test
  void onlyVoterOfOneGroupIsBoundByTheLaterHistoryOfAnother() {
    HostObligation host =
        new HostObligation(
            List.of(), List.of(createGroup(0, ONLY_VOTER), createGroup(1, THREE_VOTERS)));
    Map<Integer, RecoveredState> states =
        Map.of(0, createEmptyState(ONLY_VOTER), 1, createStateWithOwnEntry(THREE_VOTERS));

    assertThat(host.checkRecovery(states).violation()).isNotNull();
    assertThat(host.needsLaterHistory(states)).isTrue();
  }

  private static HostObligation.Group createGroup(int number, Configuration voters) {
    TraceValidator validator =
        new TraceValidator(
            ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.MESSAGES), voters, true);
    validator.accept(NODE, 1, 0, new Event.Started(Event.DiskOrigin.RETAINED));
    validator.accept(NODE, 1, 1, new Event.Recovered(createEmptyState(voters)));
    HostObligation.Group group =
        new HostObligation.Group(
            number,
            validator,
            validator.captureObligation(NODE),
            validator.getSavedIndex(),
            WorkloadObligation.NONE);
    long digest = Digests.extendState(StateDigest.EMPTY.digest(), COMMAND);
    validator.accept(NODE, 1, 2, new Event.ClientCalled(1, COMMAND));
    validator.accept(NODE, 1, 3, new Event.Applied(1, COMMAND, digest));
    assertThat(validator.getFirstViolation()).isNull();
    return group;
  }

  private static RecoveredState createEmptyState(Configuration voters) {
    return new RecoveredState(
        0, NodeSet.NO_NODE, null, 1, List.of(), 0, 0, 0, voters, StateDigest.EMPTY);
  }

  private static RecoveredState createStateWithOwnEntry(Configuration voters) {
    return new RecoveredState(
        1, NODE, null, 1, List.of(new LogEntry(1, 1, 0, null)), 1, 1, 1, voters, StateDigest.EMPTY);
  }
}
