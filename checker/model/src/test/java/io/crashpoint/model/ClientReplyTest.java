package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.ABCD;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.INCONCLUSIVE;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOrdered;
import static io.crashpoint.model.TraceAssertions.assertOutcome;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.ProtocolProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Refused writes and acknowledged voter changes. */
class ClientReplyTest {
  @Test
  void findsARefusedApplyThatOneNodeSkipped() {
    Script script =
        Scenarios.createSavedWrite()
            .emitEvent(A, new Event.WriteRefused(1, 102))
            .saveSnapshot(A)
            .installSnapshot(A, C);
    assertOutcome(script.proposeCommand(A).saveEntries(A, B, C), "refused-command-applied");
  }

  @ParameterizedTest
  @CsvSource({"true,PASS", "false,INCONCLUSIVE"})
  void reportsNoCollisionWithACallInAGap(boolean acknowledged, String expected) {
    Script script =
        createCluster()
            .emitEvent(B, new Event.ClientCalled(1, 102))
            .emitEvent(B, new Event.WriteRefused(1, 102));
    script.skipEvents(A, 1).proposeCommand(A).saveEntries(A, B);
    assertUnordered(
        acknowledged ? script.emitEvent(A, new Event.WriteAcknowledged(2, 102, 2)) : script,
        expected);
  }

  @Test
  void findsARefusedApplyBesideAGapThatCannotReachTheLeader() {
    Script script = createCluster().skipEvents(B, 1).proposeCommand(A).saveEntries(A, B);
    assertUnordered(script.emitEvent(A, new Event.WriteRefused(1, 102)), "refused-command-applied");
  }

  private static Script acknowledgeChange(Script script, Configuration configuration) {
    return script.emitEvent(A, new Event.VoterChangeAcknowledged(configuration));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesAChangeBackToEarlierVotersOnlyIfItIsSaved(boolean saved) {
    Script script =
        createCluster()
            .proposeConfiguration(A, ABCD)
            .saveEntries(A, B, C)
            .proposeConfiguration(A, ABC);
    assertOutcome(
        acknowledgeChange(saved ? script.saveEntries(A, B) : script, ABC),
        saved ? PASS : INCONCLUSIVE);
  }

  @Test
  void passesNoChangeBackThatWasNeverAppended() {
    Script script =
        acknowledgeChange(createCluster().proposeConfiguration(A, ABCD).saveEntries(A, B, C), ABCD);
    assertOutcome(acknowledgeChange(script, ABC), INCONCLUSIVE);
  }

  @Test
  void acceptsAReplyForVotersThatAnEarlierLeaderSaved() {
    Script script =
        createCluster()
            .proposeConfiguration(A, ABCD)
            .syncLog(A)
            .replicateLog(A, B, C)
            .commitIndex(A, 2)
            .electLeader(B, 2, A, C)
            .proposeConfiguration(B, new Configuration(ABC.voters(), ABCD.voters(), 0));
    assertOutcome(script.emitEvent(B, new Event.VoterChangeAcknowledged(ABCD)), PASS);
  }

  @Test
  void rejectsAChangeThatIsSavedOnlyAfterItsReply() {
    assertOutcome(
        acknowledgeChange(createCluster().proposeConfiguration(A, ABCD), ABCD).saveEntries(A, B, C),
        "voters-not-saved");
  }

  @Test
  void findsASavedChangeBeforeAnEntryThatEveryNodeDropped() {
    Script script =
        acknowledgeChange(createCluster().proposeConfiguration(A, ABCD).saveEntries(A, B, C), ABCD)
            .proposeCommand(A)
            .proposeCommand(A)
            .saveEntries(A, B, C);
    script.records.removeIf(
        record ->
            record.event() instanceof Event.EntryAppended appended
                && appended.entry().index() == 3);
    assertUnordered(script, PASS);
  }

  @Test
  void findsALostChangeWithoutALog() {
    Script script =
        createCluster(ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.MESSAGES))
            .proposeConfiguration(A, ABCD)
            .saveEntries(A, B, C)
            .emitEvent(A, new Event.ConfigurationApplied(2, ABCD));
    script.restartNode(
        B,
        state -> {
          state.entries.set(1, new LogEntry(2, 1, 0, null));
          state.configuration = ABC;
        });
    assertOrdered(script, "acknowledged-entries-missing");
  }

  @Test
  void rejectsAReplyToAChangeDuringRecovery() {
    assertOutcome(acknowledgeChange(createCluster().crashNode(A).startNode(A), ABC), "served");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresAnAcknowledgedChangeToBeAppliedWithoutALog(boolean applied) {
    Script script =
        acknowledgeChange(
            createCluster(ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.VOTERS)), ABCD);
    assertOrdered(
        script.emitEvent(A, new Event.ConfigurationApplied(2, applied ? ABCD : ABC)),
        applied ? PASS : INCONCLUSIVE);
  }

  @ParameterizedTest
  @CsvSource({"LOG,true", "MESSAGES,true", "MESSAGES,false"})
  void passesNoReplyForSupersededVoters(ClaimLevel level, boolean restarted) {
    Script script =
        createCluster(ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(level))
            .proposeConfiguration(A, ABCD)
            .saveEntries(A, B, C)
            .emitEvent(A, new Event.ConfigurationApplied(2, ABCD));
    if (restarted) {
      script.restartNode(A).electLeader(A, 2, B, C);
    } else {
      acknowledgeChange(script, ABCD);
    }
    assertOrdered(script, PASS);
    assertOutcome(acknowledgeChange(script, ABC), INCONCLUSIVE);
  }
}
