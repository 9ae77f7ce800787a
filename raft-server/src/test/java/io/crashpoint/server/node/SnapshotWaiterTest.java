package io.crashpoint.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.NodeStatus;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.Role;
import io.crashpoint.raft.StorageStatus;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotWaiterTest {
  @Test
  void offersLeadershipToEachOtherVoterUntilSnapshotIsSaved() {
    assertThat(findSuccessors(NodeSet.of(0, 1, 2), List.of(0, 0, 4, 5, 0)))
        .containsExactly(1, 2, 1);
  }

  @Test
  void onlyVoterWaitsUntilItStops() {
    assertThat(findSuccessors(NodeSet.of(0), List.of(0, 0))).isEmpty();
  }

  /** Waits for index 5 on a leader that reports {@code snapshotIndexes} and then stops. */
  private List<Object> findSuccessors(NodeSet voters, List<Integer> snapshotIndexes) {
    Iterator<Integer> indexes = snapshotIndexes.iterator();
    List<Object> successorIds = new ArrayList<>();
    Object node =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RaftNode.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("transferLeadership")) {
                successorIds.add(arguments[0]);
                return new CompletableFuture<>();
              }
              return indexes.hasNext()
                  ? CompletableFuture.completedFuture(createStatus(voters, indexes.next()))
                  : CompletableFuture.failedFuture(new IllegalStateException("stopped"));
            });
    SnapshotWaiter.waitForSnapshot((RaftNode) node, 5, Duration.ZERO);
    return successorIds;
  }

  private static NodeStatus createStatus(NodeSet voters, long snapshotIndex) {
    Configuration configuration = Configuration.ofVoters(voters);
    return new NodeStatus(
        0, Role.LEADER, 1, 0, 9, 9, 9, 9, snapshotIndex, configuration, StorageStatus.CONFIRMED);
  }
}
