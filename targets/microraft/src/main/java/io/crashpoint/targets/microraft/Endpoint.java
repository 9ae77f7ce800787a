package io.crashpoint.targets.microraft;

import io.crashpoint.trace.NodeSet;
import io.microraft.RaftEndpoint;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's identity. MicroRaft uses endpoints as hash keys, so this has a value hash. */
record Endpoint(int nodeId) implements RaftEndpoint {
  static List<RaftEndpoint> toEndpoints(long nodes) {
    return Arrays.stream(NodeSet.toArray(nodes)).<RaftEndpoint>mapToObj(Endpoint::new).toList();
  }

  static long toNodeSet(Collection<RaftEndpoint> endpoints) {
    long nodes = 0;
    for (RaftEndpoint endpoint : endpoints) {
      nodes |= NodeSet.createSingleton(toNodeId(endpoint));
    }
    return nodes;
  }

  static int toNodeId(@Nullable RaftEndpoint endpoint) {
    return endpoint == null ? NodeSet.NO_NODE : ((Endpoint) endpoint).nodeId;
  }

  @Override
  public Object getId() {
    return NodeSet.formatNode(nodeId);
  }
}
