package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.ProtocolProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One missing event exempts no more than one event can. */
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

  /** A has a gap, appends and steps down. Then it sends a queued request, and follows B. */
  @ParameterizedTest
  @CsvSource({"1", "2"})
  void infersNoLeadershipFromARequestQueuedBeforeAStepDown(int missingCount) {
    Script script = Script.createCluster();
    for (int index = 0; index < missingCount; index++) {
      script.emitEvent(A, new Event.TimerFired());
    }
    script
        .proposeCommand(A)
        .receiveEntries(A, B)
        .syncLog(B)
        .electLeader(B, 2, C)
        .saveEntries(B, C)
        .deliverMessage(B, A, script.createMessage(Message.Kind.HEARTBEAT, B, 0))
        .emitEvent(A, new Event.SteppedDown())
        .sendMessage(A, C, script.createMessage(Message.Kind.APPEND_REQUEST, A, 2))
        .commitIndex(A, 2);
    TraceAssertions.assertOutcome(script, TraceAssertions.PASS);
    script.records.removeIf(record -> record.event() instanceof Event.TimerFired);
    assertUnordered(script, TraceAssertions.PASS);
  }

  /**
   * Only an install adds an entry and makes it durable in one event, and it needs a saved entry.
   */
  @ParameterizedTest
  @CsvSource({
    "1,false,false,two-saved-histories",
    "2,false,false,PASS",
    "1,true,false,PASS",
    "1,false,true,PASS"
  })
  void hidesNoSyncInAMissingAppend(
      int missingCount, boolean synced, boolean saved, String expected) {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11111, 0, 0), 5)
            .electLeader(A, 1, C, Script.D)
            .saveEntries(A, B, C, Script.D, Script.E)
            .proposeCommand(A);
    if (saved) {
      script.saveEntries(A, C, Script.D);
    }
    script.skipEvents(B, missingCount);
    if (synced) {
      script.emitEvent(B, new Event.LogDurable(2, 1));
    }
    script
        .acknowledgeIndex(B, A, 2)
        .electLeader(C, 2, Script.D, Script.E)
        .saveEntries(C, Script.D, Script.E);
    assertUnordered(script, expected);
  }

  /** B holds index 1, and reports index 2 of term 1 and then another entry durable. */
  @ParameterizedTest
  @CsvSource({"1,2,2,two-histories-in-one-event", "2,2,2,PASS", "1,2,1,PASS", "1,1,1,PASS"})
  void addsOneHistoryInAMissingEvent(int missingCount, int index, int term, String expected) {
    assertUnordered(
        Script.createCluster()
            .proposeCommand(A)
            .skipEvents(B, missingCount)
            .emitEvent(B, new Event.LogDurable(2, 1))
            .emitEvent(B, new Event.LogDurable(index, term)),
        expected);
  }

  /** B's log grows past index 3 of term 1, which is never saved, so no install can explain it. */
  @ParameterizedTest
  @CsvSource({
    "1,true,two-saved-histories",
    "1,false,two-saved-histories",
    "2,true,PASS",
    "2,false,PASS"
  })
  void hidesNoTwoAppendsInAMissingEvent(int missingCount, boolean appended, String expected) {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11111, 0, 0), 5)
            .electLeader(A, 1, C, Script.D)
            .saveEntries(A, B, C, Script.D, Script.E)
            .proposeCommand(A)
            .proposeCommand(A)
            .proposeCommand(A);
    Event event =
        appended
            ? new Event.EntryAppended(script.nodes[A].log.get(3), 1)
            : new Event.LogDurable(3, 1);
    script
        .skipEvents(B, missingCount)
        .emitEvent(B, event)
        .electLeader(C, 2, Script.D, Script.E)
        .saveEntries(C, Script.D, Script.E);
    assertUnordered(script, expected);
  }

  /** B syncs the uncommitted index 2. Its next recovery has a gap and no recorded end. */
  @ParameterizedTest
  @CsvSource({
    "1,true,1,durable-entries-missing",
    "2,true,1,INCONCLUSIVE",
    "1,false,1,INCONCLUSIVE",
    "0,false,1,INCONCLUSIVE",
    "1,true,2,PASS",
    "2,false,2,PASS"
  })
  void keepsPromisesAcrossAnInterruptedRecovery(
      int missingCount, boolean crashRecorded, int recoveredIndex, String expected) {
    Script script = Script.createCluster().proposeCommand(A).receiveEntries(A, B).syncLog(B);
    script.crashNode(B).startNode(B).skipEvents(B, missingCount);
    script.emitEvent(B, new Event.TimerFired());
    if (crashRecorded) {
      script.crashNode(B);
    }
    assertUnordered(script.startNode(B).recoverNode(B, recoveredIndex), expected);
  }

  @Test
  void acceptsATruncationAfterAMissingRecovery() {
    Script script = Script.createCluster().proposeCommand(A).syncLog(A).restartNode(A);
    script
        .electLeader(B, 2, C)
        .deliverLeaderMessage(B, A, Message.Kind.HEARTBEAT, 0)
        .truncateLog(A, 2)
        .restartNode(A);
    TraceAssertions.assertOutcome(script, TraceAssertions.PASS);
    script.records.removeIf(
        record -> record.incarnation() == 2 && record.event() instanceof Event.Recovered);
    assertUnordered(script, TraceAssertions.PASS);
  }

  @Test
  void acceptsAnInstallOfOneEvent() {
    Script script = Script.createCluster().proposeCommand(A).saveEntries(A, C);
    script.emitEvent(B, new Event.InstallFinished(script.getMetadata(script.nodes[A].log), 2));
    TraceAssertions.assertOutcome(script.acknowledgeIndex(B, A, 2), TraceAssertions.PASS);
  }

  /** B's record shows that A's missing append is no change of the voters to a smaller quorum. */
  @ParameterizedTest
  @CsvSource({"false,too-few-acknowledgements", "true,PASS"})
  void hidesNoVoterChangeInAKnownCommand(boolean synced, String expected) {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11, 0, 0), 2)
            .electLeader(A, 1, B)
            .saveEntries(A, B)
            .proposeCommand(A);
    script.records.remove(script.records.size() - 1);
    if (synced) {
      script.syncLog(A);
    }
    assertUnordered(script.replicateLog(A, B).commitIndex(A, 2), expected);
  }
}
