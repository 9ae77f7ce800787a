package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.E;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.INCONCLUSIVE;
import static io.crashpoint.model.TraceAssertions.PARTIAL_PASS;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOrdered;
import static io.crashpoint.model.TraceAssertions.assertOutcome;
import static io.crashpoint.model.TraceAssertions.assertUnordered;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.validation.OrderedValidator;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.StateDigest;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures, and restarts without a recorded crash. */
class IncarnationEndTest {
  private static final Event EXCEPTION = new Event.Failed(Event.FailureKind.THREW, "EIO", true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksEventsAfterTheRecordedEnd(boolean crashed) {
    assertOutcome(
        createCluster()
            .emitEvent(A, crashed ? new Event.Crashed(false) : EXCEPTION)
            .proposeCommand(A)
            .saveEntries(A),
        "too-few-acknowledgements");
  }

  @Test
  void acceptsARecoveryOfEntriesThatFollowAFailure() {
    assertOutcome(
        createCluster().emitEvent(B, EXCEPTION).proposeCommand(A).saveEntries(A, B).restartNode(B),
        PASS);
  }

  @Test
  void keepsATraceCompleteAfterACallThatACrashFailed() {
    Script script =
        createCluster()
            .crashNode(B)
            .emitEvent(B, new Event.ClientFailed(1))
            .startNode(B)
            .recoverNode(B, 1);
    assertThat(script.validateInOrder().finishTrace().coverage().get(B).lostTailCount()).isZero();
  }

  @Test
  void acceptsALostTailAfterAnException() {
    Script script = createCluster().emitEvent(B, EXCEPTION);
    long tailStart = script.nodes[B].sequence;
    script
        .proposeCommand(A)
        .saveEntries(A, B)
        .records
        .removeIf(record -> record.node() == B && record.sequence() >= tailStart);
    assertUnordered(script.startNode(B).recoverNode(B, 2), PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "STOPPED,false,stopped",
    "DAMAGE_DETECTED,false,INCONCLUSIVE",
    "DAMAGE_DETECTED,true,PASS"
  })
  void leavesDamageOfUnknownCauseUndecided(
      Event.FailureKind kind, boolean injected, String expected) {
    Script script =
        createCluster()
            .crashNode(B)
            .startNode(B)
            .emitEvent(B, new Event.Failed(kind, "checksum mismatch", injected));
    assertOutcome(script.startNode(B, Event.DiskOrigin.REPLACED).recoverNode(B, 0), expected);
  }

  @ParameterizedTest
  @CsvSource({"REPLACED,PASS", "UNKNOWN,INCONCLUSIVE"})
  void exemptsARefusedStartOnlyOnADiskThatIsKnownToBeReplaced(
      Event.DiskOrigin origin, String expected) {
    assertOutcome(
        createCluster()
            .crashNode(B)
            .startNode(B, origin)
            .emitEvent(B, new Event.Failed(Event.FailureKind.STOPPED, "no log", false)),
        expected);
  }

  @Test
  void checksCommitsInOrderWithoutCrashRecords() {
    Script script =
        createCluster()
            .proposeCommand(A)
            .syncLog(A)
            .receiveEntries(A, B)
            .syncLog(B)
            .startNode(A)
            .recoverNode(A, 2);
    script
        .electLeader(B, 2, C)
        .copyEntries(B, C, 2)
        .syncLog(C)
        .acknowledgeIndex(C, B, 2)
        .commitIndex(B, 2);
    assertOutcome(script, "entry-of-earlier-term");
  }

  @ParameterizedTest
  @EnumSource(names = {"RETAINED", "UNKNOWN"})
  void checksRecoveredVotesInOrderWithoutCrashRecords(Event.DiskOrigin originOfOtherNode) {
    Script script = createCluster().startNode(D, originOfOtherNode).recoverNode(D, 0).startNode(B);
    script.nodes[B].term = 2;
    script.nodes[B].votedFor = C;
    assertOutcome(
        script.recoverNode(B, 1).deliverMessage(B, C, new Message(Kind.OTHER, 2, 0, 0, false)),
        "vote-never-cast");
  }

  @ParameterizedTest
  @EnumSource(names = {"RETAINED", "UNKNOWN"})
  void checksReadsInOrderWithoutCrashRecords(Event.DiskOrigin origin) {
    Script script =
        Scenarios.createSavedWrite()
            .startNode(C, origin)
            .recoverNode(C, 1)
            .emitEvent(A, new Event.WriteAcknowledged(1, 102, 2))
            .emitEvent(C, new Event.ClientCalled(2, 0))
            .emitEvent(C, new Event.ReadAnswered(2, StateDigest.EMPTY));
    assertOrdered(script, "completed-operation-missing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsALostTailThatTheStepsDoNotCount(boolean replicated) {
    Script script = createCluster();
    long tailStart = script.nodes[A].sequence;
    script.proposeCommand(A);
    if (replicated) {
      script.saveEntries(A, B);
    }
    script.records.removeIf(record -> record.node() == A && record.sequence() >= tailStart);
    assertUnordered(script.startNode(A).recoverNode(A, 2), PASS);
    // Without a peer's receipt, the same records are a complete trace with an invented entry.
    assertOrdered(script, replicated ? PARTIAL_PASS : INCONCLUSIVE);
  }

  @Test
  void passesNoViolationAtARecoveryWithoutACrashRecord() {
    Script script = createCluster().proposeCommand(A).receiveEntries(A, B).syncLog(B).startNode(B);
    assertOrdered(
        script.recoverNode(B, script.nodes[B].log, 0, state -> state.commitIndex = 2),
        "commit-not-saved");
  }

  @Test
  void leavesACommitUndecidedThatALeadersTailMayHold() {
    Script script = createCluster().proposeCommand(A).syncLog(A).replicateLog(A, B).startNode(A);
    assertOrdered(
        script.recoverNode(A, script.nodes[A].log, 0, state -> state.commitIndex = 2),
        INCONCLUSIVE);
  }

  @ParameterizedTest
  @CsvSource({"false,acknowledged-entries-missing", "true,INCONCLUSIVE"})
  void rejectsALostEntryWithoutACrashRecordUnlessALeaderLacksIt(
      boolean leaderElected, String expected) {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11111, 0, 0), 5)
            .electLeader(A, 1, B, C)
            .saveEntries(A, B, C, D, E)
            .proposeCommand(A)
            .replicateLog(A, B);
    if (leaderElected) {
      script.electLeader(C, 2, D, E);
    }
    assertOrdered(script.startNode(B).recoverNode(B, 1), expected);
  }

  @Test
  void passesNoViolationThatPrecedesARepeatedStep() throws IOException {
    Script script = createCluster().proposeCommand(A).receiveEntries(A, B).commitIndex(B, 2);
    var validator = new OrderedValidator(new TraceManifest(script.profile, script.initial, false));
    script.records.forEach(record -> record.sendTo(validator));
    ValidationResult result =
        validator.finishWithoutOrder(sink -> script.records.forEach(record -> record.sendTo(sink)));
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void keepsAViolationThatPrecedesAMissingStep() throws IOException {
    Script script = createCluster().proposeCommand(A).receiveEntries(A, B).commitIndex(B, 2);
    assertUnordered(script, INCONCLUSIVE);
    var validator = new OrderedValidator(new TraceManifest(script.profile, script.initial, false));
    script.records.forEach(record -> record.sendTo(validator));
    validator.skipSteps();
    assertThat(
            validator
                .finishTrace(sink -> script.records.forEach(record -> record.sendTo(sink)))
                .violations())
        .extracting(Violation::cause)
        .containsExactly("not-committed-by-leader");
  }

  @Test
  void countsMissingEventsWithoutOverflow() {
    Script script = createCluster();
    for (int count = 0; count < 4; count++) {
      script.skipEvents(C, (1L << 62) - 100).restartNode(C);
    }
    assertUnordered(script, INCONCLUSIVE);
  }
}
