package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOrdered;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.ProtocolProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The votes of a node whose disk was replaced. */
class LostDiskVoteTest {
  /** B votes for A in term 2, and loses its disk. */
  private static Script loseVote(Script script) {
    return script
        .storeVote(A, 2, A)
        .grantVote(B, A)
        .crashNode(B)
        .startNode(B, Event.DiskOrigin.REPLACED)
        .recoverNode(B, 0);
  }

  @Test
  void rejectsASecondVoteAfterAPairHasGrown() {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11, 0, 0), 3)
            .electLeader(A, 1, B)
            .saveEntries(A, B)
            .proposeConfiguration(A, ABC)
            .saveEntries(A, B, C);
    assertOrdered(loseVote(script).storeVote(C, 2, C).grantVote(B, C), "two-candidates");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsASecondVoteWithoutALogUnlessALaterEntryMayBeSaved(boolean replicated) {
    Script script = loseVoteWithoutALog();
    if (replicated) {
      script.deliverMessage(C, A, new Message(Message.Kind.APPEND_RESPONSE, 1, 2, 0, true));
    }
    assertOrdered(script.storeVote(C, 2, C).grantVote(B, C), replicated ? PASS : "two-candidates");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAnElectionThatDoesNotNeedTheLeadersOwnVote(boolean ownVoteNeeded) {
    Script script =
        loseVote(new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11111, 0, 0), 5));
    script.storeVote(B, 2, B).grantVote(C, B).grantVote(Script.D, B);
    (ownVoteNeeded ? script : script.grantVote(Script.E, B))
        .becomeLeader(B)
        .saveEntries(B, C, Script.D);
    assertOrdered(script, ownVoteNeeded ? "two-candidates" : PASS);
    assertUnordered(script, ownVoteNeeded ? "two-candidates" : PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "MESSAGES,BY_VOTES,true",
    "MESSAGES,BY_VOTES,false",
    "LOG,BY_COORDINATOR,true",
    "LOG,BY_COORDINATOR,false"
  })
  void exemptsASecondVoteOnlyIfTheCandidateMayHaveAPair(
      ClaimLevel level, ProtocolProfile.LeaderElection election, boolean candidateHasChange) {
    ProtocolProfile profile =
        ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(level).withLeaderElection(election);
    Script script =
        new Script(profile, new Configuration(0b110, 0, 0), 3)
            .electLeader(B, 1, C)
            .saveEntries(B, C)
            .proposeConfiguration(B, ABC)
            .saveEntries(B, A)
            .emitEvent(B, new Event.ConfigurationApplied(2, ABC));
    if (candidateHasChange) {
      script.saveEntries(B, C).emitEvent(C, new Event.ConfigurationApplied(2, ABC));
    }
    assertOrdered(
        loseVote(script).storeVote(C, 2, C).grantVote(B, C),
        candidateHasChange ? "two-candidates" : PASS);
  }

  /** B and C were a pair. A and B have saved index 2, which adds A. */
  private static Script createGrownPair(ProtocolProfile profile) {
    return new Script(
            profile.withClaimLevel(ClaimLevel.MESSAGES), new Configuration(0b110, 0, 0), 3)
        .electLeader(B, 1, C)
        .saveEntries(B, C)
        .proposeConfiguration(B, ABC)
        .saveEntries(B, A)
        .emitEvent(B, new Event.ConfigurationApplied(2, ABC));
  }

  @ParameterizedTest
  @CsvSource({"false,7,two-candidates", "true,7,two-candidates", "true,6,PASS"})
  void judgesARestartedCandidateByItsRecoveredVoters(
      boolean onApply, long voters, String expected) {
    Script script =
        createGrownPair(onApply ? Scenarios.ON_APPLY : ProtocolProfile.JOINT_CONSENSUS)
            .receiveEntries(B, C)
            .restartNode(C, state -> state.configuration = new Configuration(voters, 0, 0));
    assertOrdered(loseVote(script).storeVote(C, 2, C).grantVote(B, C), expected);
  }

  @Test
  void judgesACandidateByTheChangeThatItAcknowledged() {
    Script script = createGrownPair(ProtocolProfile.JOINT_CONSENSUS).replicateLog(B, C);
    assertOrdered(loseVote(script).storeVote(C, 2, C).grantVote(B, C), "two-candidates");
  }

  private static Script loseVoteWithoutALog() {
    return loseVote(
        createCluster(ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.MESSAGES))
            .emitEvent(A, new Event.ConfigurationApplied(1, ABC)));
  }

  @Test
  void keepsALostVoteAfterAnAcknowledgementOfAnOldEntry() {
    Script script = loseVoteWithoutALog().acknowledgeIndex(C, A, 1);
    assertOrdered(script.storeVote(C, 2, C).grantVote(B, C), "two-candidates");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void judgesTheLeadersOwnVoteWithoutALog(boolean ownVoteNeeded) {
    Script script =
        loseVote(
            new Script(
                ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.MESSAGES),
                new Configuration(0b11111, 0, 0),
                5));
    script.storeVote(B, 2, B).grantVote(C, B).grantVote(Script.D, B);
    (ownVoteNeeded ? script : script.grantVote(Script.E, B))
        .becomeLeader(B)
        .emitEvent(B, new Event.ConfigurationApplied(1, script.initial));
    assertOrdered(script, ownVoteNeeded ? "two-candidates" : PASS);
  }
}
