package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.E;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.PARTIAL_PASS;
import static io.crashpoint.model.TraceAssertions.assertOutcome;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.ProtocolProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Violations beside a gap that is too short to explain them. */
class HiddenQuorumTest {
  private static final String NO_QUORUM = "too-few-acknowledgements";

  @ParameterizedTest
  @CsvSource({"1," + NO_QUORUM, "2,PARTIAL_PASS"})
  void countsTheMissingNoticeAndAcknowledgement(int missingCount, String expected) {
    assertOutcome(
        createCluster().proposeCommand(A).skipEvents(A, missingCount).commitIndex(A, 2), expected);
  }

  @Test
  void acceptsOneMissingAcknowledgement() {
    assertOutcome(
        createCluster().proposeCommand(A).syncLog(A).skipEvents(A, 1).commitIndex(A, 2),
        PARTIAL_PASS);
  }

  @Test
  void countsTheMissingAppend() {
    assertOutcome(createCluster().skipEvents(A, 1).commitIndex(A, 2), NO_QUORUM);
  }

  @ParameterizedTest
  @CsvSource({"2," + NO_QUORUM, "3,PARTIAL_PASS"})
  void countsALongerGapOfANodeThatStillLeadsLater(int missingCount, String expected) {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11111, 0, 0), 5)
            .electLeader(A, 1, B, C)
            .saveEntries(A, B, C, D, E)
            .proposeCommand(A)
            .skipEvents(A, missingCount)
            .commitIndex(A, 2);
    assertOutcome(script.proposeCommand(A).saveEntries(A, B, C), expected);
  }

  @Test
  void acceptsACommitThatALaterLeaderAnnounced() {
    Script script =
        createCluster()
            .proposeCommand(A)
            .receiveEntries(A, B)
            .electLeader(B, 2, C)
            .saveEntries(B, C)
            .deliverMessage(B, A, new Message(Message.Kind.HEARTBEAT, 2, 0, 0, false));
    assertOutcome(script.skipEvents(A, 1).commitIndex(A, 2), PARTIAL_PASS);
  }

  @ParameterizedTest
  @CsvSource({"1,INCONCLUSIVE", "2,PARTIAL_PASS"})
  void passesNoLossOfAnEntryThatWasAcknowledgedAfterAGap(int recoveredIndex, String expected) {
    Script script =
        createCluster()
            .proposeCommand(A)
            .receiveEntries(A, B)
            .skipEvents(B, 1)
            .syncLog(B)
            .acknowledgeIndex(B, A, 2);
    assertOutcome(script.crashNode(B).startNode(B).recoverNode(B, recoveredIndex), expected);
  }
}
