package io.crashpoint.targets.microraft;

import static io.crashpoint.targets.microraft.PlainCluster.A;
import static io.crashpoint.targets.microraft.PlainCluster.B;
import static io.crashpoint.targets.microraft.PlainCluster.C;
import static io.crashpoint.targets.microraft.PlainCluster.D;
import static io.crashpoint.targets.microraft.PlainCluster.E;
import static io.microraft.MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
import static io.microraft.MembershipChangeMode.REMOVE_MEMBER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.exception.CannotReplicateException;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reproduces the bugs of MicroRaft 0.9 without the simulator. Each test asserts the wrong outcome.
 */
class CurrentReleaseBugsTest {
  @TempDir Path directory;

  @Test
  void m1PreventsTheRestartOfAJoiningVoter() {
    try (var cluster = new PlainCluster(directory, 3, 10)) {
      cluster.waitForSuccess(cluster.changeMember(A, D, ADD_OR_PROMOTE_TO_FOLLOWER));
      cluster.writeValues(A, 10);
      cluster.partitionNodes(D);
      PlainCluster.Server joiner = cluster.startServer(D);
      cluster.advanceTime(1_000);
      joiner.fatalStoreMethod = "persistAndFlushLocalEndpoint";
      cluster.partitionNodes();
      cluster.waitUntil(() -> !joiner.alive);

      assertThatThrownBy(() -> cluster.startServer(D))
          .rootCause()
          .isInstanceOf(NullPointerException.class)
          .hasStackTraceContaining("promoteToVotingMember");
    }
  }

  @Test
  void m2PreventsTheRestartAfterAnInterruptedFirstStart() {
    try (var cluster = new PlainCluster(directory, 3, 10)) {
      PlainCluster.Server server = cluster.startServer(D);
      server.fatalStoreMethod = "persistAndFlushInitialGroupMembers";
      cluster.waitUntil(() -> !server.alive);

      assertThatThrownBy(() -> cluster.startServer(D))
          .hasMessageContaining("expected initial group members and local endpoint fields");
    }
  }

  @Test
  void m3LosesAnAcknowledgedWrite() {
    try (var cluster = new PlainCluster(directory, 4, 100)) {
      cluster.startServer(E);
      cluster.partitionNodes(A);
      cluster.changeMember(A, E, ADD_OR_PROMOTE_TO_FOLLOWER);
      cluster.electLeader(B);
      cluster.filterMessages(
          (message, receiver) ->
              List.of(B, C).containsAll(List.of(receiver, Endpoint.toNodeId(message.getSender()))));
      cluster.writeValue(B, "acknowledged");

      cluster.partitionNodes(B, C);
      cluster.electLeader(A);
      cluster.writeValues(A, 3);

      assertThat(cluster.getServer(B).appliedValues)
          .containsExactly("no-op", "first", "no-op", "acknowledged");
      assertThat(cluster.getServer(A).appliedValues)
          .containsExactly("no-op", "first", "no-op", "value0", "value1", "value2");
    }
  }

  @Test
  void m4ElectsTwoLeadersInOneTerm() {
    try (var cluster = new PlainCluster(directory, 4, 100)) {
      cluster.filterMessages((message, receiver) -> receiver != A);
      cluster.changeMember(A, A, REMOVE_MEMBER);
      cluster.advanceTime(5_000);
      cluster.filterMessages((message, receiver) -> false);
      cluster.advanceTime(20_000);

      cluster.partitionNodes(A, B);
      cluster.electLeader(C);
      cluster.electLeader(A);

      RaftState first = cluster.getServer(C).getState();
      assertThat(first.role()).isEqualTo(RaftRole.LEADER);
      assertThat(first.term()).isEqualTo(cluster.getServer(A).getState().term());
    }
  }

  @Test
  void m5NeverReplicatesToANewVoter() {
    try (var cluster = new PlainCluster(directory, 3, 100)) {
      cluster.writeValues(A, 20);
      cluster.advanceTime(5_000);
      cluster.takeSnapshot(A);
      cluster.waitForSuccess(cluster.changeMember(A, D, ADD_OR_PROMOTE_TO_FOLLOWER));
      cluster.takeSnapshot(A);
      cluster.startServer(D);
      cluster.advanceTime(600_000);

      assertThat(cluster.getServer(D).getState().term()).isEqualTo(1);
      assertThat(cluster.getServer(D).appliedValues).isEmpty();
    }
  }

  @Test
  void m6NeverCommitsAfterElectionsFilledTheLog() {
    try (var cluster = new PlainCluster(directory, 3, 10)) {
      cluster.filterMessages((message, receiver) -> !(message instanceof AppendEntriesRequest));
      IntStream.range(0, 20).forEach(election -> cluster.electLeader(A));
      cluster.partitionNodes();
      cluster.advanceTime(60_000);
      cluster.getServer(A).crashServer();
      cluster.electLeader(B);
      cluster.startServer(A);
      cluster.advanceTime(60_000);

      assertThatThrownBy(() -> cluster.writeValue(B, "refused"))
          .hasCauseInstanceOf(CannotReplicateException.class);
      assertThat(cluster.getServer(B).appliedValues).containsExactly("no-op", "first");
    }
  }

  @Test
  void m7DeletesTheOnlySnapshotOfAFollower() {
    try (var cluster = new PlainCluster(directory, 3, 100)) {
      cluster.writeValues(A, 93);
      cluster.partitionNodes(C);
      cluster.writeValues(A, 10);
      cluster.advanceTime(5_000);
      cluster.restartServer(A);
      cluster.electLeader(A);
      // C receives only the first chunk of any snapshot.
      cluster.filterMessages(
          (message, receiver) ->
              !(message instanceof InstallSnapshotRequest request
                  && request.getSnapshotChunk() != null
                  && request.getSnapshotChunk().getSnapshotChunkIndex() > 0));
      cluster.waitUntil(() -> cluster.getServer(C).getState().snapshotChunkCollector() != null);
      cluster.advanceTime(1_000);
      cluster.getServer(A).node.transferLeadership(new Endpoint(B));
      cluster.waitUntil(() -> cluster.getServer(C).getState().log().snapshotIndex() == 100);

      cluster.partitionNodes(C);
      cluster.writeValues(B, 30);
      cluster.takeSnapshot(B);
      cluster.filterMessages((message, receiver) -> !(message instanceof InstallSnapshotResponse));
      cluster.advanceTime(5_000);
      cluster.getServer(B).node.transferLeadership(new Endpoint(A));
      cluster.advanceTime(1_000);
      cluster.getServer(C).crashServer();

      RestoredRaftState restored =
          cluster.startServer(C).store.getRestoredRaftState(false).orElseThrow();
      assertThat(restored.getSnapshotEntry()).isNull();
      assertThat(restored.getLogEntries().get(0).getIndex()).isEqualTo(91);
      cluster.advanceTime(1_000);
      assertThat(cluster.getServer(C).node.getStatus()).isEqualTo(RaftNodeStatus.TERMINATED);
    }
  }

  @Test
  void m8NeverElectsALeader() {
    try (var cluster = new PlainCluster(directory, 4, 100)) {
      cluster.filterMessages(
          (message, receiver) ->
              List.of(B, C).contains(receiver)
                  || List.of(A, D).contains(Endpoint.toNodeId(message.getSender())));
      cluster.getServer(A).node.transferLeadership(new Endpoint(B));
      cluster.advanceTime(20_000);
      cluster.writeValue(A, "second");
      List.of(A, B, C, D).forEach(cluster::restartServer);
      cluster.partitionNodes();
      cluster.allowCandidates(A, B, C, D);
      cluster.advanceTime(600_000);

      assertThat(List.of(A, B, C, D))
          .allMatch(id -> cluster.getServer(id).getState().leader() == null);
    }
  }

  @Test
  void m9NeverFinishesADownload() {
    try (var cluster = new PlainCluster(directory, 3, 10)) {
      cluster.waitForSuccess(cluster.changeMember(A, D, ADD_OR_PROMOTE_TO_FOLLOWER));
      cluster.writeValues(A, 10);
      cluster.advanceTime(5_000);
      // The first chunk from the follower B is delayed until D has lost contact with its leader.
      List<RaftMessage> delayed = new ArrayList<>();
      cluster.filterMessages(
          (message, receiver) -> {
            if (message instanceof InstallSnapshotRequest
                && message.getSender().equals(new Endpoint(B))) {
              delayed.add(message);
            }
            return receiver != D || delayed.isEmpty();
          });
      PlainCluster.Server joiner = cluster.startServer(D);
      cluster.waitUntil(() -> !delayed.isEmpty() && joiner.getState().leader() == null);
      joiner.node.handle(delayed.get(0));
      cluster.partitionNodes();
      cluster.advanceTime(600_000);

      assertThat(joiner.getState().leader()).isEqualTo(new Endpoint(A));
      assertThat(joiner.appliedValues).isEmpty();
    }
  }

  @Test
  void m10RefusesWritesAfterATransferToARemovedMember() {
    try (var cluster = new PlainCluster(directory, 4, 100)) {
      cluster.partitionNodes(C);
      cluster.getServer(A).node.transferLeadership(new Endpoint(C));
      cluster.waitForSuccess(cluster.changeMember(A, C, REMOVE_MEMBER));
      cluster.advanceTime(600_000);

      assertThat(cluster.getServer(A).uncaughtExceptions)
          .singleElement()
          .isInstanceOf(NullPointerException.class);
      assertThatThrownBy(() -> cluster.writeValue(A, "refused"))
          .hasCauseInstanceOf(CannotReplicateException.class);
    }
  }

  @Test
  void m11IgnoresTheSnapshotOfTheLeader() {
    try (var cluster = new PlainCluster(directory, 3, 10)) {
      cluster.partitionNodes(C);
      cluster.writeValues(A, 10);
      cluster.advanceTime(5_000);
      cluster.takeSnapshot(B);
      // C's first request for a chunk is delayed, and its later ones are lost.
      List<RaftMessage> requests = new ArrayList<>();
      cluster.filterMessages(
          (message, receiver) ->
              !(message instanceof InstallSnapshotResponse && requests.add(message)));
      cluster.getServer(A).node.transferLeadership(new Endpoint(B));
      cluster.waitUntil(() -> !requests.isEmpty());
      cluster.getServer(B).node.transferLeadership(new Endpoint(A));
      cluster.advanceTime(5_000);
      cluster.partitionNodes();
      cluster.getServer(B).node.handle(requests.get(0));
      cluster.advanceTime(600_000);

      assertThat(cluster.getServer(C).getState().leader()).isEqualTo(new Endpoint(A));
      assertThat(cluster.getServer(C).appliedValues).containsExactly("no-op", "first");
    }
  }
}
