package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.INCONCLUSIVE;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOutcome;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.Event;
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
    assertOutcome(createPendingWrite().skipEvents(A, 1).saveEntries(A, B), PASS);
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
}
