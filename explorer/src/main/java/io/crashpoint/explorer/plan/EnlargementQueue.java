package io.crashpoint.explorer.plan;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.scenario.seed.SeedToken;
import java.util.ArrayDeque;
import java.util.function.Supplier;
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

  /** Returns whether the run after {@code plannedCount} others should be full-size. */
  boolean isDue(long plannedCount) {
    return 100 * enlargedCount < percent * plannedCount;
  }

  /** Returns the next full-size run; that of {@code substitute} if no small run is waiting. */
  Frontier.@Nullable Entry pollEntry(Supplier<Frontier.@Nullable Entry> substitute) {
    String seed = novelSeeds.isEmpty() ? otherSeeds.poll() : novelSeeds.poll();
    Frontier.Entry entry =
        seed == null
            ? substitute.get()
            : new Frontier.Entry(
                SeedToken.parse(seed).schedule().withEnlargement(),
                ProfileQueue.DERIVED_CLASS_HASH);
    enlargedCount += entry == null ? 0 : 1;
    return entry;
  }
}
