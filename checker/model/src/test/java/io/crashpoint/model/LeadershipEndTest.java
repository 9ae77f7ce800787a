package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.INCONCLUSIVE;
import static io.crashpoint.model.TraceAssertions.PARTIAL_PASS;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOrdered;
import static io.crashpoint.model.TraceAssertions.assertOutcome;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appends and commits that the recorded end of a leadership rules out, also without an order. */
class LeadershipEndTest {
  /** A has stepped down with the uncommitted index 2, which B holds too. */
  private static Script createPendingWrite() {
    return createCluster()
        .proposeCommand(A)
        .syncLog(A)
        .receiveEntries(A, B)
        .emitEvent(A, new Event.SteppedDown());
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void rejectsACommitThatOnlyALaterTermMakes(int node) {
    Script script = createPendingWrite().commitIndex(node, 2);
    assertOutcome(script.electLeader(A, 2, B).saveEntries(A, B, C), "not-committed-by-leader");
  }

  @Test
  void rejectsAReplyAfterAStepDown() {
    Script script = createPendingWrite().emitEvent(A, new Event.WriteAcknowledged(1, 102, 2));
    assertOutcome(script.electLeader(A, 2, B).saveEntries(A, B, C), "index-not-saved");
  }

  @Test
  void acceptsACommitInAResumedLeadership() {
    assertOutcome(
        createPendingWrite().emitEvent(A, new Event.BecameLeader(1)).saveEntries(A, B), PASS);
    assertOutcome(createPendingWrite().skipEvents(A, 1).saveEntries(A, B), PARTIAL_PASS);
  }

  @Test
  void rejectsAnEntryPastTheEndOfALeadership() {
    assertOutcome(createPendingWrite().proposeCommand(B), "entry-not-from-leader");
  }

  @Test
  void passesNoEntryOfATermWithoutALeaderOrAMessage() {
    assertUnordered(
        createCluster().storeVote(B, 2, NodeSet.NO_NODE).proposeCommand(B).saveEntries(B),
        INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void rejectsARecoveredCommitThatNoLeaderMade(int node) {
    assertOutcome(
        createPendingWrite().restartNode(node, recovery -> recovery.commitIndex = 2),
        "commit-not-saved");
    Script script = createPendingWrite();
    assertOutcome(
        script.restartNode(node, recovery -> recovery.state = script.getState(node, 2)),
        "state-ahead-of-history");
  }

  @Test
  void passesNoCommitInATermWithoutALeader() {
    assertUnconfirmed(
        createPendingWrite().storeVote(A, 2, A).commitIndex(A, 2), "not-committed-by-leader");
    var request = new Message(Message.Kind.PRE_VOTE_REQUEST, 2, 1, 1, false);
    assertUnconfirmed(
        createPendingWrite().deliverMessage(C, A, request).commitIndex(A, 2),
        "not-committed-by-leader");
  }

  @Test
  void acceptsACommitFromALeaderElectedAfterTheEndOfItsFile() {
    assertUnordered(
        receiveUnrecordedHeartbeat(createPendingWrite(), B, A, 2).commitIndex(A, 2), PASS);
  }

  @Test
  void acceptsACommitPastTheLeadersFileOnlyIfAMessageCanCarryIt() {
    assertUnconfirmed(createReplicatedWrite().commitIndex(B, 2), "not-committed-by-leader");
    assertUnordered(
        receiveUnrecordedHeartbeat(createReplicatedWrite(), A, B, 1).commitIndex(B, 2), PASS);
    assertUnordered(createReplicatedWrite().skipEvents(B, 1).commitIndex(B, 2), PASS);
  }

  @Test
  void passesNoEntryPastTheLeadersFileWithoutAMessage() {
    assertUnconfirmed(createReplicatedWrite().proposeCommand(B), "entry-not-from-leader");
  }

  /** A still leads, and has not committed index 2, which B holds too. */
  private static Script createReplicatedWrite() {
    return createCluster().proposeCommand(A).syncLog(A).replicateLog(A, B);
  }

  private static Script receiveUnrecordedHeartbeat(
      Script script, int sender, int receiver, long term) {
    return script.emitEvent(
        receiver,
        new Event.MessageReceived(
            1, sender, new Message(Message.Kind.HEARTBEAT, term, 0, 0, false)));
  }

  private static void assertUnconfirmed(Script script, String cause) {
    assertOrdered(script, cause);
    assertUnordered(script, INCONCLUSIVE);
  }
}
