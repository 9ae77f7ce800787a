package io.crashpoint.simulator.liveness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Detects a download that is slow and not stalled: the disk of a lagging node keeps exceeding its
 * earlier sizes while that node applies nothing. Other disks grow by the wait's own writes, or by
 * endless elections. Each may grow by the size of the largest disk, so a leak cannot prolong a wait
 * for ever.
 */
final class DiskGrowth {
  private static final int STEP_COUNT = 128;

  /** A running node. {@code appliedIndex} is 0 if unknown; {@code diskBytes} visits every file. */
  record Sample(int nodeId, long appliedIndex, boolean mayNeedSnapshot, LongSupplier diskBytes) {}

  private final Map<Integer, Long> appliedIndexes = new HashMap<>();

  /** For each node that may be downloading, the size at which its next step is complete. */
  private final Map<Integer, Long> thresholdBytes = new HashMap<>();

  private final Map<Integer, Long> completedSteps = new HashMap<>();
  private long stepBytes;

  /** Returns whether a download has grown by a step since the last call. */
  boolean sampleGrowth(List<Sample> samples) {
    if (stepBytes == 0) {
      long maxBytes =
          samples.stream().mapToLong(sample -> sample.diskBytes().getAsLong()).reduce(0, Math::max);
      stepBytes = 1 + maxBytes / STEP_COUNT;
    }
    long maxIndex = samples.stream().mapToLong(Sample::appliedIndex).reduce(1, Math::max);
    boolean grown = false;
    for (Sample sample : samples) {
      Long previousIndex = appliedIndexes.put(sample.nodeId(), sample.appliedIndex());
      if (!sample.mayNeedSnapshot()
          || sample.appliedIndex() == maxIndex
          || (previousIndex != null && previousIndex < sample.appliedIndex())) {
        thresholdBytes.remove(sample.nodeId());
      } else {
        grown |= completeSteps(sample.nodeId(), sample.diskBytes().getAsLong());
      }
    }
    return grown;
  }

  private boolean completeSteps(int nodeId, long diskBytes) {
    long threshold = thresholdBytes.computeIfAbsent(nodeId, id -> diskBytes + stepBytes);
    if (diskBytes < threshold || completedSteps.getOrDefault(nodeId, 0L) >= STEP_COUNT) {
      return false;
    }
    long stepCount = 1 + (diskBytes - threshold) / stepBytes;
    thresholdBytes.put(nodeId, threshold + stepCount * stepBytes);
    completedSteps.merge(nodeId, stepCount, Long::sum);
    return true;
  }
}
