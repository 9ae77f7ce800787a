package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the small runs that are repeated at full size, each at most once: the newest of those
 * that began at a new recovered state or reached something new, and then the others.
 */
final class EnlargementQueue {
  private static final int MAX_QUEUE_SIZE = 20_000;

  private final long percent;
  private final ArrayDeque<String> novelSeeds = new ArrayDeque<>();
  private final ArrayDeque<String> otherSeeds = new ArrayDeque<>();
  private long enlargedCount;

  /** {@code percent} of a campaign's runs are enlarged, as far as the small runs allow. */
  EnlargementQueue(long percent) {
    this.percent = percent;
  }

  void addResult(RunResult result, boolean novel) {
    if (percent > 0 && result.feedback().enlargeable()) {
      ArrayDeque<String> seeds = novel ? novelSeeds : otherSeeds;
      seeds.addFirst(result.seed());
      if (seeds.size() > MAX_QUEUE_SIZE) {
        seeds.removeLast();
      }
    }
  }

  /**
   * Returns the schedule for the run after {@code plannedCount} others, or null for a small one.
   */
  @Nullable Schedule pollSchedule(long plannedCount) {
    ArrayDeque<String> seeds = novelSeeds.isEmpty() ? otherSeeds : novelSeeds;
    if (seeds.isEmpty() || 100 * enlargedCount >= percent * plannedCount) {
      return null;
    }
    enlargedCount++;
    return SeedToken.parse(seeds.removeFirst()).schedule().withEnlargement();
  }
}
