package io.crashpoint.scenario.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.setting.Nodes;
import org.junit.jupiter.api.Test;

class PlannedLogsTest {
  private static final Nodes A = Nodes.createSingleton(0);
  private static final Nodes B = Nodes.createSingleton(1);
  private static final Nodes C = Nodes.createSingleton(2);
  private static final Nodes D = Nodes.createSingleton(3);
  private static final Nodes E = Nodes.createSingleton(4);

  private final PlannedLogs logs = new PlannedLogs(6, Nodes.createRange(5), A);

  /** Figure 8 of the Raft paper. */
  @Test
  void aLaterTermBeatsAnOlderEntryOnAMajority() {
    logs.appendEntries();
    logs.replicateLog(B);
    logs.startTerm(E);
    assertThat(logs.findDivergedNodes()).isEqualTo(A.plus(B));
    assertThat(logs.findCandidates()).isEqualTo(A.plus(B));

    logs.startTerm(A);
    logs.replicateLog(C);
    assertThat(logs.isTermCommitted()).isFalse();
    assertThat(logs.findDivergedNodes()).isEqualTo(E);
    assertThat(logs.findCandidates()).isEqualTo(C.plus(E));
  }

  @Test
  void aCommitLeavesOnlyItsQuorumAsCandidates() {
    logs.appendEntries();
    logs.replicateLog(B.plus(C));
    logs.compactLog();

    assertThat(logs.findCandidates()).isEqualTo(B.plus(C));
    assertThat(logs.needsSnapshot(D)).isTrue();
    assertThat(logs.needsSnapshot(B)).isFalse();
  }

  @Test
  void anUncommittedChangeNeedsBothVoterSets() {
    logs.requestVoters(A.plus(D).plus(E));
    assertThat(logs.isQuorum(B.plus(C))).isFalse();
    assertThat(logs.isQuorum(D)).isFalse();

    logs.replicateLog(B.plus(D));
    assertThat(logs.isQuorum(D)).isTrue();
  }
}
