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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LearnerRemoverTest {
  @Test
  void removesLearnersAfterCatchUpTimeout() {
    Configuration configuration =
        Configuration.ofVoters(NodeSet.of(0)).withLearners(NodeSet.of(3, 4));
    NodeStatus status =
        new NodeStatus(0, Role.LEADER, 1, 0, 1, 1, 1, 1, 0, configuration, StorageStatus.CONFIRMED);
    List<Object> removedIds = new ArrayList<>();
    LearnerRemover remover =
        new LearnerRemover(
            (RaftNode)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {RaftNode.class},
                    (proxy, method, arguments) -> {
                      if (method.getName().equals("getStatus")) {
                        return CompletableFuture.completedFuture(status);
                      }
                      removedIds.add(arguments[0]);
                      return CompletableFuture.completedFuture(configuration);
                    }));
    remover.removeExpiredLearners(1000);
    remover.removeExpiredLearners(60_999);
    assertThat(removedIds).isEmpty();
    remover.removeExpiredLearners(61_000);
    assertThat(removedIds).containsExactly(3, 4);
  }
}
