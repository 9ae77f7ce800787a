package io.crashpoint.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.NodeStatus;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.Role;
import io.crashpoint.raft.StorageStatus;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SnapshotWaiterTest {
  @Test
  void waitsUntilSnapshotIsSaved() {
    assertThat(recordCalls(List.of(0, 0, 4, 5, 0))).hasSize(4).containsOnly("getStatus");
  }

  @Test
  void waitsUntilNodeStops() {
    assertThat(recordCalls(List.of(0, 0))).hasSize(3).containsOnly("getStatus");
  }

  /** Waits for index 5 on a leader that reports {@code snapshotIndexes} and then stops. */
  private List<String> recordCalls(List<Integer> snapshotIndexes) {
    Iterator<Integer> indexes = snapshotIndexes.iterator();
    List<String> methodNames = new ArrayList<>();
    Object node =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {RaftNode.class},
            (proxy, method, arguments) -> {
              methodNames.add(method.getName());
              return indexes.hasNext()
                  ? CompletableFuture.completedFuture(
                      createStatus(NodeSet.of(0, 1, 2), indexes.next()))
                  : CompletableFuture.failedFuture(new IllegalStateException("stopped"));
            });
    SnapshotWaiter.waitForSnapshot((RaftNode) node, 5);
    return methodNames;
  }

  private static NodeStatus createStatus(NodeSet voters, long snapshotIndex) {
    Configuration configuration = Configuration.ofVoters(voters);
    return new NodeStatus(
        0, Role.LEADER, 1, 0, 9, 9, 9, 9, snapshotIndex, configuration, StorageStatus.CONFIRMED);
  }
}
