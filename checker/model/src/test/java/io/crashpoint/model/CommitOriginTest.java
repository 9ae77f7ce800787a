package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Message.Kind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B leads term 2 and commits index 2 of term 1, whose leader A has no record of its crash. */
class CommitOriginTest {
  private final Script script =
      Script.createCluster().proposeCommand(A).syncLog(A).replicateLog(A, B, C);

  private Script skipEvent(int node) {
    script.nodes[node].sequence++;
    return script;
  }

  private Script changeLeader() {
    return script.restartNode(A).electLeader(B, 2, C);
  }

  private ValidationResult commitByCount() {
    script.acknowledgeIndex(C, B, 2).commitIndex(B, 2);
    return script.validateByNode(script.listWithoutCrashRecords());
  }

  @Test
  void rejectsACommitThatNoMessageCanHaveAnnounced() {
    changeLeader();
    assertThat(commitByCount().violations())
        .extracting(Violation::cause)
        .containsExactly("entry-of-earlier-term");
  }

  @Test
  void boundsACommitIndexInAGapByTheNextOne() {
    script.proposeCommand(A).syncLog(A).replicateLog(A, B, C);
    skipEvent(A).deliverLeaderMessage(A, B, Kind.HEARTBEAT, 0).commitIndex(A, 2);
    changeLeader().acknowledgeIndex(C, B, 3).commitIndex(B, 3);
    assertThat(script.validateByNode(script.listWithoutCrashRecords()).verdict())
        .isEqualTo(Verdict.VIOLATION);
  }

  @Test
  void acceptsAQuorumOfTheLeadersOwnTerm() {
    changeLeader().replicateLog(B, C);
    assertThat(commitByCount().verdict()).isEqualTo(Verdict.PARTIAL_PASS);
  }

  @Test
  void acceptsTheObservedCommitOfTheEarlierLeader() {
    script.commitIndex(A, 2).deliverLeaderMessage(A, B, Kind.HEARTBEAT, 0);
    changeLeader();
    assertThat(commitByCount().verdict()).isEqualTo(Verdict.PARTIAL_PASS);
  }

  @Test
  void acceptsACommitIndexThatAVoterPassedOn() {
    skipEvent(A).deliverLeaderMessage(A, C, Kind.HEARTBEAT, 0).commitIndex(C, 2);
    changeLeader();
    assertThat(commitByCount().verdict()).isEqualTo(Verdict.PARTIAL_PASS);
  }

  /** A's gap may hide the commit that its heartbeat announces, and B's gap such a heartbeat. */
  @ParameterizedTest
  @CsvSource({"0", "1"})
  void isInconclusiveWhenAGapMayHideTheAnnouncement(int node) {
    skipEvent(node).deliverLeaderMessage(A, B, Kind.HEARTBEAT, 0);
    changeLeader();
    ValidationResult result = commitByCount();
    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.undecidedReasons())
        .singleElement()
        .asString()
        .startsWith("commit-without-quorum at incarnation 1");
  }

  @Test
  void isInconclusiveWhenAGapMayHideTheQuorum() {
    changeLeader();
    skipEvent(B);
    assertThat(commitByCount().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }
}
