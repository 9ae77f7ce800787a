package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.codec.TraceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Violations that a gap must not hide, and the verdicts of traces that lack much. */
class UnorderedValidatorTest {
  private static ValidationResult validateWithout(Script script, Predicate<TraceRecord> dropped) {
    return script.validateByNode(script.records.stream().filter(dropped.negate()).toList());
  }

  private static Script skipEvent(Script script, int node) {
    script.nodes[node].sequence++;
    return script;
  }

  private static List<Rule> listRules(Script script) {
    return script.validateByNode(script.records).violations().stream()
        .map(Violation::rule)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "RETAINED,1,VIOLATION",
    "RETAINED,2,PARTIAL_PASS",
    "UNKNOWN,1,INCONCLUSIVE",
    "UNKNOWN,2,PARTIAL_PASS",
    "REPLACED,0,PARTIAL_PASS"
  })
  void usesTheLeadersRecordOfAnAcknowledgementInALostTail(
      Event.DiskOrigin origin, int lastIndex, Verdict expected) {
    Script script = Script.createCluster();
    long tailStart = script.nodes[B].sequence;
    script
        .proposeCommand(A)
        .saveEntries(A, B)
        .crashNode(B)
        .startNode(B, origin)
        .recoverNode(B, lastIndex)
        .deliverLeaderMessage(A, B, Kind.HEARTBEAT, 0);
    ValidationResult result =
        validateWithout(
            script,
            record ->
                record.node() == B && record.incarnation() == 1 && record.sequence() >= tailStart);
    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.coverage().get(B).lostTailCount()).isEqualTo(1);
  }

  @Test
  void forgetsTheCommitIndexOfAnEarlierIncarnationWhenRecoveryIsHidden() {
    Script script =
        Scenarios.createSavedWrite()
            .saveSnapshot(A)
            .proposeCommand(A)
            .saveEntries(A, B)
            .receiveEntries(A, C)
            .commitIndex(C, 3)
            .crashNode(C)
            .startNode(C)
            .recoverNode(C, 1)
            .acknowledgeIndex(C, A, 1)
            .installSnapshot(A, C);
    assertThat(
            validateWithout(script, record -> record.event() instanceof Event.Recovered).verdict())
        .isEqualTo(Verdict.PARTIAL_PASS);
  }

  @Test
  void findsAnEarlyAcknowledgementAfterAGap() {
    assertThat(
            listRules(
                skipEvent(Script.createCluster(), B)
                    .proposeCommand(A)
                    .receiveEntries(A, B)
                    .acknowledgeIndex(B, A, 2)))
        .containsExactly(Rule.ACKNOWLEDGED_BEFORE_DURABLE);
  }

  @Test
  void findsACommitWithoutQuorumAfterAGap() {
    assertThat(
            listRules(
                skipEvent(Script.createCluster(), A)
                    .proposeCommand(A)
                    .replicateLog(A, B)
                    .commitIndex(A, 2)))
        .containsExactly(Rule.COMMIT_WITHOUT_QUORUM);
  }

  @Test
  void findsStaleVotersAfterOneMissingEvent() {
    Message other = new Message(Kind.OTHER, 1, 0, 0, false);
    Script script =
        skipEvent(Scenarios.createRetainedVoter().sendMessage(B, A, other), B)
            .sendMessage(B, A, other)
            .startInstall(A, B)
            .finishInstall(B, true)
            .sendMessage(B, A, other);
    assertThat(listRules(script)).containsExactly(Rule.WRONG_VOTERS);
  }

  @Test
  void findsAVoteForAStaleLogAfterAGap() {
    Script script = skipEvent(Scenarios.createSavedWrite(), B).storeVote(C, 2, C).grantVote(B, C);
    assertThat(listRules(script)).containsExactly(Rule.VOTE_FOR_STALE_LOG);
  }

  @Test
  void isInconclusiveWithoutAQuorumOfVoters() {
    // The files of B and C end with their first recovery.
    ValidationResult result =
        validateWithout(
            Scenarios.createSavedWrite(), record -> record.node() != A && record.sequence() > 1);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  /** B votes for D in term 2, loses its disk, and then elects C in that term. */
  @ParameterizedTest
  @CsvSource({"true,PASS,INCONCLUSIVE", "false,VIOLATION,VIOLATION"})
  void findsASecondVoteAfterALostDisk(
      boolean savedAfterLoss, Verdict expected, Verdict expectedUnordered) {
    Script script = Script.createCluster();
    script.receiveEntries(A, D).storeVote(D, 2, D).grantVote(B, D);
    script
        .crashNode(B)
        .startNode(B, Event.DiskOrigin.REPLACED)
        .recoverNode(B, 0)
        .replicateLog(A, B);
    if (savedAfterLoss) {
      script.proposeCommand(A).saveEntries(A, C, B);
    }
    script.electLeader(C, 2, B).saveEntries(C, B);
    assertThat(script.validateInOrder().finishTrace().verdict()).isEqualTo(expected);
    ValidationResult result =
        validateWithout(script, record -> record.event() instanceof Event.Crashed);
    assertThat(result.verdict()).isEqualTo(expectedUnordered);
    assertThat(result.violations()).allMatch(violation -> violation.rule() == Rule.DOUBLE_VOTE);
  }

  @Test
  void findsAVoteBeforeTheCatchUpAfterALostDisk() {
    Script script =
        Scenarios.createSavedWrite().crashNode(B).startNode(B, Event.DiskOrigin.REPLACED);
    skipEvent(script.recoverNode(B, 0), B).storeVote(C, 2, C).grantVote(B, C);
    assertThat(script.validateByNode(script.records).violations())
        .extracting(Violation::cause)
        .containsExactly("voted-before-catch-up");
  }

  @Test
  void isInconclusiveWhenMostEventsAreMissing() {
    Script script = Scenarios.createSavedWrite();
    script.nodes[C].sequence += script.records.size() + 1;
    assertThat(script.validateByNode(script.emitEvent(C, new Event.TimerFired()).records).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void isInconclusiveWithoutAnEventOfAMember() {
    ValidationResult result =
        validateWithout(Scenarios.createSavedWrite(), record -> record.node() == C);
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.undecidedReasons())
        .singleElement()
        .asString()
        .contains("no file holds an event of C");
    assertThat(result.coverage()).contains(new NodeCoverage(C, 0, 0, 0, 0, 0));
  }

  @Test
  void isInconclusiveWhenANodesFileEndsLongBeforeItsMessages() {
    ValidationResult result =
        validateWithout(
            Scenarios.createSavedWrite(), record -> record.node() == B && record.sequence() > 1);
    assertThat(result.undecidedReasons())
        .containsExactly(
            "peers received 3 messages from B, but the trace holds only 2 of its events");
  }

  @Test
  void acceptsReceiptsFromANodeWhoseRecorderHasStopped() {
    Script script = Scenarios.createSavedWrite();
    List<TraceRecord> records = new ArrayList<>(script.records);
    records.removeIf(record -> record.node() == B && record.sequence() > 0);
    records.add(new TraceRecord(B, 1, 1, TraceRecord.NO_STEP, new Event.RecordingStopped()));

    assertThat(script.validateByNode(records).verdict()).isEqualTo(Verdict.PARTIAL_PASS);
  }

  @Test
  void findsAQuorumInALaterConfiguration() {
    ValidationResult result =
        validateWithout(
            Scenarios.createRetainedVoter(),
            record -> (record.node() == B || record.node() == C) && record.sequence() > 1);
    assertThat(result.undecidedReasons()).doesNotContain("the trace shows no quorum of voters");
  }

  @ParameterizedTest
  @CsvSource({"1,INCONCLUSIVE", "2,PARTIAL_PASS"})
  void leavesALossUndecidedOnADiskOfUnknownOrigin(int lastIndex, Verdict expected) {
    Script script =
        Scenarios.createSavedWrite()
            .crashNode(B)
            .startNode(B, Event.DiskOrigin.UNKNOWN)
            .recoverNode(B, lastIndex);
    assertThat(script.validateInOrder().finishTrace().verdict()).isEqualTo(expected);
    assertThat(validateWithout(script, record -> record.event() instanceof Event.Crashed).verdict())
        .isEqualTo(expected);
  }

  @Test
  void leavesALostVoteUndecidedOnADiskOfUnknownOrigin() {
    Script script =
        Scenarios.createSavedWrite()
            .storeVote(B, 2, B)
            .crashNode(B)
            .startNode(B, Event.DiskOrigin.UNKNOWN);
    script.nodes[B].term = 1;
    assertThat(script.validateByNode(script.recoverNode(B, 2).records).undecidedReasons())
        .singleElement()
        .asString()
        .startsWith("wrong-recovered-vote");
  }

  @Test
  void leavesAVoteUndecidedThatMayPrecedeTheCommitOfALostEntry() {
    Script script =
        Script.createCluster().proposeCommand(A).syncLog(A).replicateLog(A, B).commitIndex(A, 2);
    script
        .crashNode(B)
        .startNode(B, Event.DiskOrigin.REPLACED)
        .recoverNode(B, 0)
        .storeVote(C, 2, C)
        .grantVote(B, C);
    assertThat(script.validateByNode(script.records).undecidedReasons())
        .singleElement()
        .asString()
        .startsWith("vote-for-stale-log");
  }

  @ParameterizedTest
  @CsvSource({"0,VIOLATION", "1,PARTIAL_PASS"})
  void findsAWriteThatALeaderAcknowledgesBeforeItsCommit(int missingCount, Verdict expected) {
    Script script = Script.createCluster().proposeCommand(A).syncLog(A).replicateLog(A, B);
    script.nodes[A].sequence += missingCount;
    script.emitEvent(
        A, new Event.WriteAcknowledged(1, script.nodes[A].log.get(1).commandHash(), 2));
    assertThat(script.validateByNode(script.records).verdict()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true,PARTIAL_PASS", "false,INCONCLUSIVE"})
  void exemptsALostUncommittedEntryOnlyByAConflictingLeader(boolean conflicting, Verdict expected) {
    Script script = Script.createCluster().proposeCommand(A).syncLog(A);
    if (conflicting) {
      script.electLeader(B, 2, C).deliverLeaderMessage(B, A, Kind.HEARTBEAT, 0);
    }
    script.crashNode(A).startNode(A).recoverNode(A, 1);
    assertThat(script.validateByNode(script.listWithoutCrashRecords()).verdict())
        .isEqualTo(expected);
  }

  @Test
  void leavesASecondVoteUndecidedOnADiskOfUnknownOrigin() {
    Script script = Script.createCluster();
    script
        .receiveEntries(A, D)
        .storeVote(D, 2, D)
        .grantVote(B, D)
        .crashNode(B)
        .startNode(B, Event.DiskOrigin.UNKNOWN);
    script.nodes[B].term = 1;
    script.recoverNode(B, 1).electLeader(C, 2, B).saveEntries(C, B);
    assertThat(script.validateInOrder().finishTrace().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(script.validateByNode(script.records).verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }
}
