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
  private static final int NEW_SEED_PERCENT = 15;

  /** After a success, this share of each edit's earlier failures still counts. */
  private static final double FAILURE_DECAY = 0.85;

  /** After each trial of a class of groups, this share of its earlier results still counts. */
  private static final double RESULT_DECAY = 0.97;

  private static final double PRIOR_SUCCESS_COUNT = 0.3;

  /** The size of a run grows by this with the natural logarithm of its switch count. */
  private static final double SWITCH_WEIGHT = 4;

  private enum Category {
    STEPS_AND_FAULTS,
    DETAILS,
    SWITCHES_BY_METHOD,
    SINGLE_SWITCHES
  }

  /**
   * The groups of {@code category} with at least {@code minSize} edits, and fewer than twice that.
   */
  private record GroupClass(Category category, int minSize) {}

  private record Results(double successCount, double trialCount) {
    static final Results EMPTY = new Results(0, 0);
  }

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
          + SWITCH_WEIGHT * Math.log1p(run.getSwitches().size());
    }

    List<Edit> listEdits(Category category) {
      return switch (category) {
        case STEPS_AND_FAULTS -> edits.stream().filter(edit -> edit.value() >= 1).toList();
        case DETAILS -> edits.stream().filter(edit -> edit.value() < 1).toList();
        case SWITCHES_BY_METHOD -> methodEdits;
        case SINGLE_SWITCHES -> switchEdits;
      };
    }

    /**
     * Estimates what the removal of {@code groupSize} of {@code editCount} edits takes off the
     * size.
     */
    static double estimateGain(Category category, int groupSize, int editCount) {
      return switch (category) {
        case STEPS_AND_FAULTS -> 2 * groupSize;
        case DETAILS -> 0.3 * groupSize;
        case SWITCHES_BY_METHOD, SINGLE_SWITCHES ->
            -SWITCH_WEIGHT * Math.log1p(-groupSize / (1.0 + editCount));
      };
    }

    Stream<Edit> streamEdits() {
      return Stream.of(edits, methodEdits, switchEdits).flatMap(List::stream);
    }
  }

  private record Plan(
      Base base,
      List<Edit> edits,
      long seed,
      @Nullable GroupClass groupClass,
      boolean removesStepFaults) {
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

  private final Map<GroupClass, Results> resultsByClass = new HashMap<>();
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
    FailingRun result =
        plan.base().run().runEdits(plan.edits(), plan.seed(), plan.removesStepFaults());
    recordResult(plan, result == null ? null : new Base(result));
  }

  private synchronized Plan planTrial() {
    Set<Long> pending = pendingGroups.poll();
    GroupClass groupClass = pending == null ? drawGroupClass() : null;
    List<Edit> edits =
        groupClass != null
            ? drawGroup(groupClass)
            : best.streamEdits()
                .filter(edit -> pending != null && pending.contains(edit.key()))
                .toList();
    Plan plan =
        new Plan(
            best,
            edits,
            best.run().getScenario().seed(),
            groupClass,
            edits.size() > 2 && random.nextBoolean());
    return (pending == null && random.drawPercent(NEW_SEED_PERCENT))
            || !triedGroups.add(plan.getKeys())
        ? new Plan(best, edits, random.nextLong(), groupClass, plan.removesStepFaults())
        : plan;
  }

  /** Draws a class in proportion to its expected gain. Returns null if no edit is left. */
  private @Nullable GroupClass drawGroupClass() {
    GroupClass drawn = null;
    double totalGain = 0;
    for (Category category : Category.values()) {
      int editCount = best.listEdits(category).size();
      for (int size = 1; size <= editCount; size *= 2) {
        GroupClass groupClass = new GroupClass(category, size);
        Results results = resultsByClass.getOrDefault(groupClass, Results.EMPTY);
        double gain =
            Base.estimateGain(category, size, editCount)
                * (results.successCount() + PRIOR_SUCCESS_COUNT / Math.sqrt(size))
                / (results.trialCount() + 1);
        totalGain += gain;
        drawn = random.nextDouble() * totalGain < gain ? groupClass : drawn;
      }
    }
    return drawn;
  }

  /** Draws neighbouring edits, or those that have failed least. */
  private List<Edit> drawGroup(GroupClass groupClass) {
    List<Edit> edits = best.listEdits(groupClass.category());
    int size =
        (int)
            random.drawBetween(
                groupClass.minSize(), Math.min(edits.size(), 2 * groupClass.minSize() - 1));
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
    if (plan.groupClass() != null) {
      boolean succeeded = result != null && result.measureSize() < plan.base().measureSize();
      Results earlier = resultsByClass.getOrDefault(plan.groupClass(), Results.EMPTY);
      resultsByClass.put(
          plan.groupClass(),
          new Results(
              RESULT_DECAY * earlier.successCount() + (succeeded ? 1 : 0),
              RESULT_DECAY * earlier.trialCount() + 1));
    }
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
