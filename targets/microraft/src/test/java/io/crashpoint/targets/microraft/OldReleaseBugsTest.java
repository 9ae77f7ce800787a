package io.crashpoint.targets.microraft;

import static io.crashpoint.targets.microraft.PlainCluster.A;
import static io.crashpoint.targets.microraft.PlainCluster.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reproduces bugs that 0.7 has and 0.9 lacks, without the simulator. Maven runs it with both. */
class OldReleaseBugsTest {
  private static final boolean OLD_RELEASE = "0.7".equals(System.getProperty("microraft.version"));

  @TempDir Path directory;

  @Test
  void f1ForgetsTheStateAfterATermWithoutAVote() {
    try (var cluster = new PlainCluster(directory, 3, 100)) {
      cluster.partitionNodes(A);
      cluster.electLeader(B);
      cluster.partitionNodes();
      cluster.advanceTime(20_000);
      assertThat(cluster.getServer(A).getState().term()).isEqualTo(2);
      cluster.getServer(A).crashServer();

      RaftState restored = cluster.startServer(A).getState();
      assertThat(restored.term()).isEqualTo(OLD_RELEASE ? 0 : 2);
      assertThat(restored.log().lastLogOrSnapshotIndex()).isEqualTo(OLD_RELEASE ? 0 : 3);
    }
  }

  @Test
  void f2KeepsEntriesThatContradictAnInstalledSnapshot() {
    try (var cluster = new PlainCluster(directory, 3, 10)) {
      cluster.partitionNodes(A);
      IntStream.range(0, 10).forEach(index -> cluster.proposeValue(A, "uncommitted"));
      cluster.electLeader(B);
      cluster.writeValues(B, 7);

      cluster.partitionNodes();
      RaftLog log = cluster.getServer(A).getState().log();
      cluster.waitUntil(() -> log.snapshotIndex() > 0);

      assertThat(log.snapshotEntry().getTerm()).isEqualTo(2);
      assertThat(log.lastLogOrSnapshotTerm()).isEqualTo(OLD_RELEASE ? 1 : 2);
    }
  }
}
