package io.crashpoint.explorer;

import io.crashpoint.simulator.schedule.Schedule;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The guided runs of one profile that wait for their turn: coarser novelty first, and oldest first
 * within a level.
 */
final class Frontier {
  /** Bounds memory; a level that is full drops new runs, unless they are required. */
  private static final int MAX_LEVEL_SIZE = 200_000;

  /** A run that waits. */
  record Entry(Schedule schedule, long signature) {}

  private final List<ArrayDeque<Entry>> levels =
      Stream.generate(ArrayDeque<Entry>::new).limit(Discovery.LEVEL_COUNT + 1L).toList();

  /** Adds a run that precedes all optional ones. */
  void addRequired(Entry entry) {
    levels.get(0).add(entry);
  }

  void addOptional(int level, Entry entry) {
    if (levels.get(level + 1).size() < MAX_LEVEL_SIZE) {
      levels.get(level + 1).add(entry);
    }
  }

  boolean hasRequired() {
    return !levels.get(0).isEmpty();
  }

  @Nullable Entry pollEntry() {
    for (ArrayDeque<Entry> level : levels) {
      if (!level.isEmpty()) {
        return level.remove();
      }
    }
    return null;
  }
}
