package io.crashpoint.simulator.liveness;

import io.crashpoint.simulator.cluster.ClusterNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Detects a download that is slow and not stalled: some disk keeps exceeding its earlier sizes.
 * Each may grow by the size of the largest disk, so a leak cannot prolong a wait for ever.
 */
final class DiskGrowth {
  private static final int STEP_COUNT = 128;

  private final Map<Integer, Long> initialSizes = new HashMap<>();
  private final Map<Integer, Long> completedSteps = new HashMap<>();
  private long stepBytes;

  /** Returns whether the disk of one of {@code nodes} has grown by a step since the last call. */
  boolean sampleGrowth(List<ClusterNode> nodes) {
    Map<Integer, Long> sizes = new HashMap<>();
    nodes.stream()
        .filter(ClusterNode::isRunning)
        .forEach(node -> sizes.put(node.getId(), node.measureUsage().byteCount()));
    if (stepBytes == 0) {
      stepBytes = 1 + sizes.values().stream().reduce(0L, Math::max) / STEP_COUNT;
    }
    boolean grown = false;
    for (Map.Entry<Integer, Long> size : sizes.entrySet()) {
      long initialSize = initialSizes.computeIfAbsent(size.getKey(), node -> size.getValue());
      long stepCount = Math.min(STEP_COUNT, (size.getValue() - initialSize) / stepBytes);
      if (stepCount > completedSteps.getOrDefault(size.getKey(), 0L)) {
        completedSteps.put(size.getKey(), stepCount);
        grown = true;
      }
    }
    return grown;
  }
}
