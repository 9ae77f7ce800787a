package io.crashpoint.target;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * One process with replicas of several consensus groups, numbered from 0. It stores which replicas
 * it has. Each call is made as a task of {@link ProcessEnvironment#getProtocolExecutor}.
 *
 * <p>The result of a creation or a deletion completes once that change is durable. If the process
 * ends earlier, it may restart with or without the replica, and the request is repeated. A result
 * that fails counts as a failure of the process. A group has one request at a time.
 */
public interface GroupHost {
  /** What a host may use in one incarnation of its node. */
  interface Environment extends ProcessEnvironment {
    /** Returns the root of the node's disk, which is empty at the first start. */
    Path getDataDirectory();

    /**
     * Reports that the host is starting its replica of {@code groupNumber}, and returns the
     * environment of that replica. Its data directory is that of the host, and its cluster number
     * counts the earlier groups with that number.
     */
    NodeEnvironment openReplica(int groupNumber) throws IOException;

    /** Reports that the host stopped itself. The incarnation ends. */
    void reportFailure(Throwable cause);
  }

  /**
   * Maps each file of a host to its replica. Once faults have ended, a host must delete every file
   * that is neither shared nor owned by one of its replicas, and {@link Target#getFileLimits}
   * applies to the files of each replica.
   */
  @FunctionalInterface
  interface ReplicaFiles {
    /**
     * The owner of a file that outlives replicas, such as a registry, a tombstone or a shared log.
     */
    int HOST = -1;

    /**
     * The owner of a file that an idle host does not need, such as one of an unfinished deletion.
     */
    int NO_OWNER = -2;

    /**
     * Returns the group number of the replica that owns a file, {@link #HOST} or {@link #NO_OWNER}.
     *
     * @param path relative to the data directory
     */
    int getOwner(String path);
  }

  /**
   * Completes once the host has opened every replica on its disk. It is the first call, and a host
   * that opens replicas in the background or at their first use overrides it.
   */
  default CompletionStage<?> openReplicas() throws IOException {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Creates and opens an empty replica, unless the host has one of that group.
   *
   * @param rejoining whether this node has deleted an earlier replica of the same group, whose
   *     votes and entries its peers may remember
   */
  CompletionStage<?> createReplica(int groupNumber, boolean rejoining) throws IOException;

  /** Stops the replica of {@code groupNumber}, if the host has one, and deletes its data. */
  CompletionStage<?> deleteReplica(int groupNumber) throws IOException;

  /** Returns the replica that gets the messages and calls of {@code groupNumber}, or null. */
  @Nullable TargetNode findReplica(int groupNumber);

  /** Hands over a payload for which {@link #findReplica} has returned null. */
  default void receiveUnroutedMessage(int groupNumber, int sender, Object payload) {}

  /**
   * Returns whether a replica ignores the messages of a deleted group with the same number.
   * Otherwise, the network drops them.
   */
  default boolean ignoresOtherGenerations() {
    return false;
  }

  /** Stops every replica, if the target declares {@link Capability#CLEAN_STOP}. */
  default CompletionStage<?> stopHost() {
    throw new UnsupportedOperationException("the adapter does not implement stopHost");
  }

  /** Like {@link TargetNode#releaseResources}, for all replicas. */
  default void releaseResources() {}
}
