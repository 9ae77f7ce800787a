package io.crashpoint.server.load;

import io.crashpoint.model.linearizability.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The throughput and latency of a load.
 *
 * @param outages each interval of 250 ms or more without an acknowledged write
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

  /** The load lasts for {@code duration} from {@code startNanos}. */
  public static LoadStatistics computeStatistics(
      List<Operation> history, long startNanos, Duration duration) {
    List<Operation> writes =
        history.stream()
            .filter(operation -> operation.isWrite() && operation.hasResponse())
            .toList();
    long[] latencies =
        writes.stream()
            .mapToLong(write -> write.endNanos() - write.startNanos())
            .sorted()
            .toArray();
    long[] ends =
        writes.stream().mapToLong(write -> write.endNanos() - startNanos).sorted().toArray();
    List<Outage> outages = new ArrayList<>();
    for (int index = 0; index <= ends.length; index++) {
      long gapStartNanos = index == 0 ? 0 : ends[index - 1];
      long gapNanos = (index == ends.length ? duration.toNanos() : ends[index]) - gapStartNanos;
      if (gapNanos >= MIN_OUTAGE_NANOS) {
        outages.add(new Outage(gapStartNanos / 1_000_000, gapNanos / 1_000_000));
      }
    }
    return new LoadStatistics(
        history.size(),
        writes.size(),
        history.stream().filter(operation -> !operation.hasResponse()).count(),
        writes.size() * 1000L / duration.toMillis(),
        getQuantileMillis(latencies, 0.5),
        getQuantileMillis(latencies, 0.99),
        outages);
  }

  private static double getQuantileMillis(long[] sortedNanos, double quantile) {
    return sortedNanos.length == 0
        ? 0
        : Math.round(sortedNanos[(int) (sortedNanos.length * quantile)] / 1e3) / 1e3;
  }
}
