package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the rules below claim level LOG, and an election by a coordinator. */
class ClaimLevelTest {
  private static final long FIRST_STATE = Digests.extendState(Digests.EMPTY_STATE, 11);

  /** {@code steps} follow the command 11, which A applied and acknowledged at index 1. */
  record Case(Rule rule, String cause, UnaryOperator<Script> steps) {}

  static Stream<Case> listCases() {
    return Stream.concat(listStateMachineCases(), listClaimCases());
  }

  private static Stream<Case> listStateMachineCases() {
    return Stream.of(
        new Case(
            Rule.SAVED_ENTRY_LOST,
            "acknowledged-write-missing",
            script -> applyCommand(script, B, 1, 12, 0)),
        new Case(
            Rule.SAVED_ENTRY_LOST,
            "acknowledged-write-missing",
            script -> applyCommand(script, B, 2, 12, 0)),
        new Case(
            Rule.WRONG_APPLY,
            "command-repeated",
            script -> applyCommand(script, A, 1, 11, FIRST_STATE)),
        new Case(
            Rule.WRONG_APPLY,
            "command-never-proposed",
            script -> applyCommand(script, A, 2, 99, FIRST_STATE)),
        new Case(
            Rule.WRONG_APPLY,
            "wrong-command",
            script ->
                applyCommand(
                    applyCommand(applyCommand(script, A, 2, 12, FIRST_STATE), B, 1, 11, 0),
                    B,
                    2,
                    13,
                    FIRST_STATE)),
        new Case(
            Rule.WRONG_APPLY,
            "command-skipped",
            script ->
                applyCommand(
                    applyCommand(applyCommand(script, A, 2, 12, FIRST_STATE), B, 1, 11, 0),
                    B,
                    3,
                    13,
                    FIRST_STATE)),
        new Case(
            Rule.UNSAVED_WRITE_ACKNOWLEDGED,
            "other-entry-saved",
            script -> script.emitEvent(A, new Event.WriteAcknowledged(12, 12, 1))),
        new Case(
            Rule.STALE_READ,
            "completed-operation-missing",
            script ->
                script
                    .emitEvent(B, new Event.ClientCalled(20, 0))
                    .emitEvent(B, new Event.ReadAnswered(20, StateDigest.EMPTY))),
        new Case(
            Rule.WRONG_SNAPSHOT_DATA,
            "restored-state-not-saved",
            script ->
                script.emitEvent(B, new Event.SnapshotRestored(new StateDigest(1, 5, true), 9))),
        new Case(
            Rule.INCOHERENT_RECOVERY,
            "gap-after-snapshot",
            script -> restartNode(script, 1, ABC, new LogEntry(2, 1, 12, null))));
  }

  private static Stream<Case> listClaimCases() {
    return Stream.of(
        new Case(
            Rule.TWO_LEADERS,
            "two-nodes",
            script -> script.emitEvent(B, new Event.BecameLeader(1))),
        new Case(
            Rule.WRONG_RECOVERED_VOTERS,
            "voters-older-than-history",
            script ->
                restartNode(
                    script, 1, ABC, new LogEntry(1, 1, 11, null), new LogEntry(2, 1, 0, ABD))),
        new Case(
            Rule.WRONG_VOTERS,
            "applied-configuration-differs",
            script ->
                script
                    .emitEvent(A, new Event.ConfigurationApplied(2, ABD))
                    .emitEvent(B, new Event.ConfigurationApplied(2, ABC))),
        new Case(
            Rule.DURABLE_ENTRY_LOST,
            "acknowledged-entries-missing",
            script -> restartNode(acknowledgeIndex(script, 1), 1, ABC)),
        new Case(
            Rule.DURABLE_ENTRY_LOST,
            "acknowledged-entries-missing",
            script ->
                restartNode(
                    hearNewLeader(acknowledgeIndex(script, 2)),
                    2,
                    ABC,
                    new LogEntry(1, 2, 12, null))),
        new Case(Rule.DOUBLE_VOTE, "two-candidates", script -> grantVote(grantVote(script, A), C)),
        new Case(
            Rule.WRONG_RECOVERED_VOTE,
            "vote-lost",
            script -> restartNode(grantVote(script, C), 2, ABC)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void checksARuleFromItsLevelOn(Case testCase) {
    for (ClaimLevel level : ClaimLevel.values()) {
      if (level != ClaimLevel.LOG) {
        assertThat(listCauses(testCase.steps().apply(createScript(level))))
            .as(level.name())
            .isEqualTo(
                level.includes(RuleCoverage.getRequiredLevel(testCase.rule()))
                    ? List.of(testCase.rule() + " " + testCase.cause())
                    : List.of());
      }
    }
  }

  @Test
  void letsALaterLeaderReplaceAnUnsavedAcknowledgedEntry() {
    Script script = hearNewLeader(acknowledgeIndex(createScript(ClaimLevel.MESSAGES), 2));
    assertThat(listCauses(restartNode(script, 2, ABC, new LogEntry(1, 1, 11, null)))).isEmpty();
  }

  @Test
  void letsALeaderReplaceAnAcknowledgedEntryBeforeItReportsItsElection() {
    Script script =
        acknowledgeIndex(createScript(ClaimLevel.MESSAGES), 2)
            .deliverMessage(C, A, new Message(Kind.APPEND_REQUEST, 2, 2, 2, false));
    applyCommand(script, A, 2, 13, FIRST_STATE).emitEvent(C, new Event.BecameLeader(2));
    assertThat(
            listCauses(
                restartNode(
                    script, 1, ABC, new LogEntry(1, 1, 11, null), new LogEntry(2, 1, 12, null))))
        .isEmpty();
  }

  @Test
  void letsACoordinatorWithAStaleLogAppointTheLeader() {
    ProtocolProfile appointed =
        ProtocolProfile.JOINT_CONSENSUS.withLeaderElection(
            ProtocolProfile.LeaderElection.BY_COORDINATOR);
    assertThat(listCauses(electByC(ProtocolProfile.JOINT_CONSENSUS).becomeLeader(B)))
        .contains("VOTE_FOR_STALE_LOG candidate-log-behind");
    assertThat(listCauses(electByC(appointed).becomeLeader(B))).isEmpty();
    assertThat(listCauses(electByC(appointed).becomeLeader(C)))
        .contains("SAVED_ENTRY_LOST leader-lacks-saved-entry");
    assertThat(listCauses(Script.createCluster(appointed).storeVote(B, 2, C).becomeLeader(B)))
        .contains("LEADER_WITHOUT_QUORUM too-few-votes");
  }

  /** Node 0 coordinates; {@code lastIndexes} are those of nodes 1 and up, and node 1 leads. */
  @ParameterizedTest
  @CsvSource({
    "5, 2 3, true",
    "5, 2 3 3 3, true",
    "5, 2 3 2, false",
    "5, 3 2, false",
    "4, 2 3 3, false",
    "3, 2 3, false",
    "5, 0 0, false"
  })
  void rejectsAnAppointedLeaderThatAMajorityMayBeAheadOf(
      int voterCount, String lastIndexes, boolean rejected) {
    Script script =
        new Script(
            ProtocolProfile.JOINT_CONSENSUS
                .withClaimLevel(ClaimLevel.MESSAGES)
                .withLeaderElection(ProtocolProfile.LeaderElection.BY_COORDINATOR),
            new Configuration((1L << voterCount) - 1, 0, 0),
            voterCount);
    int voter = B;
    for (String lastIndex : lastIndexes.split(" ", -1)) {
      script.deliverMessage(
          voter++, A, new Message(Kind.VOTE_RESPONSE, 2, Long.parseLong(lastIndex), 1, true));
    }
    assertThat(listCauses(script.emitEvent(B, new Event.BecameLeader(2))))
        .isEqualTo(rejected ? List.of("VOTE_FOR_STALE_LOG appointed-log-behind") : List.of());
  }

  @Test
  void comparesAReportedSnapshotWithItsCaptureBelowLevelLog() {
    assertThat(listCauses(saveEmptySnapshot(0))).isEmpty();
    assertThat(listCauses(saveEmptySnapshot(1)))
        .containsExactly("WRONG_SNAPSHOT_DATA index-disagrees-with-content");
  }

  @Test
  void acceptsAReportedSnapshotInATraceWithoutCaptures() {
    Script script =
        createScript(ClaimLevel.STATE_MACHINE)
            .emitEvent(A, new Event.SnapshotSaved(new SnapshotMetadata(1, 1, ABC)));
    assertThat(listCauses(script)).isEmpty();
  }

  private static Script saveEmptySnapshot(long index) {
    return createScript(ClaimLevel.STATE_MACHINE)
        .emitEvent(B, new Event.SnapshotCaptured(StateDigest.EMPTY))
        .emitEvent(B, new Event.SnapshotSaved(new SnapshotMetadata(index, index, ABC)));
  }

  /** C lacks a saved entry, and collects the vote of B. */
  private static Script electByC(ProtocolProfile profile) {
    return Script.createCluster(profile)
        .proposeCommand(A)
        .syncLog(A)
        .saveEntries(A, B)
        .storeVote(C, 2, C)
        .grantVote(B, C);
  }

  private static Script createScript(ClaimLevel level) {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(level), ABC, 3)
            .emitEvent(A, new Event.BecameLeader(1));
    for (long command = 11; command <= 13; command++) {
      script.emitEvent(A, new Event.ClientCalled(command, command));
    }
    return applyCommand(script, A, 1, 11, 0).emitEvent(A, new Event.WriteAcknowledged(11, 11, 1));
  }

  private static Script applyCommand(
      Script script, int node, long index, long command, long previousState) {
    return script.emitEvent(
        node, new Event.Applied(index, command, Digests.extendState(previousState, command)));
  }

  private static Script acknowledgeIndex(Script script, long index) {
    return script.deliverMessage(B, A, new Message(Kind.APPEND_RESPONSE, 1, index, 0, true));
  }

  private static Script hearNewLeader(Script script) {
    return script
        .emitEvent(C, new Event.BecameLeader(2))
        .deliverMessage(C, B, new Message(Kind.HEARTBEAT, 2, 0, 0, false));
  }

  private static Script grantVote(Script script, int candidate) {
    return script.deliverMessage(B, candidate, new Message(Kind.VOTE_RESPONSE, 2, 0, 0, true));
  }

  private static Script restartNode(
      Script script, long term, Configuration voters, LogEntry... entries) {
    long lastIndex = entries.length == 0 ? 0 : entries[entries.length - 1].index();
    return script
        .emitEvent(B, new Event.Crashed(true))
        .startNode(B)
        .emitEvent(
            B,
            new Event.Recovered(
                new RecoveredState(
                    term,
                    NodeSet.NO_NODE,
                    null,
                    1,
                    List.of(entries),
                    lastIndex,
                    term,
                    0,
                    voters,
                    StateDigest.EMPTY)));
  }

  private static List<String> listCauses(Script script) {
    TraceValidator validator = new TraceValidator(script.profile, script.initial, true);
    script.records.forEach(
        record ->
            validator.accept(
                record.node(), record.incarnation(), record.sequence(), record.event()));
    return validator.finishTrace().violations().stream()
        .map(violation -> violation.rule() + " " + violation.cause())
        .toList();
  }
}
