package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.JOINT;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.codec.TraceRecord;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pairs of traces in which a gap is too short, or long enough, to explain the last event. */
class GapLengthTest {
  private static final Message OTHER = new Message(Kind.OTHER, 1, 0, 0, false);

  private static Script skipEvents(Script script, int node, int eventCount) {
    script.nodes[node].sequence += eventCount;
    return script;
  }

  private static void assertCause(Script script, String expectedCause) {
    assertCause(script, record -> false, expectedCause);
  }

  /** {@code expectedCause} is null if no violation is expected. */
  private static void assertCause(
      Script script, Predicate<TraceRecord> dropped, String expectedCause) {
    List<TraceRecord> kept = script.records.stream().filter(dropped.negate()).toList();
    assertThat(script.validateByNode(kept).violations())
        .extracting(Violation::cause)
        .isEqualTo(expectedCause == null ? List.of() : List.of(expectedCause));
  }

  @ParameterizedTest
  @CsvSource({"1,configuration-not-in-history", "2,"})
  void keepsTheConfigurationThroughAnObservedTruncation(int missingCount, String expectedCause) {
    Script script = Scenarios.createDivergedLogs(JOINT).sendMessage(A, C, OTHER);
    skipEvents(script, A, missingCount)
        .sendMessage(A, C, OTHER)
        .copyEntries(B, A, 2)
        .sendMessage(A, C, OTHER);
    assertCause(script, expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"1,snapshot-configuration-ignored", "2,"})
  void keepsTheConfigurationOfAJoiningNode(int missingCount, String expectedCause) {
    Script script =
        Script.createCluster()
            .proposeConfiguration(A, JOINT)
            .saveEntries(A, B)
            .saveSnapshot(A)
            .sendMessage(D, A, OTHER);
    skipEvents(script, D, missingCount)
        .sendMessage(D, A, OTHER)
        .startInstall(A, D)
        .finishInstall(D, true)
        .sendMessage(D, A, OTHER);
    assertCause(script, expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"1,snapshot-configuration-ignored", "2,"})
  void keepsTheConfigurationThroughAnAcknowledgement(int missingCount, String expectedCause) {
    Script script =
        skipEvents(Scenarios.createRetainedVoter().sendMessage(B, A, OTHER), B, missingCount);
    script
        .acknowledgeIndex(B, A, 2)
        .startInstall(A, B)
        .finishInstall(B, true)
        .sendMessage(B, A, OTHER);
    assertCause(script, expectedCause);
  }

  /** A leads term 1, and B commits that term's entry without a quorum for one of term 2. */
  @ParameterizedTest
  @CsvSource({"0,entry-of-earlier-term", "1,"})
  void hidesAnEarlierLeadersCommitOnlyInItsGap(int missingCount, String expectedCause) {
    Script script = Script.createCluster().proposeCommand(A).syncLog(A).replicateLog(A, B, C);
    skipEvents(script, A, missingCount)
        .deliverLeaderMessage(A, B, Kind.HEARTBEAT, 0)
        .crashNode(A)
        .electLeader(B, 2, C);
    assertCause(script.acknowledgeIndex(C, B, 2).commitIndex(B, 2), expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"1,false,no-commit-in-own-term", "1,true,", "2,false,"})
  void hidesACommitOnlyAfterAQuorum(int missingCount, boolean replicated, String expectedCause) {
    Script script = Script.createCluster().electLeader(B, 2, C);
    skipEvents(replicated ? script.replicateLog(B, C) : script, B, missingCount)
        .proposeConfiguration(B, Scenarios.ABCD);
    assertCause(script, expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"2,", "3,index-disagrees-with-content"})
  void hidesOnlyACaptureOfTheCurrentState(int indexAtGap, String expectedCause) {
    Script script = Script.createCluster();
    for (int index = 2; index <= 4; index++) {
      skipEvents(script.proposeCommand(A).saveEntries(A, B), B, index == indexAtGap ? 1 : 0);
    }
    script
        .emitEvent(B, new Event.SnapshotCaptured(script.getState(B, 4)))
        .emitEvent(
            B, new Event.SnapshotSaved(script.getMetadata(script.nodes[B].log.subList(0, 2))));
    assertCause(script, expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"2,index-disagrees-with-content", "3,"})
  void hidesACaptureOfAnOlderStateOnlyInThreeEvents(int gapCount, String expectedCause) {
    Script script = Script.createCluster().proposeCommand(A).proposeCommand(A).saveEntries(A, B);
    for (int gapIndex = 0; gapIndex < gapCount; gapIndex++) {
      skipEvents(script, B, 1).emitEvent(B, new Event.TimerFired());
    }
    script
        .proposeCommand(A)
        .saveEntries(A, B)
        .emitEvent(B, new Event.SnapshotCaptured(script.getState(B, 4)))
        .emitEvent(
            B, new Event.SnapshotSaved(script.getMetadata(script.nodes[B].log.subList(0, 2))));
    assertCause(script, expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"true,snapshot-configuration-ignored", "false,"})
  void checksTheVotersWhenAnInstallIsAcknowledged(boolean stale, String expectedCause) {
    Script script = skipEvents(Scenarios.createRetainedVoter(), B, 9).startInstall(A, B);
    script
        .finishInstall(B, true)
        .setConfiguration(B, stale ? JOINT : Script.ABD)
        .acknowledgeIndex(B, A, 4);
    assertCause(script, expectedCause);
  }

  /** The leader's file ends before its commit, so only B's own commit protects index 2. */
  @ParameterizedTest
  @CsvSource({"2,acknowledged-entries-missing", "1,"})
  void hidesNoTruncationBelowTheCommitIndex(int commitIndex, String expectedCause) {
    Script script = Script.createCluster().proposeCommand(A).syncLog(A).replicateLog(A, B);
    long commitSequence = script.nodes[A].sequence;
    skipEvents(script.commitIndex(A, 2).commitIndex(B, commitIndex), B, 9)
        .crashNode(B)
        .startNode(B)
        .recoverNode(B, 1);
    assertCause(
        script, record -> record.node() == A && record.sequence() >= commitSequence, expectedCause);
  }

  @ParameterizedTest
  @CsvSource({
    "1,false,acknowledged-entries-missing",
    "2,false,",
    "2,true,acknowledged-entries-missing"
  })
  void attributesACommitAfterAGapToItsLeader(
      int missingCount, boolean stillLeads, String expectedCause) {
    Script script = Script.createCluster().proposeCommand(A).syncLog(A).replicateLog(A, B);
    skipEvents(script, A, missingCount).commitIndex(A, 2);
    if (stillLeads) {
      script.proposeCommand(A).receiveEntries(A, C);
    }
    assertCause(
        skipEvents(script, B, 9).crashNode(B).startNode(B).recoverNode(B, 1), expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"1,durable-entries-missing", "2,"})
  void keepsALeadersEntries(int missingCount, String expectedCause) {
    Script script = skipEvents(Script.createCluster().proposeCommand(A), A, missingCount);
    assertCause(script.syncLog(A).crashNode(A).startNode(A).recoverNode(A, 1), expectedCause);
  }

  @Test
  void replaysAMissingAppend() {
    Script script = Script.createCluster();
    long missingSequence = script.nodes[A].sequence;
    script.proposeCommand(A).proposeCommand(A).replicateLog(A, B).commitIndex(A, 2);
    assertCause(
        script,
        record -> record.node() == A && record.sequence() == missingSequence,
        "leader-copy-not-durable");
  }

  @Test
  void assumesNoNoticeForALeadersReplayedAppend() {
    Script script = skipEvents(Script.createCluster(), A, 2).proposeCommand(A);
    long missingSequence = script.nodes[A].sequence;
    script
        .proposeCommand(A)
        .replicateLog(A, B, C)
        .commitIndex(A, 3)
        .proposeCommand(A)
        .crashNode(A)
        .startNode(A)
        .recoverNode(A, 1);
    assertCause(
        script,
        record ->
            record.node() == A && record.incarnation() == 1 && record.sequence() == missingSequence,
        null);
  }

  @Test
  void keepsPromisesThroughAGapInAnObservedRecovery() {
    Script script =
        Script.createCluster().proposeCommand(A).replicateLog(A, B).crashNode(B).startNode(B);
    assertCause(skipEvents(script, B, 9).recoverNode(B, 1), "acknowledged-entries-missing");
  }

  @Test
  void hidesNoRecoveryThatIsObservedLater() {
    Script script =
        skipEvents(Script.createCluster().crashNode(B).startNode(B), B, 9)
            .acknowledgeIndex(B, A, 1);
    assertCause(script, null);
    assertCause(script.recoverNode(B, 1), "acknowledged");
  }

  @ParameterizedTest
  @CsvSource({"1,0,term-lost", "2,-1,vote-lost", "2,2,"})
  void usesThePeersRecordOfAVoteInALostTail(long term, int votedFor, String expectedCause) {
    Script script = Script.createCluster();
    long tailStart = script.nodes[B].sequence;
    recoverVote(script.storeVote(C, 2, C).grantVote(B, C), term, votedFor)
        .deliverMessage(C, B, OTHER);
    assertCause(
        script,
        record -> record.node() == B && record.incarnation() == 1 && record.sequence() >= tailStart,
        expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"1,VOTE_REQUEST,vote-never-cast", "0,OTHER,vote-never-cast", "1,OTHER,"})
  void learnsOfAHiddenLeaderOnlyFromAnInformedPeer(
      int missingCount, Kind kind, String expectedCause) {
    Script script = skipEvents(Script.createCluster().storeVote(C, 2, C), C, missingCount);
    script.deliverMessage(C, B, new Message(kind, 2, 1, 1, false));
    assertCause(recoverVote(script, 2, A), expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"0,true,vote-never-cast", "0,false,", "2,true,"})
  void hidesNoRequestInAGapThatPrecedesItsCampaign(
      int candidateMissingCount, boolean delivered, String expectedCause) {
    Script script = skipEvents(skipEvents(Script.createCluster(), A, candidateMissingCount), B, 1);
    assertCause(
        recoverVote(delivered ? script.deliverMessage(B, A, OTHER) : script, 2, A), expectedCause);
  }

  @ParameterizedTest
  @CsvSource({"true,vote-never-cast", "false,"})
  void hidesNoRequestInAGapThatPrecedesAnObservedCampaign(boolean delivered, String expectedCause) {
    Script script = skipEvents(Script.createCluster(), B, 1).emitEvent(B, new Event.TimerFired());
    (delivered ? script.deliverMessage(B, A, OTHER) : script).storeVote(A, 2, A).requestVote(A, C);
    assertCause(recoverVote(script, 2, A), expectedCause);
  }

  @Test
  void acceptsAVoteThatPrecedesTheRecording() {
    Script script = Script.createCluster();
    script.nodes[D].incarnation = 0;
    script.nodes[D].term = 7;
    script.nodes[D].votedFor = C;
    script.records.removeIf(record -> record.node() == D);
    assertCause(script.startNode(D).recoverNode(D, 0).restartNode(D), null);
  }

  @ParameterizedTest
  @CsvSource({"0,vote-never-cast", "2,"})
  void hidesNoRequestOfANodeThatVotedForAnother(int votedFor, String expectedCause) {
    Script script = skipEvents(Script.createCluster().storeVote(C, 2, C).grantVote(A, C), B, 9);
    assertCause(recoverVote(script, 2, votedFor), expectedCause);
  }

  @Test
  void acceptsACampaignOfANodeThatVotedForAnotherOnALostDisk() {
    Script script = Script.createCluster().receiveEntries(A, D).storeVote(D, 2, D).grantVote(C, D);
    script
        .crashNode(C)
        .startNode(C, Event.DiskOrigin.REPLACED)
        .recoverNode(C, 0)
        .proposeCommand(A)
        .saveEntries(A, B, C);
    script.storeVote(C, 2, C).requestVote(C, B);
    long requestSequence = script.nodes[B].sequence - 1;
    assertThat(recoverVote(script, 2, C).validateInOrder().finishTrace().violations()).isEmpty();
    assertCause(script, record -> record.node() == B && record.sequence() == requestSequence, null);
  }

  private static Script recoverVote(Script script, long term, int votedFor) {
    script.nodes[B].term = term;
    script.nodes[B].votedFor = votedFor;
    return script.restartNode(B);
  }
}
