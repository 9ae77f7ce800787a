package io.crashpoint.raft;

import java.util.UUID;
import java.util.function.Consumer;

/**
 * What an export of stopped directories does where they leave a doubt. Each handler gets a sentence
 * that names the directories. It runs before the backup is written, and refuses by throwing.
 *
 * @param assumedClusterId the cluster of the directories that have {@link RaftNode#NO_CLUSTER_ID},
 *     such as those of a release before 0.5.0
 * @param lossHandler runs if a directory lacks entries that it had synced, and the backup may lack
 *     them too
 * @param warningHandler runs if a snapshot of an earlier release hides whether two directories have
 *     the same history, or if every directory is {@link StorageStatus#LOST}
 */
public record ExportOptions(
    UUID assumedClusterId, Consumer<String> lossHandler, Consumer<String> warningHandler) {
  /** Assumes no cluster, refuses a loss, and ignores warnings. */
  public static final ExportOptions DEFAULTS =
      new ExportOptions(
          RaftNode.NO_CLUSTER_ID,
          loss -> {
            throw new IllegalArgumentException(loss);
          },
          warning -> {});
}
