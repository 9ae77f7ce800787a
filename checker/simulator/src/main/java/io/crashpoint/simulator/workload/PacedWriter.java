package io.crashpoint.simulator.workload;

import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.run.RunContext;

/**
 * Writes at a rate that any library sustains, with capacity to spare for a node that catches up:
 * one write at a time, each followed by a pause of several times its latency.
 */
public final class PacedWriter {
  private static final int PAUSE_FACTOR = 4;
  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;

  private final RunContext context;
  private final Clients clients;
  private long dueMicros;
  private long writeCount;
  private int unansweredCount;

  public PacedWriter(RunContext context, Clients clients) {
    this.context = context;
    this.clients = clients;
  }

  public void writeIfDue(ClusterNode leader) {
    long startMicros = context.queue().getNowMicros();
    if (startMicros < dueMicros) {
      return;
    }
    // The timeout doubles, because a steady stream of retries would keep a slow disk behind.
    int doublingCount = Math.min(unansweredCount++, MAX_TIMEOUT_DOUBLING_COUNT);
    dueMicros = startMicros + context.getElectionTimeouts(2L << doublingCount);
    long writeNumber = ++writeCount;
    clients.writeOnce(
        leader,
        0,
        success -> {
          if (writeNumber == writeCount) {
            long nowMicros = context.queue().getNowMicros();
            unansweredCount = 0;
            dueMicros = nowMicros + (success ? PAUSE_FACTOR * (nowMicros - startMicros) : 0);
          }
        });
  }
}
