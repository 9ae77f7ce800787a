package io.crashpoint.targets.kafka;

import static io.crashpoint.targets.kafka.KafkaSettings.PARTITION;
import static io.crashpoint.targets.kafka.Replicas.CLUSTER_ID;
import static io.crashpoint.targets.kafka.Replicas.LISTENER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.raft.Endpoints;
import org.apache.kafka.raft.RaftUtil;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.snapshot.SnapshotWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reproduces the protocol defects in examples/findings/kafka.md with a real client, B, on the real
 * file system. Each test asserts the defective behavior, so it fails on a release that fixes it.
 */
class ClientDefectsTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int D = 3;
  private static final long VOTERS = 0b111;
  private static final short VERSION = 1;

  @TempDir Path directory;
  private RealClient node;

  private void followLeader(int leader, int epoch) {
    node.receiveRequest(
        RaftUtil.singletonBeginQuorumEpochRequest(
            PARTITION,
            CLUSTER_ID,
            epoch,
            leader,
            Replicas.getEndpoints(leader),
            Replicas.getKey(B)));
  }

  private void answerFetch(
      int leader, int epoch, Consumer<FetchResponseData.PartitionData> content) {
    node.receiveResponse(
        leader,
        RaftUtil.singletonFetchResponse(
            LISTENER,
            ApiKeys.FETCH.latestVersion(),
            PARTITION,
            Uuid.METADATA_TOPIC_ID,
            Errors.NONE,
            leader,
            Replicas.getEndpoints(leader),
            partition -> {
              partition
                  .setHighWatermark(-1)
                  .currentLeader()
                  .setLeaderId(leader)
                  .setLeaderEpoch(epoch);
              content.accept(partition);
            }));
  }

  private void replicateRecords(int leader, int epoch, int count) {
    MemoryRecords batch = node.disk.createBatch(node.client.logEndOffset(), epoch, count);
    answerFetch(leader, epoch, partition -> partition.setRecords(batch));
  }

  private void replicateVoters(int leader, int epoch, long voters) {
    MemoryRecords batch =
        MemoryRecords.withVotersRecord(
            node.client.logEndOffset(),
            node.disk.time.milliseconds(),
            epoch,
            ByteBuffer.allocate(1000),
            Replicas.toVoterSet(voters).toVotersRecord((short) 0));
    answerFetch(leader, epoch, partition -> partition.setRecords(batch));
  }

  private void installSnapshot(int leader, int epoch, OffsetAndEpoch id, long voters)
      throws IOException {
    byte[] bytes =
        Files.readAllBytes(new RealLog(directory.resolve("leader")).saveSnapshot(id, voters));
    answerFetch(
        leader,
        epoch,
        partition -> partition.snapshotId().setEndOffset(id.offset()).setEpoch(id.epoch()));
    node.receiveResponse(
        leader,
        RaftUtil.singletonFetchSnapshotResponse(
            LISTENER,
            VERSION,
            PARTITION,
            leader,
            Replicas.getEndpoints(leader),
            partition -> {
              partition.currentLeader().setLeaderId(leader).setLeaderEpoch(epoch);
              partition.snapshotId().setEndOffset(id.offset()).setEpoch(id.epoch());
              return partition
                  .setSize(bytes.length)
                  .setUnalignedRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)));
            }));
  }

  private void answerVote(int epoch, Errors error) {
    node.receiveResponse(
        A,
        RaftUtil.singletonVoteResponse(
            LISTENER,
            VERSION,
            Errors.NONE,
            PARTITION,
            error,
            epoch,
            -1,
            error == Errors.NONE,
            Endpoints.empty()));
  }

  private void becomeCandidate() {
    node.disk.time.sleep(5000);
    node.pollClient();
    answerVote(0, Errors.NONE);
  }

  /** Asserts that the running client lacks voter D, which it finds in its own files on restart. */
  private void assertVoterIsIgnored() throws IOException {
    assertThat(node.client.voterNode(D, LISTENER)).isEmpty();
    node.restartClient();
    assertThat(node.client.voterNode(D, LISTENER)).isPresent();
  }

  @Test
  void k1FollowerAcceptsRecordsFromBeyondAHole() throws IOException {
    node = new RealClient(directory, VOTERS);
    followLeader(A, 1);
    replicateRecords(A, 1, 9);
    answerFetch(A, 1, partition -> partition.setRecords(node.disk.createBatch(16, 1, 1)));

    assertThat(node.client.logEndOffset()).isEqualTo(17);
  }

  @Test
  void k2RecoveredRecordsAreAcknowledgedWithoutASync() throws IOException {
    node = new RealClient(directory, VOTERS);
    followLeader(A, 1);
    // The process is killed between this write and its sync.
    node.disk.appendBatch(1, 5);
    Path events = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce");
      recording.start();
      node.restartClient();
      recording.dump(events);
    }

    assertThat(
            ((FetchRequestData) node.getLastRequest())
                .topics()
                .get(0)
                .partitions()
                .get(0)
                .fetchOffset())
        .isEqualTo(5);
    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .contains(node.disk.directory.toString())
        .doesNotContain(node.disk.getFile(0, ".log").toString());
  }

  @Test
  void k4VotersAfterATruncationAreIgnored() throws IOException {
    node = new RealClient(directory, VOTERS);
    followLeader(A, 1);
    replicateRecords(A, 1, 1);
    replicateRecords(A, 1, 3);
    followLeader(C, 2);
    answerFetch(C, 2, partition -> partition.divergingEpoch().setEpoch(1).setEndOffset(1));
    replicateVoters(C, 2, VOTERS | 1 << D);

    assertVoterIsIgnored();
  }

  @Test
  void k4VotersInASnapshotBelowTheOldLogEndAreIgnored() throws IOException {
    node = new RealClient(directory, VOTERS);
    followLeader(A, 1);
    replicateRecords(A, 1, 8);
    followLeader(C, 2);
    installSnapshot(C, 2, new OffsetAndEpoch(6, 2), VOTERS | 1 << D);

    assertVoterIsIgnored();
  }

  @Test
  void k10RemovedVoterThatVotedForItselfCannotRestart() throws IOException {
    node = new RealClient(directory, VOTERS);
    becomeCandidate();
    followLeader(C, 1);
    replicateVoters(C, 1, VOTERS & ~(1 << B));

    assertThatThrownBy(node::restartClient).hasMessageContaining("must be in the set of voters");
  }

  @Test
  void k10FollowerThatVotedForItselfRestartsAsACandidate() throws IOException {
    node = new RealClient(directory, VOTERS);
    becomeCandidate();
    followLeader(C, 1);
    replicateRecords(C, 1, 1);
    node.restartClient();
    // A peer answers INVALID_REQUEST when the last epoch is not below the candidate's epoch.
    VoteRequestData.PartitionData request =
        ((VoteRequestData) node.getLastRequest()).topics().get(0).partitions().get(0);
    assertThat(request.preVote()).isFalse();
    assertThat(request.lastOffsetEpoch()).isEqualTo(request.replicaEpoch());

    assertThatThrownBy(() -> answerVote(1, Errors.INVALID_REQUEST))
        .hasMessageContaining("unexpected invalid request error");
  }

  @Test
  void k12SnapshotOfAnEarlierEpochThanTheLogThrows() throws IOException {
    node = new RealClient(directory, VOTERS);
    followLeader(A, 2);
    replicateRecords(A, 2, 1);
    followLeader(C, 3);

    assertThatThrownBy(() -> installSnapshot(C, 3, new OffsetAndEpoch(25, 1), VOTERS))
        .hasMessageContaining("Full log truncation expected");
    node.restartClient();
    assertThat(node.client.latestSnapshotId()).contains(new OffsetAndEpoch(25, 1));
    assertThat(node.client.logEndOffset()).as("the divergent log is kept").isEqualTo(1);
  }

  @Test
  void k20FetchSnapshotErrorCannotBeSerialized() throws IOException {
    node = new RealClient(directory, VOTERS);
    followLeader(A, 1);

    ApiMessage response =
        node.receiveRequest(
                RaftUtil.singletonFetchSnapshotRequest(
                    CLUSTER_ID,
                    Replicas.getKey(C),
                    PARTITION,
                    1,
                    new OffsetAndEpoch(5, 1),
                    1024,
                    0))
            .toCompletableFuture()
            .join()
            .data();

    assertThatThrownBy(() -> MessageUtil.toByteBufferAccessor(response, VERSION))
        .isInstanceOf(NullPointerException.class)
        .hasMessageContaining("unalignedRecords");
  }

  @Test
  void k13FetchFromALeaderOutsideTheKnownVotersThrows() throws IOException {
    node = new RealClient(directory, 0);
    followLeader(A, 1);
    node.restartClient();

    assertThatThrownBy(() -> replicateRecords(A, 1, 1))
        .hasMessageContaining("Expected to be Follower");
  }

  @Test
  void k14ResignationOfAnUnknownLeaderThrows() throws IOException {
    node = new RealClient(directory, VOTERS);
    ApiMessage resignation =
        RaftUtil.singletonEndQuorumEpochRequest(PARTITION, CLUSTER_ID, 2, D, List.of());

    assertThatThrownBy(() -> node.receiveRequest(resignation))
        .hasMessageContaining("Unknown leader endpoints");
  }

  @Test
  void k15LateReplyFromARemovedVoterThrows() throws IOException {
    node = new RealClient(directory, VOTERS);
    becomeCandidate();
    answerVote(1, Errors.NONE);
    node.receiveRequest(
        RaftUtil.singletonFetchRequest(
                PARTITION,
                Uuid.METADATA_TOPIC_ID,
                fetch ->
                    fetch
                        .setCurrentLeaderEpoch(1)
                        .setLastFetchedEpoch(1)
                        .setFetchOffset(node.client.logEndOffset())
                        .setReplicaDirectoryId(Replicas.getDirectoryId(A)))
            .setReplicaState(new FetchRequestData.ReplicaState().setReplicaId(A)));
    node.receiveRequest(RaftUtil.removeVoterRequest(CLUSTER_ID, Replicas.getKey(C)));
    ApiMessage reply =
        RaftUtil.singletonBeginQuorumEpochResponse(
            LISTENER, VERSION, Errors.NONE, PARTITION, Errors.NONE, 1, B, Replicas.getEndpoints(B));

    assertThatThrownBy(() -> node.receiveResponse(C, reply))
        .hasMessageContaining("acknowledgement from non-voter");
  }

  @Test
  void k16SnapshotBeforeAVoterChangeDropsTheCommittedVoters() throws IOException {
    node = new RealClient(directory, VOTERS);
    followLeader(A, 1);
    replicateRecords(A, 1, 4);
    replicateVoters(A, 1, VOTERS | 1 << D);
    answerFetch(A, 1, partition -> partition.setRecords(MemoryRecords.EMPTY).setHighWatermark(4));
    try (SnapshotWriter<byte[]> writer =
        node.client.createSnapshot(new OffsetAndEpoch(4, 1), 0).orElseThrow()) {
      writer.freeze();
    }
    followLeader(C, 2);
    answerFetch(C, 2, partition -> partition.divergingEpoch().setEpoch(1).setEndOffset(4));

    assertThat(List.of(A, B, C, D))
        .allMatch(voter -> node.client.voterNode(voter, LISTENER).isEmpty());
  }
}
