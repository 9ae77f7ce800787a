package io.crashpoint.triage.probe;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.workload.PaddingIndex;
import io.crashpoint.trace.NodeSet;

/**
 * Bounds the memory of one run's {@link CapturedCrashPoint}s. Each keeps its disk's files in memory
 * after the library has deleted them, which in a run with many snapshots would exhaust the heap.
 */
public final class CaptureBudget {
  private static final long DEFAULT_BYTES = 800 << 20;

  /** By node, the bytes written since its last captured point. */
  private final long[] writtenBytes = new long[NodeSet.MAX_NODE_COUNT];

  private long remainingBytes;

  public CaptureBudget() {
    this(DEFAULT_BYTES);
  }

  public CaptureBudget(long maxBytes) {
    remainingBytes = maxBytes;
  }

  /** Must be called for every mutating call of the run. */
  public void countCall(CrashPoint point) {
    if (point.call().kind() == CallKind.WRITE) {
      writtenBytes[point.address().node()] += point.call().length();
    }
  }

  /** Charges the bytes that a capture of {@code point} would add; returns whether they fit. */
  public boolean reserveCapture(CrashPoint point) {
    if (point.nextSetup().scenario().settings().getLong(ClusterSettings.SNAPSHOT_BYTES)
        >= PaddingIndex.MIN_SNAPSHOT_BYTES) {
      return true; // The disks pack such snapshots.
    }
    if (remainingBytes >= 0) {
      int node = point.address().node();
      remainingBytes -= Math.min(writtenBytes[node], point.disk().measureUsage().byteCount());
      writtenBytes[node] = 0;
    }
    return remainingBytes >= 0;
  }
}
