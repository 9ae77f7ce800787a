package io.crashpoint.trace;

import java.util.Arrays;
import java.util.stream.Collectors;

/** Operations on sets of nodes, which are bit masks: bit {@code i} is node {@code i}. */
public final class NodeSet {
  /** The number of nodes that a trace can hold; they are named A to Z. */
  public static final int MAX_NODE_COUNT = 26;

  /** The node id that stands for no node, for example in a term without a vote. */
  public static final int NO_NODE = -1;

  private NodeSet() {}

  /** Returns the set that holds only {@code node}. */
  public static long createSingleton(int node) {
    return 1L << node;
  }

  /** Returns whether the set {@code nodes} has the id {@code node}. */
  public static boolean contains(long nodes, int node) {
    return node >= 0 && (nodes >>> node & 1) != 0;
  }

  /** Returns the node ids of {@code nodes} in ascending order. */
  public static int[] toArray(long nodes) {
    int[] result = new int[Long.bitCount(nodes)];
    long remaining = nodes;
    for (int index = 0; index < result.length; index++) {
      result[index] = Long.numberOfTrailingZeros(remaining);
      remaining &= remaining - 1;
    }
    return result;
  }

  /** Returns the name of {@code node}: A for 0, B for 1, and so on. */
  public static String formatNode(int node) {
    return node == NO_NODE ? "none" : String.valueOf((char) ('A' + node));
  }

  /** Returns the id of the node called {@code name}, in either letter case. */
  public static int parseNode(String name) {
    int node = name.length() == 1 ? Character.toUpperCase(name.charAt(0)) - 'A' : NO_NODE;
    if (node < 0 || node >= MAX_NODE_COUNT) {
      throw new IllegalArgumentException("node name '" + name + "' is not a letter from A to Z");
    }
    return node;
  }

  /** Returns the names of {@code nodes}, such as "A,B,D". */
  public static String formatNodes(long nodes) {
    return Arrays.stream(toArray(nodes))
        .mapToObj(NodeSet::formatNode)
        .collect(Collectors.joining(","));
  }
}
