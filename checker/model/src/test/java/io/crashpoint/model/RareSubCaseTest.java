package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.createDivergedLogs;
import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The sub-cases that another one usually precedes can be the first violation of a trace too. */
class RareSubCaseTest {
  /** {@code prefix} is legal, and {@code step} then breaks {@code subCase}. */
  record Case(SubCase subCase, Supplier<Script> prefix, UnaryOperator<Script> step) {
    @Override
    public String toString() {
      return subCase.name();
    }
  }

  static Stream<Case> listCases() {
    return Stream.of(
        new Case(
            SubCase.LEADS_EARLIER_TERM,
            () -> createCluster().storeVote(B, 3, B),
            script -> script.emitEvent(B, new Event.BecameLeader(2))),
        new Case(
            SubCase.LED_BEFORE_DURABLE,
            Script::createCluster,
            script -> script.emitEvent(B, new Event.BecameLeader(2))),
        new Case(
            SubCase.REPLICATED_WITHOUT_ELECTION,
            Script::createCluster,
            script ->
                script.sendMessage(B, C, new Message(Message.Kind.HEARTBEAT, 2, 0, 0, false))),
        new Case(
            SubCase.CONFIGURATION_REPLACES_COMMAND,
            () ->
                createCluster(ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.VOTERS))
                    .emitEvent(A, new Event.WriteAcknowledged(1, 102, 2)),
            script -> script.emitEvent(B, new Event.ConfigurationApplied(2, ABD))),
        new Case(
            SubCase.RECEIVED_SNAPSHOT_OF_UNSAVED_ENTRY,
            () -> createCluster().proposeCommand(A),
            script ->
                script.emitEvent(C, new Event.InstallStarted(new SnapshotMetadata(2, 1, ABC)))),
        new Case(
            SubCase.INSTALLED_SNAPSHOT_OF_UNSAVED_ENTRY,
            () -> createCluster().proposeCommand(A),
            script -> finishInstall(script, C, new SnapshotMetadata(2, 1, ABC))),
        new Case(
            SubCase.INSTALLED_SNAPSHOT_CONFIGURATION,
            Scenarios::createSavedWrite,
            script -> finishInstall(script, C, new SnapshotMetadata(2, 1, ABD))),
        new Case(
            SubCase.INSTALL_BELOW_COMMIT,
            Scenarios::createSavedWrite,
            script -> finishInstall(script, B, new SnapshotMetadata(1, 1, ABC))),
        new Case(
            SubCase.SNAPSHOT_NOT_SAVED,
            () -> createCluster().proposeCommand(A).crashNode(A).startNode(A),
            script -> script.recoverNode(A, script.nodes[A].log, 2, state -> {})),
        new Case(
            SubCase.LOG_ENDS_BEFORE_SNAPSHOT,
            () -> createSavedWrite().saveSnapshot(B),
            script ->
                script.restartNode(
                    B,
                    state -> {
                      state.retainLogFrom(1).entries.remove(1);
                      state.lastIndex = 1;
                    })),
        new Case(
            SubCase.TWO_HISTORIES_JOINED,
            () -> createDivergedLogs(null).proposeCommand(B).crashNode(A).startNode(A),
            script -> {
              List<LogEntry> own = script.nodes[A].log;
              List<LogEntry> joined = List.of(own.get(0), own.get(1), script.nodes[B].log.get(2));
              return script.recoverNode(A, joined, 0, state -> {});
            }),
        failRecovery(SubCase.RECOVERY_STOPPED, Event.FailureKind.STOPPED),
        failRecovery(SubCase.RECOVERY_THREW, Event.FailureKind.THREW),
        failRecovery(SubCase.RECOVERY_HUNG, Event.FailureKind.HUNG),
        failRecovery(SubCase.RECOVERY_STALLED, Event.FailureKind.STALLED),
        failRecovery(SubCase.RECOVERY_LEAKED, Event.FailureKind.LEAKED));
  }

  private static Script finishInstall(Script script, int node, SnapshotMetadata snapshot) {
    return script.emitEvent(node, new Event.InstallFinished(snapshot, snapshot.index()));
  }

  private static Case failRecovery(SubCase subCase, Event.FailureKind kind) {
    return new Case(
        subCase,
        () -> createSavedWrite().crashNode(B).startNode(B),
        script -> script.emitEvent(B, new Event.Failed(kind, "", false)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void rejectsOnlyTheLastStep(Case testCase) {
    assertThat(testCase.prefix().get().validateInOrder().getFirstViolation()).isNull();

    TraceValidator validator = testCase.step().apply(testCase.prefix().get()).validateInOrder();

    assertThat(validator.getFirstViolation())
        .extracting(Violation::rule, Violation::cause)
        .containsExactly(testCase.subCase().getRule(), testCase.subCase().getId());
  }
}
