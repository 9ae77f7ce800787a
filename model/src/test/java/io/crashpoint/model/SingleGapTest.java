package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One missing event excuses no more than one event can. */
class SingleGapTest {
  /** B's message needs a stored vote, and its acknowledgement needs a sync. */
  @ParameterizedTest
  @CsvSource({
    "VOTE_REQUEST,false,1,entries-not-durable",
    "VOTE_RESPONSE,false,1,entries-not-durable",
    "VOTE_REQUEST,false,2,PASS",
    "VOTE_REQUEST,true,1,PASS",
    "PRE_VOTE_REQUEST,false,1,PASS"
  })
  void hidesNoSyncInAMissingVote(
      Message.Kind kind, boolean synced, int missingCount, String expected) {
    Script script = Script.createCluster().proposeCommand(A).receiveEntries(A, B);
    if (synced) {
      script.syncLog(B);
    }
    script
        .skipEvents(B, missingCount)
        .acknowledgeIndex(B, A, 2)
        .sendMessage(B, C, new Message(kind, 2, 2, 1, true));
    assertUnordered(script, expected);
  }

  /**
   * Only C's events show that it leads term 2, so that B's acknowledgement needs that term stored.
   */
  @ParameterizedTest
  @CsvSource({"1,entries-not-durable", "2,PASS"})
  void hidesNoSyncInAMissingTerm(int missingCount, String expected) {
    Script script = Script.createCluster().electLeader(C, 2, A);
    script.nodes[B].term = 2;
    assertUnordered(
        script.receiveEntries(C, B).skipEvents(B, missingCount).acknowledgeIndex(B, C, 2),
        expected);
  }

  @ParameterizedTest
  @CsvSource({"false,too-few-acknowledgements", "true,PASS"})
  void checksQuorumsAfterAGapBeforeTheFirstEntry(boolean replicated, String expected) {
    Script script = Script.createCluster().proposeCommand(A).syncLog(A);
    script.records.removeIf(record -> record.event() instanceof Event.BecameLeader);
    if (replicated) {
      script.replicateLog(A, B);
    }
    assertUnordered(script.commitIndex(A, 2), expected);
  }

  /** A leaves term 1 in the gap, sends a queued request of that term, and learns of B's commit. */
  @Test
  void infersNoLeadershipFromAQueuedRequest() {
    Script script =
        Script.createCluster()
            .proposeCommand(A)
            .receiveEntries(A, B)
            .syncLog(B)
            .electLeader(B, 2, C)
            .saveEntries(B, C);
    Message queued = script.createMessage(Message.Kind.APPEND_REQUEST, A, 2);
    script.storeVote(A, 3, A);
    int voteIndex = script.records.size() - 1;
    script
        .sendMessage(A, C, queued)
        .deliverLeaderMessage(B, A, Message.Kind.HEARTBEAT, 0)
        .commitIndex(A, 2)
        .requestVote(A, C);
    TraceAssertions.assertOrdered(script, TraceAssertions.PASS);
    script.records.remove(voteIndex);
    assertUnordered(script, TraceAssertions.PASS);
  }
}
