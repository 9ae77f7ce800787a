package io.crashpoint.raft;

import java.nio.file.Path;

/**
 * What stays the same at every start of a node.
 *
 * @param nodeId a non-negative id, unique in the group
 * @param initialVoters the voters with which the group was created: the configuration at index 0.
 *     It is the same on every node, spares included, and does not follow later changes.
 * @param dataDirectory where the node keeps its files, on any file system provider
 */
public record NodeDescriptor(int nodeId, NodeSet initialVoters, Path dataDirectory) {
  public NodeDescriptor {
    if (nodeId < 0) {
      throw new IllegalArgumentException("nodeId " + nodeId + " is negative");
    }
    if (initialVoters.isEmpty()) {
      throw new IllegalArgumentException("initialVoters is empty");
    }
  }
}
