package io.crashpoint.simulator.liveness;

import static io.crashpoint.scenario.step.Step.RepeatCycle.LEAK_REPETITION_COUNT;

import io.crashpoint.disk.ResourceUsage;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.target.LogRetention;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's resource usage after each repetition of a fault cycle.
 *
 * <p>A resource leaks if, over the second half of {@code LEAK_REPETITION_COUNT} repetitions, it
 * grows by more than the log's retention and the saved entries explain. Leftovers whose number is
 * bounded have stopped growing by then. Growth is the lowest recent value minus the highest value
 * of the first half, so that a usage which only fluctuates has none.
 */
public final class ResourceHistory {
  /** So many leftovers are legal however slowly they accumulate. */
  private static final int SLACK_COUNT = 48;

  /** An entry may be held by the log, by the state machine and by two snapshots. */
  private static final int COPIES_PER_ENTRY = 4;

  private record Sample(ResourceUsage usage, long savedIndex, long snapshotIndex) {}

  private final List<Sample> samples = new ArrayList<>();
  private long maxEntryBytes;
  private long maxWorkloadBytes;

  public ResourceHistory(long maxEntryBytes) {
    this.maxEntryBytes = maxEntryBytes;
  }

  public void addSample(ResourceUsage usage, long savedIndex, long snapshotIndex) {
    samples.add(new Sample(usage, savedIndex, snapshotIndex));
  }

  /**
   * Allows for entries of {@code entryBytes}, and for snapshots that hold {@code workloadBytes} of
   * a workload's state.
   */
  public void recordPayloadSizes(long entryBytes, long workloadBytes) {
    maxEntryBytes = Math.max(maxEntryBytes, entryBytes);
    maxWorkloadBytes = Math.max(maxWorkloadBytes, workloadBytes);
  }

  /**
   * Returns the growth that is, or at its rate would become, a leak; null if there is none. It
   * needs two samples. Unless each followed a snapshot, as {@code compacted} says, the log may
   * grow.
   *
   * @param snapshotInterval the entries that may follow the node's snapshot, or 0 for any number
   */
  public @Nullable FailureCause findGrowth(
      LogRetention retention, boolean compacted, int snapshotInterval) {
    long retainedCount = retention.entryCount() + SLACK_COUNT;
    long savedCount =
        scaleGrowth(
            samples.get(samples.size() - 1).savedIndex()
                - samples.get(samples.size() / 2 - 1).savedIndex());
    double allowedBytes =
        2.0 * retention.segmentBytes()
            + (double) COPIES_PER_ENTRY
                * ((double) (retainedCount + savedCount) * maxEntryBytes + maxWorkloadBytes);
    // Bytes in further files are judged by the count of those files.
    boolean bytesJudged = compacted && measureGrowth(listAmounts(ResourceUsage::fileCount)) <= 0;
    long allowedFiles = compacted ? retainedCount : Long.MAX_VALUE;
    return Stream.of(
            checkGrowth("files", listAmounts(ResourceUsage::fileCount), allowedFiles),
            checkGrowth(
                "open descriptors",
                listAmounts(ResourceUsage::descriptorCount),
                retention.segmentsOpen() ? allowedFiles : SLACK_COUNT),
            checkGrowth(
                "bytes on disk",
                listAmounts(ResourceUsage::byteCount),
                bytesJudged ? (long) allowedBytes : Long.MAX_VALUE),
            checkGrowth(
                "entries after its snapshot",
                samples.stream()
                    .mapToLong(sample -> sample.savedIndex() - sample.snapshotIndex())
                    .toArray(),
                snapshotInterval > 0 ? (long) snapshotInterval + SLACK_COUNT : Long.MAX_VALUE))
        .flatMap(Optional::stream)
        .findFirst()
        .orElse(null);
  }

  private Optional<FailureCause> checkGrowth(String resource, long[] amounts, long allowedGrowth) {
    int count = amounts.length;
    if (scaleGrowth(measureGrowth(amounts)) <= allowedGrowth) {
      return Optional.empty();
    }
    return Optional.of(
        new FailureCause(
            "the node had %s %s after 1 repetition of a fault cycle, %s after %s and %s after %s"
                .formatted(
                    amounts[0],
                    resource,
                    amounts[count / 2 - 1],
                    count / 2,
                    amounts[count - 1],
                    count),
            "growth of " + resource));
  }

  private long[] listAmounts(ToLongFunction<ResourceUsage> getAmount) {
    return samples.stream().map(Sample::usage).mapToLong(getAmount).toArray();
  }

  private static long measureGrowth(long[] amounts) {
    int count = amounts.length;
    return Arrays.stream(amounts, count - 1 - count / 32, count).min().orElseThrow()
        - Arrays.stream(amounts, 0, count / 2).max().orElseThrow();
  }

  /** Extrapolates the growth over the second half of the samples to that of a complete history. */
  private long scaleGrowth(long growth) {
    return growth * Math.max(samples.size(), LEAK_REPETITION_COUNT) / samples.size();
  }
}
