package io.crashpoint.explorer.plan;

import io.crashpoint.trace.Digests;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * The guided runs of one profile that are queued. Probes find new state keys much faster than runs
 * can follow them up, so runs are grouped in classes, and the class that has had the fewest runs
 * goes next. Within a class the newest run goes first.
 */
final class Frontier {
  private static final int MAX_CLASS_SIZE = 4;

  private static final class RunClass {
    final ArrayDeque<PlannedRun> entries = new ArrayDeque<>(MAX_CLASS_SIZE);
    final long order;
    long runCount;

    RunClass(long order) {
      this.order = order;
    }
  }

  private final Map<Long, RunClass> classes = new HashMap<>();
  private final PriorityQueue<RunClass> waiting =
      new PriorityQueue<>(
          Comparator.<RunClass>comparingLong(runClass -> runClass.runCount)
              .thenComparingLong(runClass -> runClass.order));

  void addEntry(PlannedRun entry) {
    RunClass runClass =
        classes.computeIfAbsent(entry.classKey(), key -> new RunClass(Digests.combine(key, 0)));
    if (runClass.entries.isEmpty()) {
      waiting.add(runClass);
    } else if (runClass.entries.size() == MAX_CLASS_SIZE) {
      runClass.entries.removeLast();
    }
    runClass.entries.addFirst(entry);
  }

  @Nullable PlannedRun pollEntry() {
    RunClass runClass = waiting.poll();
    if (runClass == null) {
      return null;
    }
    PlannedRun entry = runClass.entries.removeFirst();
    runClass.runCount++;
    if (!runClass.entries.isEmpty()) {
      waiting.add(runClass);
    }
    return entry;
  }
}
