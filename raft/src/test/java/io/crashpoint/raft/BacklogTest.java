package io.crashpoint.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits in bytes that a slow disk, link or state machine must not exceed. */
class BacklogTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int ENTRY_BYTES = 22;
  private static final int BACKLOG_ENTRY_COUNT = 20;
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 10;
  private static final RaftSettings UNLIMITED_SETTINGS =
      TestCluster.SETTINGS.withSnapshotPolicy(SNAPSHOT_INTERVAL_ENTRIES, 0);
  private static final RaftSettings SETTINGS =
      UNLIMITED_SETTINGS.withMaxBacklogBytes(BACKLOG_ENTRY_COUNT * ENTRY_BYTES);

  @TempDir Path directory;
  private TestCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void leaderServesWithinItsDiskBudgetWhileTransferHangs() throws IOException {
    int backlogEntryCount = 2;
    startWithLaggingFollower(SETTINGS.withMaxBacklogBytes(backlogEntryCount * ENTRY_BYTES))
            .snapshotDelayMillis =
        5000;

    int maxSegmentCount = 0;
    for (int round = 0; round < 100; round++) {
      assertThat(proposeCommands(10)).isZero();
      maxSegmentCount = Math.max(maxSegmentCount, countSegments(A));
    }

    // A segment holds five entries.
    int budgetSegmentCount = 64 * backlogEntryCount / 5;
    assertThat(maxSegmentCount).isBetween(budgetSegmentCount - 3, budgetSegmentCount + 5);
  }

  @Test
  void slowTransferRefusesNoProposalAndIsNotRepeated() throws IOException {
    TestCluster.Member follower = startWithLaggingFollower(SETTINGS);
    follower.snapshotDelayMillis = 150;

    assertThat(proposeCommands(400)).isZero();

    cluster.awaitText(C, cluster.getMember(A).stateMachine.getText());
    assertThat(follower.installCount).isOne();
    assertThat(proposeCommands(2 * SNAPSHOT_INTERVAL_ENTRIES)).isZero();
    assertThat(countSegments(A)).as("segments after the catch-up").isLessThan(5);
  }

  @Test
  void followerThatIsSlowerThanTheWritesStopsNone() throws IOException {
    cluster = TestCluster.startServing(directory, SETTINGS, 3, 3);
    TestCluster.Member follower = cluster.getMember(C);
    follower.logDelayMillis = 50;
    follower.snapshotDelayMillis = 50;

    assertThat(proposeCommands(2000)).isZero();

    follower.logDelayMillis = 0;
    follower.snapshotDelayMillis = 0;
    cluster.awaitText(C, cluster.getMember(A).stateMachine.getText());
  }

  @Test
  void formerLeaderSendsNoEntryThatItReadFromDisk() throws IOException {
    delayReadOfSpilledEntries(600);
    cluster.setIsolated(A, true);
    cluster.runUntil(() -> cluster.getMember(A).role != Role.LEADER);
    Predicate<Message> isAppendFromLeader =
        message -> message.senderId() == A && message.body() instanceof Message.AppendRequest;
    List<Message> earlierRequests = cluster.findMessages(isAppendFromLeader);

    cluster.runFor(2000);

    assertThat(cluster.findMessages(isAppendFromLeader)).hasSameSizeAs(earlierRequests);
  }

  @Test
  void leaderThatCannotReadEntriesForItsQuorumStepsDown() throws IOException {
    delayReadOfSpilledEntries(4000);

    CompletableFuture<byte[]> write = cluster.getNode(A).proposeCommand(new byte[] {'x'});
    cluster.runFor(2000);

    assertThat(write).isCompletedExceptionally();
    assertThat(cluster.findLeader()).isEqualTo(B);
    cluster.getMember(A).logDelayMillis = 0;
  }

  @Test
  void leaderStopsInsteadOfSendingDamagedEntry() throws IOException {
    TestCluster.Member follower = startWithSpilledEntries();
    Path segment = TestFiles.listTree(cluster.getDirectory(A).resolve("log")).get(3);
    byte[] content = Files.readAllBytes(segment);
    content[content.length - 5] ^= 1;
    Files.write(segment, content);

    follower.snapshotDelayMillis = 0;
    cluster.runUntil(() -> cluster.getMember(A).failure != null);

    assertThat(cluster.getMember(A).failure)
        .hasMessageContaining(segment.toString())
        .hasMessageContaining("is damaged");
    cluster.awaitText(C, cluster.getMember(B).stateMachine.getText());
  }

  @Test
  void slowInstallIsNotRepeated() throws IOException {
    TestCluster.Member follower = startWithLaggingFollower(UNLIMITED_SETTINGS);
    follower.snapshotDelayMillis = 150;

    assertThat(proposeCommands(300)).isZero();

    cluster.awaitText(C, cluster.getMember(A).stateMachine.getText());
    assertThat(follower.installCount).isOne();
  }

  @Test
  void leaderLimitsPendingProposalsAndQueries() throws IOException {
    cluster = TestCluster.startServing(directory, SETTINGS, 3, 3);
    RaftNode leader = cluster.getNode(A);
    byte[] request = new byte[BACKLOG_ENTRY_COUNT * ENTRY_BYTES];
    List<CompletableFuture<byte[]>> admitted =
        List.of(leader.proposeCommand(request), leader.executeQuery(request));

    assertThat(cluster.awaitFailure(leader.proposeCommand(request)))
        .isEqualTo(RaftException.Reason.REJECTED);
    assertThat(cluster.awaitFailure(leader.executeQuery(request)))
        .isEqualTo(RaftException.Reason.REJECTED);

    admitted.forEach(cluster::awaitResult);
    cluster.awaitResult(leader.proposeCommand(request));
    cluster.awaitResult(leader.executeQuery(request));
  }

  @Test
  void nodeLimitsPendingSnapshotRequests() throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 1, 1);
    cluster.getMember(A).snapshotDelayMillis = 100;
    List<CompletableFuture<SnapshotMetadata>> admitted =
        Stream.generate(cluster.getNode(A)::takeSnapshot).limit(1 << 16).toList();

    CompletableFuture<SnapshotMetadata> rejected = cluster.getNode(A).takeSnapshot();

    admitted.forEach(cluster::awaitResult);
    assertThat(rejected).isCompletedExceptionally();
    assertThat(cluster.awaitFailure(rejected)).isEqualTo(RaftException.Reason.REJECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaderWithBlockedStateMachineTransfersLeadership(boolean query) throws IOException {
    cluster = TestCluster.startServing(directory, TestCluster.SETTINGS, 3, 3);
    cluster.getMember(A).applyDelayMillis = 3000;
    cluster.runFor(2000);
    RaftNode leader = cluster.getNode(A);
    CompletableFuture<byte[]> blocked =
        query ? leader.executeQuery(new byte[0]) : leader.proposeCommand(new byte[] {'b'});

    cluster.runFor(900);
    assertThat(cluster.findLeader()).isEqualTo(A);
    cluster.runFor(400);

    assertThat(cluster.findLeader()).isIn(B, C);
    cluster.writeText("c");
    assertThat(blocked).isNotDone();
    cluster.getMember(A).applyDelayMillis = 0;
    cluster.awaitResult(blocked);
  }

  @Test
  void leaderWithSlowStateMachineKeepsLeadership() throws IOException {
    RaftSettings settings = new RaftSettings(200, 7, 0, 0, 4, 16, 10, 100, 1000, true);
    cluster = TestCluster.startServing(directory, settings, 3, 3);
    long lastIndex = cluster.getMember(A).durableIndex;
    long term = cluster.awaitResult(cluster.getNode(A).getStatus()).term();
    // One acknowledgement then commits all four commands, which form one batch.
    cluster.setMessageFilter(
        message ->
            !(message.body() instanceof Message.AppendAccepted accepted)
                || accepted.matchIndex() <= lastIndex
                || accepted.matchIndex() >= lastIndex + 4);
    cluster.getMember(A).stateMachine.commandAction =
        () -> {
          cluster.runFor(600);
          assertThat(cluster.findLeader()).isEqualTo(A);
        };

    Stream.generate(() -> cluster.getNode(A).proposeCommand(new byte[] {'b'}))
        .limit(4)
        .toList()
        .forEach(cluster::awaitResult);

    assertThat(cluster.awaitResult(cluster.getNode(A).getStatus()).term()).isEqualTo(term);
  }

  @Test
  void leaderLimitsQueriesThatWaitForTheStateMachine() throws IOException {
    cluster = TestCluster.startServing(directory, SETTINGS, 3, 3);
    cluster.getMember(A).applyDelayMillis = 500;
    RaftNode leader = cluster.getNode(A);
    byte[] query = new byte[BACKLOG_ENTRY_COUNT * ENTRY_BYTES];
    CompletableFuture<byte[]> admitted = leader.executeQuery(query);
    cluster.runFor(50);

    CompletableFuture<byte[]> rejected = leader.executeQuery(query);

    cluster.awaitResult(admitted);
    assertThat(rejected).isCompletedExceptionally();
    assertThat(cluster.awaitFailure(rejected)).isEqualTo(RaftException.Reason.REJECTED);
    cluster.awaitResult(leader.executeQuery(query));
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 20, 40})
  void followerCatchesUpIfBacklogFillsDuringFirstChunk(int chunkBytes) throws IOException {
    RaftSettings settings =
        new RaftSettings(200, chunkBytes, 2, 0, 4, 2, 10, 100, 1000, true, 4 * ENTRY_BYTES);
    TestCluster.Member follower = startWithLaggingFollower(settings);
    follower.snapshotDelayMillis = 100;

    proposeCommands(500);

    assertThat(follower.installCount).isBetween(1, 2);
    assertThat(follower.durableIndex).isGreaterThan(cluster.getMember(A).durableIndex - 4);
  }

  @Test
  void followerCatchesUpAfterItsLogWasSlow() throws IOException {
    RaftSettings settings =
        new RaftSettings(200, 1 << 20, 2, 0, 4, 2, 10, 100, 1000, true, 4 * ENTRY_BYTES);
    cluster = TestCluster.startServing(directory, settings, 3, 3);
    TestCluster.Member follower = cluster.getMember(C);
    follower.logDelayMillis = 20;
    proposeCommands(50);
    follower.logDelayMillis = 0;
    follower.snapshotDelayMillis = 100;

    proposeCommands(500);

    assertThat(follower.installCount).isBetween(1, 3);
    assertThat(follower.durableIndex).isGreaterThan(cluster.getMember(A).durableIndex - 4);
  }

  @Test
  void followerWithSlowStateMachineStopsReceiving() throws IOException {
    cluster = TestCluster.startServing(directory, SETTINGS.withSnapshotPolicy(0, 0), 3, 3);
    cluster.getMember(C).applyDelayMillis = 2000;
    cluster.writeText("b");
    cluster.runFor(30);
    cluster.getMember(C).applyDelayMillis = 0;

    assertThat(proposeCommands(60)).isZero();

    assertThat(cluster.getMember(C).durableIndex).isLessThan(2 * BACKLOG_ENTRY_COUNT);
    cluster.awaitText(C, "ab" + "x".repeat(60));
  }

  @Test
  void leaderThatCannotReadTheSnapshotForItsQuorumStepsDown() throws IOException {
    startWithLaggingFollower(SETTINGS);
    cluster.runFor(1);
    TestCluster.Member leader = cluster.getMember(A);
    leader.logDelayMillis = 4000;
    leader.snapshotDelayMillis = 4000;

    CompletableFuture<byte[]> write = leader.node.proposeCommand(new byte[] {'x'});
    cluster.runFor(2000);

    assertThat(write).isCompletedExceptionally();
    assertThat(cluster.findLeader()).isEqualTo(B);
    leader.logDelayMillis = 0;
    leader.snapshotDelayMillis = 0;
  }

  @Test
  void leaderWithHungDiskStepsDown() throws IOException {
    cluster = TestCluster.startServing(directory, SETTINGS, 3, 3);
    cluster.getMember(A).logDelayMillis = 1000;

    proposeCommands(100);

    assertThat(cluster.awaitLeader()).isNotEqualTo(A);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryLoadsNoCompactedEntries(boolean limitedByBytes) throws IOException {
    int retainedCount = limitedByBytes ? 1000 : BACKLOG_ENTRY_COUNT;
    long backlogBytes = limitedByBytes ? SETTINGS.maxBacklogBytes() : 1 << 20;
    RaftSettings settings =
        new RaftSettings(1 << 20, 7, 0, retainedCount, 4, 2, 10, 100, 1000, true, backlogBytes);
    cluster = TestCluster.startServing(directory, settings, 1, 2);
    cluster.writeText("x".repeat(50));
    long snapshotIndex = cluster.awaitResult(cluster.getNode(A).takeSnapshot()).index();
    cluster.awaitResult(cluster.getNode(A).addLearner(B));
    cluster.runUntil(() -> cluster.getMember(B).installCount == 1);
    cluster.stopNode(A);

    assertThat(cluster.startNode(A).recoveredState.baseIndex())
        .isEqualTo(snapshotIndex - BACKLOG_ENTRY_COUNT);
  }

  /** Returns C, which needs a snapshot of several chunks. */
  private TestCluster.Member startWithLaggingFollower(RaftSettings settings) throws IOException {
    cluster = TestCluster.startServing(directory, settings, 3, 3);
    cluster.setIsolated(C, true);
    cluster.writeText("b".repeat(50));
    cluster.setIsolated(C, false);
    return cluster.getMember(C);
  }

  /** Returns C, whose transfer is in progress while the entries after it have left A's memory. */
  private TestCluster.Member startWithSpilledEntries() throws IOException {
    TestCluster.Member follower = startWithLaggingFollower(SETTINGS);
    follower.snapshotDelayMillis = 150;
    assertThat(proposeCommands(5 * SNAPSHOT_INTERVAL_ENTRIES)).isZero();
    assertThat(follower.installCount).isZero();
    return follower;
  }

  /** Returns once A has started a read of entries for C that takes {@code delayMillis}. */
  private void delayReadOfSpilledEntries(long delayMillis) throws IOException {
    TestCluster.Member follower = startWithSpilledEntries();
    cluster.runFor(20);
    cluster.getMember(A).logDelayMillis = delayMillis;
    cluster.runUntil(() -> follower.installCount == 1);
    cluster.runFor(20);
  }

  /** Proposes one command to A each 10 ms, and returns how many failed. */
  private long proposeCommands(int commandCount) {
    List<CompletableFuture<byte[]>> writes = new ArrayList<>();
    while (writes.size() < commandCount) {
      writes.add(cluster.getNode(A).proposeCommand(new byte[] {'x'}));
      cluster.runFor(10);
    }
    return writes.stream().filter(CompletableFuture::isCompletedExceptionally).count();
  }

  private int countSegments(int nodeId) throws IOException {
    return TestFiles.listTree(cluster.getDirectory(nodeId).resolve("log")).size() - 1;
  }
}
