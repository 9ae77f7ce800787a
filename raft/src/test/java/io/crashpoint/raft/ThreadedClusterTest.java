package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs every executor on a thread of its own, with snapshots small enough to race with appends. */
class ThreadedClusterTest {
  private static final int COMMAND_COUNT = 300;
  private static final int LATE_NODE = 3;
  private static final NodeSet VOTERS = NodeSet.of(0, 1, 2);
  private static final RaftSettings SETTINGS =
      new RaftSettings(512, 16, 20, 0, 8, 4, 50, 5000, 60_000, true);

  @TempDir Path directory;
  private final Map<Integer, RaftNode> nodes = new ConcurrentHashMap<>();
  private final List<ExecutorService> executors = new ArrayList<>();
  private final CompletableFuture<Exception> firstFailure = new CompletableFuture<>();
  private final CompletableFuture<Void> lateNodeInstalled = new CompletableFuture<>();

  @AfterEach
  void stopNodes() {
    nodes.values().forEach(node -> node.stopNode().join());
    executors.forEach(ExecutorService::shutdownNow);
  }

  @Test
  @Timeout(180)
  void lateNodeInstallsSnapshotAndServesEveryCommand() throws Exception {
    for (int nodeId : VOTERS.toArray()) {
      startNode(nodeId);
    }
    byte[] expectedState = new byte[COMMAND_COUNT];
    new Random(1).nextBytes(expectedState);
    RaftNode leader = electLeader(0);
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    for (byte command : expectedState) {
      results.add(leader.proposeCommand(new byte[] {command}));
    }
    results.forEach(CompletableFuture::join);
    leader.takeSnapshot().join();
    startNode(LATE_NODE);
    leader.addLearner(LATE_NODE).get(1, TimeUnit.MINUTES);
    lateNodeInstalled.get(1, TimeUnit.MINUTES);
    leader.changeVoters(NodeSet.of(0, 1, LATE_NODE)).get(1, TimeUnit.MINUTES);
    assertThat(electLeader(LATE_NODE).executeQuery(new byte[0]).join()).isEqualTo(expectedState);
    assertThat(firstFailure).isNotDone();
  }

  private RaftNode electLeader(int nodeId) throws InterruptedException {
    RaftNode node = nodes.get(nodeId);
    node.startElection();
    while (node.getStatus().join().role() != Role.LEADER) {
      assertThat(firstFailure).isNotDone();
      Thread.sleep(5);
    }
    return node;
  }

  private void startNode(int nodeId) throws IOException {
    ScheduledExecutorService scheduler = createExecutor();
    ProtocolExecutor protocolExecutor =
        new ProtocolExecutor() {
          @Override
          public void execute(Runnable task) {
            scheduler.execute(task);
          }

          @Override
          public void scheduleTask(long delayMillis, Runnable task) {
            scheduler.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
          }
        };
    Transport transport =
        message ->
            Optional.ofNullable(nodes.get(message.receiverId()))
                .ifPresent(node -> node.receiveMessage(message));
    RaftEnvironment environment =
        new RaftEnvironment(
            protocolExecutor,
            createExecutor(),
            createExecutor(),
            createExecutor(),
            () -> System.nanoTime() / 1_000_000,
            new Random(nodeId),
            transport);
    CompletableFuture<Void> recovered = new CompletableFuture<>();
    RaftListener listener =
        new RaftListener() {
          @Override
          public void onRecoveryFinished(RecoveredState state) {
            recovered.complete(null);
          }

          @Override
          public void onInstallFinished(SnapshotMetadata metadata) {
            if (nodeId == LATE_NODE) {
              lateNodeInstalled.complete(null);
            }
          }

          @Override
          public void onFailure(Exception cause) {
            firstFailure.complete(cause);
            recovered.completeExceptionally(cause);
          }
        };
    Path dataDirectory = directory.resolve("node-" + nodeId);
    RaftNode.formatStorage(nodeId, dataDirectory, VOTERS);
    nodes.put(
        nodeId,
        RaftNode.startNode(
            nodeId, dataDirectory, SETTINGS, environment, new AppendingStateMachine(), listener));

    recovered.join();
  }

  private ScheduledExecutorService createExecutor() {
    ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    executors.add(executor);
    return executor;
  }
}
