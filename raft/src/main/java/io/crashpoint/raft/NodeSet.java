package io.crashpoint.raft;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable set of non-negative node ids in ascending order. */
public final class NodeSet {
  public static final int MAX_SIZE = 255;
  public static final NodeSet EMPTY = new NodeSet(new int[0]);

  private final int[] nodeIds;

  private NodeSet(int[] nodeIds) {
    if (nodeIds.length > MAX_SIZE) {
      throw new IllegalArgumentException("node count " + nodeIds.length + " exceeds " + MAX_SIZE);
    }
    if (nodeIds.length > 0 && nodeIds[0] < 0) {
      throw new IllegalArgumentException("node id " + nodeIds[0] + " is negative");
    }
    this.nodeIds = nodeIds;
  }

  public static NodeSet of(int... nodeIds) {
    int[] sorted = nodeIds.clone();
    Arrays.sort(sorted);
    int distinctCount = 0;
    for (int nodeId : sorted) {
      if (distinctCount == 0 || nodeId != sorted[distinctCount - 1]) {
        sorted[distinctCount++] = nodeId;
      }
    }
    return new NodeSet(Arrays.copyOf(sorted, distinctCount));
  }

  public int getSize() {
    return nodeIds.length;
  }

  public boolean isEmpty() {
    return nodeIds.length == 0;
  }

  /** Returns the id at {@code position} in ascending order. */
  public int getNodeId(int position) {
    return nodeIds[position];
  }

  public boolean contains(int nodeId) {
    return Arrays.binarySearch(nodeIds, nodeId) >= 0;
  }

  public NodeSet withAll(NodeSet other) {
    if (other.isEmpty()) {
      return this;
    }
    int[] combined = Arrays.copyOf(nodeIds, nodeIds.length + other.nodeIds.length);
    System.arraycopy(other.nodeIds, 0, combined, nodeIds.length, other.nodeIds.length);
    return of(combined);
  }

  public NodeSet withoutAll(NodeSet other) {
    return new NodeSet(Arrays.stream(nodeIds).filter(nodeId -> !other.contains(nodeId)).toArray());
  }

  public int[] toArray() {
    return nodeIds.clone();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NodeSet set && Arrays.equals(nodeIds, set.nodeIds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(nodeIds);
  }

  @Override
  public String toString() {
    return Arrays.toString(nodeIds);
  }
}
