package io.crashpoint.simulator.run;

import io.crashpoint.scenario.step.FaultEffect;

/**
 * An instant on one node, which determines all of its clocks.
 *
 * @param wallClockOffsetMillis the sum of the node's clock jumps
 */
public record NodeTime(long virtualMicros, long wallClockOffsetMillis) {
  /** Returns the instant at which the node restarts after {@code crash} at this one. */
  public NodeTime addDowntime(FaultEffect crash) {
    return new NodeTime(virtualMicros + crash.downtimeMicros(), wallClockOffsetMillis);
  }
}
