package io.crashpoint.raft.admin;

import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.StorageStatus;
import io.crashpoint.raft.internal.storage.OfflineStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads and edits the directory of a stopped node. Each method can be repeated after a crash. */
public final class NodeDirectories {
  private NodeDirectories() {}

  /** Returns the cluster of {@code directory}, or null if it is missing or not formatted. */
  public static @Nullable UUID findClusterId(Path directory) throws IOException {
    return OfflineStorage.findClusterId(directory);
  }

  /**
   * Gives {@code clusterId} to a directory with {@link RaftNode#NO_CLUSTER_ID}, such as one of a
   * release before 0.5.0. Nothing can check that it is a directory of that cluster.
   */
  public static void assignClusterId(Path directory, UUID clusterId) throws IOException {
    OfflineStorage.assignClusterId(directory, clusterId);
  }

  /**
   * Declares that {@code directory} may be an old copy. The node is {@link StorageStatus#LOST}
   * until it has caught up from the other voters, even if the copy names no other voter.
   */
  public static void markLost(Path directory) throws IOException {
    OfflineStorage.markLost(directory);
  }
}
