package io.crashpoint.server.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The throughput and latency of a load.
 *
 * @param outages each interval of 250 ms or more between two acknowledged writes
 */
public record LoadStatistics(
    long operationCount,
    long acknowledgedWriteCount,
    long unknownWriteCount,
    long writesPerSecond,
    double writeMedianMillis,
    double writeP99Millis,
    List<Outage> outages) {
  private static final long MIN_OUTAGE_NANOS = 250_000_000;

  /** {@code startMillis} counts from the first request. */
  public record Outage(long startMillis, long durationMillis) {}

  /** Throws {@link IllegalStateException} if {@code history} holds no acknowledged write. */
  public static LoadStatistics computeStatistics(List<Operation> history, Duration duration) {
    List<Operation> writes =
        history.stream()
            .filter(operation -> operation.isWrite() && operation.hasResponse())
            .toList();
    if (writes.isEmpty()) {
      throw new IllegalStateException("no write was acknowledged; is the cluster running?");
    }
    long[] latencies =
        writes.stream()
            .mapToLong(write -> write.endNanos() - write.startNanos())
            .sorted()
            .toArray();
    long[] ends = writes.stream().mapToLong(Operation::endNanos).sorted().toArray();
    long startNanos = history.stream().mapToLong(Operation::startNanos).min().orElseThrow();
    List<Outage> outages = new ArrayList<>();
    for (int index = 1; index < ends.length; index++) {
      long gapNanos = ends[index] - ends[index - 1];
      if (gapNanos >= MIN_OUTAGE_NANOS) {
        outages.add(new Outage((ends[index - 1] - startNanos) / 1_000_000, gapNanos / 1_000_000));
      }
    }
    return new LoadStatistics(
        history.size(),
        writes.size(),
        history.stream().filter(operation -> !operation.hasResponse()).count(),
        writes.size() * 1000L / duration.toMillis(),
        Math.round(latencies[latencies.length / 2] / 1e3) / 1e3,
        Math.round(latencies[(int) (latencies.length * 0.99)] / 1e3) / 1e3,
        outages);
  }
}
