package io.crashpoint.raft.admin;

import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.StorageStatus;
import io.crashpoint.raft.internal.storage.DirectoryExport;
import io.crashpoint.raft.internal.storage.FormerOnlyVoters;
import io.crashpoint.raft.internal.storage.OfflineStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
   * Returns whether {@code directory} is that of an only voter from before release 0.5.0. It may be
   * a copy from before its group grew, so no node starts on it. If the group still has one voter,
   * confirm that with {@link #assignClusterId}, also for {@link RaftNode#NO_CLUSTER_ID}. Otherwise
   * call {@link #markLost}.
   */
  public static boolean mayBeFormerOnlyVoter(Path directory) throws IOException {
    return FormerOnlyVoters.inspectDirectory(directory);
  }

  /**
   * Compares the directories of stopped nodes, before they get one cluster id.
   *
   * @throws IllegalArgumentException if their logs prove that they have different histories
   */
  public static void verifySameHistory(List<Path> directories) throws IOException {
    DirectoryExport.verifySameHistory(directories);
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
   * until it has caught up from the other voters, even if the copy names no other voter. An export
   * still reports the synced entries that the copy lacks, also after a start.
   */
  public static void markLost(Path directory) throws IOException {
    OfflineStorage.markLost(directory);
  }
}
