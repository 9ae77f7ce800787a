package io.crashpoint.simulator.network;

import io.crashpoint.simulator.run.EventQueue;
import java.util.Arrays;

/** The extra delay of each slow node, which its messages and its background tasks incur. */
public final class Slowdowns {
  private final EventQueue queue;
  private final long[] delayMicros;
  private final long[] endMicros;

  Slowdowns(EventQueue queue, int nodeCount) {
    this.queue = queue;
    delayMicros = new long[nodeCount];
    endMicros = new long[nodeCount];
  }

  public void slowDownNode(int node, long extraMicros, long durationMicros) {
    delayMicros[node] = extraMicros;
    endMicros[node] = queue.getNowMicros() + durationMicros;
  }

  public void endAll() {
    Arrays.fill(endMicros, 0);
  }

  public long getDelayMicros(int node) {
    return queue.getNowMicros() < endMicros[node] ? delayMicros[node] : 0;
  }
}
