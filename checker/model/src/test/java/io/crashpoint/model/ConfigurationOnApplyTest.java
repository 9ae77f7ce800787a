package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.ABCD;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOrdered;
import static io.crashpoint.model.TraceAssertions.assertOutcome;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on the voters of a library whose configurations take effect on apply. */
class ConfigurationOnApplyTest {
  private static final Configuration ABCDE = new Configuration(0b11111, 0, 0);

  /** A and B have committed the change to A, B, C and D at index 2, and have not applied it. */
  private static Script createCommittedChange() {
    return createCluster(Scenarios.ON_APPLY).proposeConfiguration(A, ABCD).saveEntries(A, B);
  }

  /** A, B and C have applied that change and a command at index 3. */
  private static Script createAppliedChange() {
    return createCommittedChange()
        .setConfiguration(A, ABCD)
        .setConfiguration(B, ABCD)
        .proposeCommand(A)
        .saveEntries(A, B, C)
        .setConfiguration(C, ABCD);
  }

  @Test
  void rejectsVotersOlderThanAnAppliedCommand() {
    assertOutcome(
        createCommittedChange()
            .proposeCommand(A)
            .saveEntries(A, B)
            .proposeCommand(A)
            .receiveEntries(A, B),
        "configuration-entry-ignored");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsRecoveredVotersByTheStateMachine(boolean bad) {
    Script script = createAppliedChange();
    script.restartNode(
        B,
        state -> {
          state.state = script.getState(B, 3);
          state.configuration = bad ? ABC : ABCD;
        });
    assertOutcome(script.replicateLog(A, B), bad ? "voters-older-than-history" : PASS);
  }

  @Test
  void boundsRecoveredVotersByTheStateMachineWithoutALog() {
    Script script =
        createCluster(Scenarios.ON_APPLY.withClaimLevel(ClaimLevel.VOTERS))
            .proposeConfiguration(A, ABCD)
            .emitEvent(A, new Event.ClientCalled(1, 103))
            .proposeCommand(A)
            .saveEntries(A, B, C);
    script.restartNode(
        B,
        state -> {
          state.state = script.getState(B, 3);
          state.configuration = ABC;
        });
    assertOrdered(script, "voters-older-than-history");
  }

  @Test
  void acceptsRecoveredVotersAheadOfTheCommitIndex() {
    assertOutcome(createAppliedChange().restartNode(B).replicateLog(A, B), PASS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksCommitsAfterAGap(boolean bad) {
    Script script =
        createAppliedChange()
            .skipEvents(A, 5)
            .proposeCommand(A)
            .saveEntries(A, B, C)
            .proposeCommand(A);
    assertUnordered(
        bad ? script.saveEntries(A, B) : script.saveEntries(A, B, C),
        bad ? "too-few-acknowledgements" : PASS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresAQuorumOfAnyConfigurationThatAGapAllows(boolean bad) {
    Script script = createCommittedChange().skipEvents(A, 5).proposeCommand(A).receiveEntries(A, B);
    assertUnordered(
        bad ? script.saveEntries(A) : script.saveEntries(A, B),
        bad ? "too-few-acknowledgements" : PASS);
  }

  @Test
  void rejectsAChangeThatOutdatedVotersCommit() {
    assertOutcome(
        createCommittedChange().proposeConfiguration(A, ABCDE).saveEntries(A, B),
        "previous-change-unapplied");
  }

  @Test
  void acceptsAVoteRequestThatWaitedWhileALeaderCommittedAChange() {
    Script script =
        createCluster(Scenarios.ON_APPLY)
            .storeVote(C, 2, C)
            .electLeader(B, 2, A)
            .saveEntries(B, A)
            .proposeConfiguration(B, ABCD)
            .saveEntries(B, A, C);
    assertOutcome(script.sendMessage(C, A, new Message(Kind.VOTE_REQUEST, 2, 1, 1, false)), PASS);
  }
}
