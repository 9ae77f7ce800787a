package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.node.ThreadSwitch;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shrinks a run on any number of threads, for as long as its caller has time. Each trial applies a
 * random group of edits to the smallest run. Unlike {@link Shrinker}, it retries edits with other
 * seeds, and its result depends on timing. See journal/explain.md.
 */
public final class RandomShrinker {
  /** It has converged after this many failed trials in a row for each remaining edit. */
  private static final int FAILURES_PER_EDIT = 30;

  private static final int MIN_FAILURE_COUNT = 60;
  private static final int SWITCH_TRIAL_PERCENT = 35;
  private static final int SETTING_TRIAL_PERCENT = 25;
  private static final int NEW_SEED_PERCENT = 15;

  /** After a success, this share of each edit's earlier failures still counts. */
  private static final double FAILURE_DECAY = 0.85;

  /** The edits of one run. Those of the switches are by method, and one by one. */
  private record Base(
      FailingRun run, List<Edit> edits, List<Edit> methodEdits, List<Edit> switchEdits) {
    Base(FailingRun run) {
      this(
          run,
          run.listEdits(),
          run.listSwitchEdits(ThreadSwitch::methodId),
          run.listSwitchEdits(ThreadSwitch::id));
    }

    double measureSize() {
      return edits.stream().mapToDouble(Edit::value).sum()
          + run.getScenario().steps().size()
          + run.getScenario().faults().size()
          + 4 * Math.log1p(run.getSwitches().size());
    }

    Stream<Edit> streamEdits() {
      return Stream.of(edits, methodEdits, switchEdits).flatMap(List::stream);
    }
  }

  private record Plan(Base base, List<Edit> edits, long seed) {
    Set<Long> getKeys() {
      return edits.stream().map(Edit::key).collect(Collectors.toSet());
    }
  }

  private final RandomStream random = new RandomStream(0, "random-shrinker", 0);

  /** By an edit's key, its shares of the failed groups. */
  private final Map<Long, Double> failureShares = new HashMap<>();

  /** The groups that were tried on {@link #best} with its own seed. */
  private final Set<Set<Long>> triedGroups = new HashSet<>();

  /** The groups that succeeded on a run that another thread has since replaced. */
  private final ArrayDeque<Set<Long>> pendingGroups = new ArrayDeque<>();

  private Base best;
  private int failureCount;

  public RandomShrinker(FailingRun run) {
    best = new Base(run);
    // The empty group drops the steps and faults that the run never reaches.
    pendingGroups.add(Set.of());
  }

  public synchronized FailingRun getBest() {
    return best.run();
  }

  public synchronized boolean hasConverged() {
    return failureCount >= MIN_FAILURE_COUNT + FAILURES_PER_EDIT * best.streamEdits().count();
  }

  public void runTrial() {
    Plan plan = planTrial();
    FailingRun result = plan.base().run().runEdits(plan.edits(), plan.seed());
    recordResult(plan, result == null ? null : new Base(result));
  }

  private synchronized Plan planTrial() {
    Set<Long> pending = pendingGroups.poll();
    List<Edit> edits =
        pending == null
            ? drawGroup(drawCategory())
            : best.streamEdits().filter(edit -> pending.contains(edit.key())).toList();
    Plan plan = new Plan(best, edits, best.run().getScenario().seed());
    return (pending == null && random.drawPercent(NEW_SEED_PERCENT))
            || !triedGroups.add(plan.getKeys())
        ? new Plan(best, edits, random.nextLong())
        : plan;
  }

  private List<Edit> drawCategory() {
    if (!best.switchEdits().isEmpty() && random.drawPercent(SWITCH_TRIAL_PERCENT)) {
      return best.methodEdits().isEmpty() || random.nextBoolean()
          ? best.switchEdits()
          : best.methodEdits();
    }
    Map<Boolean, List<Edit>> editsByIsDetail =
        best.edits().stream().collect(Collectors.partitioningBy(edit -> edit.value() < 1));
    List<Edit> edits =
        editsByIsDetail.getOrDefault(random.drawPercent(SETTING_TRIAL_PERCENT), List.of());
    return edits.isEmpty() ? best.edits() : edits;
  }

  /** Draws neighbours in {@code edits}, or those that have failed least. */
  private List<Edit> drawGroup(List<Edit> edits) {
    if (edits.isEmpty()) {
      return edits;
    }
    // The logarithm of the size is uniform, because the best size is unknown.
    int size = (int) Math.pow(1 + 0.75 * edits.size(), random.nextDouble());
    if (size > 1 && random.nextBoolean()) {
      int start = Math.max(0, random.nextInt(edits.size() + 1) - size);
      return edits.subList(start, start + size);
    }
    double[] priorities =
        edits.stream()
            .mapToDouble(
                edit ->
                    (edit.risk() + failureShares.getOrDefault(edit.key(), 0.0))
                        * random.nextDouble())
            .toArray();
    return IntStream.range(0, edits.size())
        .boxed()
        .sorted(Comparator.comparingDouble(index -> priorities[index]))
        .limit(size)
        .map(edits::get)
        .toList();
  }

  private synchronized void recordResult(Plan plan, @Nullable Base result) {
    if (result != null && result.measureSize() < best.measureSize()) {
      best = result;
      failureCount = 0;
      triedGroups.clear();
      failureShares.replaceAll((key, share) -> share * FAILURE_DECAY);
    } else if (result != null && !plan.base().run().equals(best.run())) {
      pendingGroups.add(plan.getKeys());
    } else {
      failureCount++;
      plan.edits()
          .forEach(edit -> failureShares.merge(edit.key(), 1.0 / plan.edits().size(), Double::sum));
    }
  }
}
