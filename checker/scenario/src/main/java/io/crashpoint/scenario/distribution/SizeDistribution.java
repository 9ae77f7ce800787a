package io.crashpoint.scenario.distribution;

import io.crashpoint.scenario.step.RandomStream;
import java.util.List;

/**
 * A heavy-tailed distribution of sizes or counts that favours a library's boundaries.
 *
 * <p>A candidate is log-uniform, next to a boundary, or next to the maximum. It is accepted with a
 * probability that is inverse to the cost of its run, so each order of magnitude gets about the
 * same CPU time.
 *
 * @param boundaries values at which the library may change its behaviour
 */
public record SizeDistribution(RandomStream random, List<Long> boundaries) {
  /** A record or a message adds a header of unknown size, up to about this. */
  private static final int MAX_OVERHEAD = 96;

  /**
   * Returns a value from {@code minimum} through {@code maximum}.
   *
   * @param doublingValue the value that doubles the cost of a run
   */
  public long drawValue(long minimum, long maximum, long doublingValue) {
    if (maximum <= minimum) {
      return maximum;
    }
    List<Long> reachable =
        boundaries.stream().filter(value -> value >= minimum && value <= maximum).toList();
    while (true) {
      long value = Math.max(minimum, Math.min(maximum, drawCandidate(minimum, maximum, reachable)));
      if (random.nextLong(doublingValue + value - minimum) < doublingValue) {
        return value;
      }
    }
  }

  private long drawCandidate(long minimum, long maximum, List<Long> reachable) {
    int kind = random.nextInt(10);
    if (kind < 3) {
      // The maximum exceeds every threshold, so it alone shows each limit that is too low.
      return Distribution.Chance.USUALLY.drawOutcome(random) ? maximum : maximum - 1;
    }
    if (kind < 6 && !reachable.isEmpty()) {
      return drawNeighbor(random.drawElement(reachable));
    }
    long powerOfTwo = 1L << random.drawBetween(getExponent(minimum), getExponent(maximum));
    return kind < 8 ? drawNeighbor(powerOfTwo) : powerOfTwo + random.nextLong(powerOfTwo);
  }

  private long drawNeighbor(long boundary) {
    return random.nextBoolean()
        ? boundary + random.drawBetween(-1, 1)
        : boundary + random.drawBetween(-Math.min(MAX_OVERHEAD, boundary / 8), 8);
  }

  private static int getExponent(long value) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(value);
  }
}
