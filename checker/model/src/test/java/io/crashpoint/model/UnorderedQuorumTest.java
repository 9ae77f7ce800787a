package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.ABCD;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.E;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOutcome;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The quorum rules in traces without an order across nodes. */
class UnorderedQuorumTest {
  private static Script createFiveVoters() {
    return new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11111, 0, 0), 5)
        .electLeader(A, 1, B, C)
        .saveEntries(A, B, C, D, E);
  }

  private static Script createCoordinatedCluster() {
    return createCluster(
        ProtocolProfile.JOINT_CONSENSUS.withLeaderElection(
            ProtocolProfile.LeaderElection.BY_COORDINATOR));
  }

  @ParameterizedTest
  @CsvSource({"1,too-few-votes", "2,PASS"})
  void boundsHiddenVotesByTheGapLength(int missingCount, String expected) {
    assertUnordered(
        createFiveVoters()
            .skipEvents(B, missingCount)
            .proposeCommand(A)
            .saveEntries(A, B, C)
            .electLeader(B, 2),
        expected);
  }

  @ParameterizedTest
  @CsvSource({"0,too-few-votes", "3,PASS"})
  void boundsHiddenVotesByTheVotersEvents(int voterMissingCount, String expected) {
    Script script =
        createFiveVoters()
            .skipEvents(B, 9)
            .proposeCommand(A)
            .saveEntries(A, B, C)
            .skipEvents(C, voterMissingCount);
    assertUnordered(script.electLeader(B, 2).saveEntries(B, C, D, E), expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksTheQuorumOfAnAppointment(boolean bad) {
    Script script = createCoordinatedCluster();
    if (!bad) {
      script.storeVote(A, 2, A).grantVote(B, A);
    }
    assertOutcome(
        script.storeVote(C, 2, NodeSet.NO_NODE).becomeLeader(C).saveEntries(C, A, B),
        bad ? "too-few-votes" : PASS);
  }

  @Test
  void checksTheLogOfAnAppointedLeader() {
    Script script =
        createCoordinatedCluster()
            .proposeCommand(A)
            .syncLog(A)
            .replicateLog(A, B)
            .storeVote(C, 2, C);
    for (int voter : List.of(A, B, C)) {
      script
          .storeVote(voter, 2, C)
          .deliverMessage(
              voter,
              C,
              new Message(Kind.VOTE_RESPONSE, 2, script.nodes[voter].log.size(), 1, true));
    }
    assertOutcome(script.becomeLeader(C), "appointed-log-behind");
  }

  private static Script createInheritedChange(ProtocolProfile profile) {
    return createCluster(profile)
        .proposeConfiguration(A, ABCD)
        .syncLog(A)
        .replicateLog(A, B)
        .electLeader(B, 2, A, C);
  }

  @Test
  void rejectsHalfOfTheVotersDuringAnInheritedChange() {
    assertOutcome(
        createInheritedChange(Scenarios.HALF_OF_EVEN).saveEntries(B, D),
        "too-few-acknowledgements");
  }

  @Test
  void rejectsASecondChangeDuringAnInheritedChange() {
    assertOutcome(
        createInheritedChange(ProtocolProfile.JOINT_CONSENSUS)
            .proposeConfiguration(B, new Configuration(ABD.voters(), ABCD.voters(), 0)),
        "previous-change-uncommitted");
  }

  @Test
  void checksAnElectionThatOnlyAnEntryShows() {
    assertOutcome(createCluster().storeVote(B, 2, B).proposeCommand(B), "too-few-votes");
    Script script =
        createCluster().storeVote(B, 2, B).grantVote(C, B).proposeCommand(B).saveEntries(B, C);
    assertOutcome(script, PASS);
    assertOutcome(script.proposeCommand(B).saveEntries(B), "too-few-acknowledgements");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void checksAnElectionThatOnlyAMessageShows(int missingEventCount) {
    Script script =
        createCluster()
            .storeVote(B, 2, B)
            .skipEvents(B, missingEventCount)
            .deliverLeaderMessage(B, A, Message.Kind.HEARTBEAT, 0);
    assertUnordered(script, missingEventCount == 0 ? "too-few-votes" : PASS);
  }
}
