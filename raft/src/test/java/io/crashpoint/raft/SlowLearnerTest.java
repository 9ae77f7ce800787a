package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter change waits as long as its new voter advances. */
class SlowLearnerTest {
  private static final NodeSet VOTERS = NodeSet.of(0, 1, 2, 3);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void catchUpMayOutlastTimeout(boolean compacted) throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 4)) {
      CompletableFuture<Configuration> change = startSlowChange(cluster, compacted);

      assertThat(cluster.awaitResult(change).voters()).isEqualTo(VOTERS);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeIsAbandonedOnceProgressEnds(boolean compacted) throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 4)) {
      CompletableFuture<Configuration> change = startSlowChange(cluster, compacted);

      cluster.setIsolated(3, true);
      cluster.runFor(TestCluster.SETTINGS.catchUpTimeoutMillis() + 100);

      assertThat(change).isDone();
      assertThat(cluster.awaitFailure(change)).isEqualTo(RaftException.Reason.ABANDONED);
    }
  }

  /** Returns a change that has been pending for longer than the timeout. */
  private static CompletableFuture<Configuration> startSlowChange(
      TestCluster cluster, boolean compacted) {
    if (compacted) {
      cluster.awaitResult(cluster.getNode(0).proposeCommand(new byte[400]));
      cluster.writeText("bcdefghijk");
      cluster.awaitResult(cluster.getNode(0).takeSnapshot());
      cluster.getMember(3).snapshotDelayMillis = 30;
    } else {
      cluster.writeText("b".repeat(100));
      cluster.getMember(3).logDelayMillis = 30;
    }
    CompletableFuture<Configuration> change = cluster.getNode(0).changeVoters(VOTERS);
    cluster.runFor(TestCluster.SETTINGS.catchUpTimeoutMillis() + 200);
    assertThat(change).isNotDone();
    return change;
  }
}
