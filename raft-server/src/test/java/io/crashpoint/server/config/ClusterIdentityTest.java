package io.crashpoint.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.admin.NodeDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The directories of release 0.4.0, which name their cluster in a file of their own. */
class ClusterIdentityTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @TempDir Path directory;

  @BeforeEach
  void createDirectory() throws IOException {
    RaftNode.formatStorage(0, directory, NodeSet.of(0));
    Files.writeString(
        directory.resolve("cluster-id"), "1 %016x%016x%s\n".formatted(1, 2, "f".repeat(32)));
  }

  @Test
  void movesIdIntoHardState() throws IOException {
    ClusterIdentity.verifyDirectory(directory, CLUSTER_ID);

    assertThat(NodeDirectories.findClusterId(directory)).isEqualTo(CLUSTER_ID);
  }

  @Test
  void neitherStartsNorAdoptsDirectoryOfAnotherCluster() throws IOException {
    UUID otherId = new UUID(1, 3);

    assertThatThrownBy(() -> ClusterIdentity.verifyDirectory(directory, otherId))
        .hasMessageContaining("its id is " + CLUSTER_ID);
    assertThatThrownBy(() -> ClusterIdentity.adoptDirectory(directory, otherId))
        .hasMessageContaining("its id is " + CLUSTER_ID);

    assertThat(NodeDirectories.findClusterId(directory)).isEqualTo(RaftNode.NO_CLUSTER_ID);
  }
}
