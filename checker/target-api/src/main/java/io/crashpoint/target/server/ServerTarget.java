package io.crashpoint.target.server;

import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.ProcessEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.target.client.TargetClient;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;

/**
 * The adapter of a server that owns its sockets and its state, at {@link ClaimLevel#CLIENTS}. It
 * starts a server and opens a client; the checker judges what the clients see.
 */
public interface ServerTarget extends Target {
  /**
   * Starts the server on {@link NodeEnvironment#getDataDirectory}, and returns when it has loaded
   * its data. It must not wait for a peer, because probes run it alone.
   *
   * @return what stops the server; used only with {@link Capability#CLEAN_STOP}
   */
  AutoCloseable startServer(NodeEnvironment environment) throws Exception;

  @Override
  TargetClient openClient(ProcessEnvironment environment, int node) throws Exception;

  @Override
  default boolean hasClients() {
    return true;
  }

  @Override
  default ProtocolProfile getProtocolProfile() {
    return ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.CLIENTS);
  }

  @Override
  default TargetNode startNode(NodeEnvironment environment) {
    return new ServerNode(this, environment);
  }
}
