package io.crashpoint.target.optional;

import io.crashpoint.trace.Configuration;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A library's tools for backups. Each call runs in a process of its own, which may crash or meet an
 * I/O error at any storage call and is then repeated. What a call wrote must be durable when it
 * returns. A path may be on another file system than that of the process, so it has no {@link
 * java.io.File}.
 */
public interface BackupTools {
  /** What the tools offer or promise. They need {@link #ONLINE_BACKUP} or {@link #EXPORT}. */
  enum Feature {
    /** {@code TargetNode.openBackup} and {@link #saveBackup} work. */
    ONLINE_BACKUP,
    /** {@link #exportDirectories} works. */
    EXPORT,
    /** A truncated or damaged backup is refused, unless the damage changes none of its data. */
    DAMAGE_DETECTION,
    /**
     * Nodes ignore the messages, and refuse the directories, of a cluster with another {@code
     * NodeEnvironment.getClusterNumber}.
     */
    CLUSTER_IDENTITY
  }

  /** A voter of a new cluster, with the values that its {@code NodeEnvironment} will return. */
  record NewVoter(
      int nodeId,
      int clusterNumber,
      Configuration initialConfiguration,
      Map<String, String> librarySettings,
      Path dataDirectory) {}

  Set<Feature> getFeatures();

  /** Atomically creates or replaces {@code file} with what {@code TargetNode.openBackup} gave. */
  default void saveBackup(InputStream backup, Path file) throws IOException {
    throw new UnsupportedOperationException("the adapter does not implement saveBackup");
  }

  /**
   * Atomically creates or replaces {@code file} with a backup of every committed command. It may
   * also hold the uncommitted commands of one node.
   *
   * @param dataDirectories those of stopped nodes that include a quorum; they must not be changed
   */
  default void exportDirectories(List<Path> dataDirectories, Path file) throws IOException {
    throw new UnsupportedOperationException("the adapter does not implement exportDirectories");
  }

  /**
   * Like {@code Target.formatNode}, for a voter of a new cluster that starts with the data in
   * {@code file}. It may refuse a data directory that holds the files of the earlier cluster.
   */
  void restoreNode(NewVoter voter, Path file) throws IOException;
}
