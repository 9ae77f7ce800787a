package io.crashpoint.simulator.run;

import io.crashpoint.scenario.step.FaultEffect;

/**
 * An instant in one incarnation of a node, which determines its clocks and its random streams.
 *
 * @param incarnationNumber counts the node's starts, from 1
 * @param wallClockOffsetMillis the sum of the node's clock jumps
 */
public record NodeTime(int incarnationNumber, long virtualMicros, long wallClockOffsetMillis) {
  /** Returns the instant at which the node restarts after {@code crash} at this one. */
  public NodeTime addDowntime(FaultEffect crash) {
    return new NodeTime(
        incarnationNumber + 1, virtualMicros + crash.downtimeMicros(), wallClockOffsetMillis);
  }
}
