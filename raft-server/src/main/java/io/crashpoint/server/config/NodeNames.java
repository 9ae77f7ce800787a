package io.crashpoint.server.config;

import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Converts between node ids and the names A to Z. */
public final class NodeNames {
  private NodeNames() {}

  public static int parseName(String name) {
    return NodeSet.parseNode(name.strip());
  }

  public static String formatName(int nodeId) {
    return NodeSet.formatNode(nodeId);
  }

  /** Refuses a repeated name, which is most likely a misspelling of another. */
  public static io.crashpoint.raft.NodeSet parseNames(List<String> names) {
    Set<Integer> nodeIds = new HashSet<>();
    for (String name : names) {
      int nodeId = parseName(name);
      if (!nodeIds.add(nodeId)) {
        throw new IllegalArgumentException("node " + formatName(nodeId) + " is named twice");
      }
    }
    return io.crashpoint.raft.NodeSet.of(nodeIds.stream().mapToInt(Integer::intValue).toArray());
  }

  public static List<String> formatNames(io.crashpoint.raft.NodeSet nodes) {
    return Arrays.stream(nodes.toArray()).mapToObj(NodeNames::formatName).toList();
  }
}
