package io.crashpoint.target;

import io.crashpoint.target.client.TargetClient;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The adapter of one library, found by {@link java.util.ServiceLoader}. One instance serves many
 * runs, so it keeps no state of a run. It must implement only {@link #getProtocolProfile} and
 * {@link #startNode}.
 */
public interface Target extends TargetDeclarations {
  /**
   * Returns the library's legal choices, and how much the adapter reports. A new adapter starts
   * with {@code withClaimLevel(ClaimLevel.STATE_MACHINE)}.
   */
  ProtocolProfile getProtocolProfile();

  /**
   * Prepares the empty data directory of a node that has never run. No fault is injected, and all
   * that it writes becomes durable, unless the target declares {@link Capability#DURABLE_FORMAT}.
   *
   * @param initialConfiguration the cluster's first membership; a node outside it is a spare
   */
  default void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {}

  /**
   * Starts a node from its data directory alone. Recovery may continue on executors; it ends with
   * {@link NodeObserver#reportRecovered}. After a crash or a stop, its tasks are dropped, and its
   * writes and sends are refused.
   */
  TargetNode startNode(NodeEnvironment environment) throws IOException;

  /** Returns whether client processes call the nodes, through {@link #openClient}. */
  default boolean hasClients() {
    return false;
  }

  /**
   * Opens a client in a client process, which outlives the nodes. It contacts {@code node} first,
   * and may follow redirects or fail over. The call may block, and is repeated if it throws.
   */
  default TargetClient openClient(ProcessEnvironment environment, int node) throws Exception {
    throw new UnsupportedOperationException("the adapter does not implement openClient");
  }

  /** Returns whether one process can hold several consensus groups, through {@link #startHost}. */
  default boolean hostsGroups() {
    return false;
  }

  /**
   * Starts a process in a run with several groups, in place of {@link #formatNode} and {@link
   * #startNode}. It opens every replica that its disk has, before it returns or in {@link
   * GroupHost#openReplicas}; their recovery may continue on executors.
   */
  default GroupHost startHost(GroupHost.Environment environment) throws IOException {
    throw new UnsupportedOperationException("the adapter does not implement startHost");
  }

  /** Returns the owners of a host's files, or null, which turns off the checks that need them. */
  default GroupHost.@Nullable ReplicaFiles getReplicaFiles() {
    return null;
  }

  /** Returns the library settings of which a host supports only the first choice. */
  default Set<String> getSingleGroupSettings() {
    return Set.of();
  }
}
