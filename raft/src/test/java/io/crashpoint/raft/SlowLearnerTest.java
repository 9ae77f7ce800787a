package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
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

  @Test
  void leaderMayBeOneOfTheNewVoters() throws IOException {
    try (TestCluster cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 4, 5)) {
      // Node 0 alone holds the entry that removes it, and is elected again.
      cluster.setMessageFilter(
          message ->
              !(message.body() instanceof Message.AppendRequest request)
                  || request.entries().stream().noneMatch(SlowLearnerTest::isFinalConfiguration));
      var unused = cluster.getNode(0).changeVoters(NodeSet.of(1, 2, 3));
      cluster.runFor(50);
      cluster.setMessageFilter(message -> message.senderId() == 0 || message.receiverId() == 0);
      cluster.setIsolated(0, true);
      cluster.runFor(500);
      cluster.setIsolated(0, false);
      assertThat(cluster.awaitLeader()).isZero();

      cluster.setIsolated(4, true);
      cluster.awaitFailure(cluster.getNode(0).changeVoters(NodeSet.of(0, 1, 2, 3, 4)));
      cluster.runFor(10);

      assertThat(cluster.getMember(0).failure).isNull();
    }
  }

  private static boolean isFinalConfiguration(LogEntry entry) {
    return entry instanceof LogEntry.ConfigurationChange change
        && !change.configuration().isJoint();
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
