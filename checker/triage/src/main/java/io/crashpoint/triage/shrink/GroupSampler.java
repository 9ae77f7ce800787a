package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.triage.shrink.EditPool.Category;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Draws random groups of edits, and learns which categories and sizes succeed. Unlike {@link
 * EditPlanner}, it does not assume that a finding needs few edits. See journal/explain.md.
 */
final class GroupSampler {
  /** After a success, this share of each edit's earlier failures still counts. */
  private static final double FAILURE_DECAY = 0.85;

  /** After each trial of a class of groups, this share of its earlier results still counts. */
  private static final double RESULT_DECAY = 0.97;

  private static final double PRIOR_SUCCESS_COUNT = 0.3;

  /**
   * The groups of {@code category} with at least {@code minSize} edits, and fewer than twice that.
   */
  record GroupClass(Category category, int minSize) {}

  /** With {@code removesStepFaults}, the faults of a removed step go too, instead of moving on. */
  record Group(GroupClass groupClass, List<Edit> edits, boolean removesStepFaults) {
    static final Group EMPTY = new Group(new GroupClass(Category.DETAILS, 0), List.of(), false);

    Set<Long> getKeys() {
      return edits.stream().map(Edit::key).collect(Collectors.toSet());
    }

    /** Returns the same edits of another run. */
    Group moveToPool(EditPool pool) {
      Set<Long> keys = getKeys();
      return new Group(
          groupClass,
          pool.streamEdits().filter(edit -> keys.contains(edit.key())).toList(),
          removesStepFaults);
    }

    Candidate createCandidate(Trial trial) {
      Candidate candidate = new Candidate(trial);
      TreeSet<Integer> steps = new TreeSet<>(candidate.stepLevels.keySet());
      edits.forEach(edit -> edit.action().accept(candidate));
      if (removesStepFaults) {
        candidate
            .faults
            .values()
            .removeIf(
                fault -> {
                  Integer step = steps.ceiling(fault.step());
                  return step != null
                      && !candidate.stepLevels.containsKey(step)
                      && !fault.equals(trial.findLastCrashFault());
                });
      }
      return candidate;
    }
  }

  private record Results(double successCount, double trialCount) {
    static final Results EMPTY = new Results(0, 0);
  }

  private final RandomStream random = new RandomStream(0, "edit-groups", 0);

  /** By an edit's key, its shares of the failed groups. */
  private final Map<Long, Double> failureShares = new HashMap<>();

  private final Map<GroupClass, Results> resultsByClass = new HashMap<>();

  /** Draws a class in proportion to its expected gain, and a group of that class. */
  Group drawGroup(EditPool pool) {
    GroupClass drawn = null;
    double totalGain = 0;
    for (Category category : Category.values()) {
      for (int size = 1; size <= pool.listEdits(category).size(); size *= 2) {
        GroupClass groupClass = new GroupClass(category, size);
        Results results = resultsByClass.getOrDefault(groupClass, Results.EMPTY);
        double gain =
            pool.estimateGain(category, size)
                * (results.successCount() + PRIOR_SUCCESS_COUNT / Math.sqrt(size))
                / (results.trialCount() + 1);
        totalGain += gain;
        drawn = random.nextDouble() * totalGain < gain ? groupClass : drawn;
      }
    }
    if (drawn == null) {
      return Group.EMPTY;
    }
    List<Edit> edits = pool.listEdits(drawn.category());
    int size =
        (int) random.drawBetween(drawn.minSize(), Math.min(edits.size(), 2 * drawn.minSize() - 1));
    return new Group(drawn, drawEdits(edits, size), size > 2 && random.nextBoolean());
  }

  /** Draws neighbouring edits, or those that have failed least. */
  private List<Edit> drawEdits(List<Edit> edits, int size) {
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

  void recordResult(Group group, boolean succeeded) {
    Results earlier = resultsByClass.getOrDefault(group.groupClass(), Results.EMPTY);
    resultsByClass.put(
        group.groupClass(),
        new Results(
            RESULT_DECAY * earlier.successCount() + (succeeded ? 1 : 0),
            RESULT_DECAY * earlier.trialCount() + 1));
    if (succeeded) {
      failureShares.replaceAll((key, share) -> share * FAILURE_DECAY);
    } else {
      group
          .edits()
          .forEach(
              edit -> failureShares.merge(edit.key(), 1.0 / group.edits().size(), Double::sum));
    }
  }
}
