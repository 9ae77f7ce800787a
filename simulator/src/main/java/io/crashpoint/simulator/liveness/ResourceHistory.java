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
  private static final int SLACK_COUNT = 8;

  /** An entry may be held by the log, by the state machine and by two snapshots. */
  private static final int COPIES_PER_ENTRY = 4;

  private record Sample(ResourceUsage usage, long savedIndex) {}

  private final List<Sample> samples = new ArrayList<>();
  private final long maxEntryBytes;

  public ResourceHistory(long maxEntryBytes) {
    this.maxEntryBytes = maxEntryBytes;
  }

  public void addSample(ResourceUsage usage, long savedIndex) {
    samples.add(new Sample(usage, savedIndex));
  }

  /**
   * Returns the growth that is, or at its rate would become, a leak; null if there is none. It
   * needs two samples. Unless each followed a snapshot, as {@code compacted} says, the log may
   * grow.
   */
  public @Nullable FailureCause findGrowth(LogRetention retention, boolean compacted) {
    long retainedCount = retention.entryCount() + SLACK_COUNT;
    long savedCount =
        scaleGrowth(
            samples.get(samples.size() - 1).savedIndex()
                - samples.get(samples.size() / 2 - 1).savedIndex());
    double allowedBytes =
        2.0 * retention.segmentBytes()
            + (double) COPIES_PER_ENTRY * (retainedCount + savedCount) * maxEntryBytes;
    long allowedFiles = compacted ? retainedCount : Long.MAX_VALUE;
    return Stream.of(
            checkGrowth("files", ResourceUsage::fileCount, allowedFiles),
            checkGrowth(
                "open descriptors",
                ResourceUsage::descriptorCount,
                retention.segmentsOpen() ? allowedFiles : SLACK_COUNT),
            checkGrowth(
                "bytes on disk",
                ResourceUsage::byteCount,
                compacted ? (long) allowedBytes : Long.MAX_VALUE))
        .flatMap(Optional::stream)
        .findFirst()
        .orElse(null);
  }

  private Optional<FailureCause> checkGrowth(
      String resource, ToLongFunction<ResourceUsage> getAmount, long allowedGrowth) {
    long[] amounts = samples.stream().map(Sample::usage).mapToLong(getAmount).toArray();
    int count = amounts.length;
    long earlier = Arrays.stream(amounts, 0, count / 2).max().orElseThrow();
    long recent = Arrays.stream(amounts, count - 1 - count / 32, count).min().orElseThrow();
    if (scaleGrowth(recent - earlier) <= allowedGrowth) {
      return Optional.empty();
    }
    return Optional.of(
        new FailureCause(
            "the node had %d %s after 1 repetition of a fault cycle, %d after %d and %d after %d"
                .formatted(
                    amounts[0],
                    resource,
                    amounts[count / 2 - 1],
                    count / 2,
                    amounts[count - 1],
                    count),
            "growth of " + resource));
  }

  /** Extrapolates the growth over the second half of the samples to that of a complete history. */
  private long scaleGrowth(long growth) {
    return growth * Math.max(samples.size(), LEAK_REPETITION_COUNT) / samples.size();
  }
}
