package io.crashpoint.server.config;

import io.crashpoint.trace.NodeSet;
import java.util.Arrays;
import java.util.List;

/** Converts between node ids and the names A to Z. */
public final class NodeNames {
  private NodeNames() {}

  public static int parseName(String name) {
    return NodeSet.parseNode(name.strip());
  }

  public static String formatName(int nodeId) {
    return NodeSet.formatNode(nodeId);
  }

  public static io.crashpoint.raft.NodeSet parseNames(List<String> names) {
    return io.crashpoint.raft.NodeSet.of(names.stream().mapToInt(NodeNames::parseName).toArray());
  }

  public static List<String> formatNames(io.crashpoint.raft.NodeSet nodes) {
    return Arrays.stream(nodes.toArray()).mapToObj(NodeNames::formatName).toList();
  }
}
