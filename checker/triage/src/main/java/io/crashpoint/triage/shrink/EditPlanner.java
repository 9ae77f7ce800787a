package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.step.RandomStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the edits of the next trial by probabilistic delta debugging. Each failed trial raises
 * the risk of its edits by Bayes' rule, and the next trial takes the edits with the largest
 * expected gain.
 */
final class EditPlanner {
  /**
   * Harmless edits still shift the timing of a run. A finding survives them with at most this
   * probability, so no failure rules an edit out.
   */
  private static final double MAX_SURVIVAL_PROBABILITY = 0.9;

  /** In a run with this many steps, that probability is half as high. */
  private static final double HALF_SURVIVAL_STEP_COUNT = 25;

  /** The failure of an edit of an earlier run says less about the current one. */
  private static final double EARLIER_FAILURE_FACTOR = 0.7;

  /** After this many failures in a row, the log odds of each risk vary by the whole range. */
  private static final double FULL_NOISE_FAILURE_COUNT = 4;

  private static final double NOISE_RANGE = 3.5;

  // The factors by which a failure and a success change the value of the next bounded plan.
  private static final double FAILURE_VALUE_FACTOR = 0.7;
  private static final double SUCCESS_VALUE_FACTOR = 2;

  /** The {@code expectedGain} is the value of {@code edits} times the probability of success. */
  record Plan(List<Edit> edits, double expectedGain) {
    private double getValue() {
      return edits.stream().mapToDouble(Edit::value).sum();
    }

    private Set<Long> getKeys() {
      return edits.stream().map(Edit::key).collect(Collectors.toCollection(TreeSet::new));
    }
  }

  private record Failure(Set<Long> editKeys, double survivalProbability) {}

  private final RandomStream random = new RandomStream(0, "shrinker", 0);
  private final List<Failure> failures = new ArrayList<>();
  private final boolean isBounded;
  private int earlierFailureCount;
  private double maxValue = Double.POSITIVE_INFINITY;

  /**
   * The risks assume that a finding needs few of the edited items. If it needs many, all large
   * plans fail. So with {@code isBounded}, each failure makes the next plan smaller.
   */
  EditPlanner(boolean isBounded) {
    this.isBounded = isBounded;
  }

  private void limitValue(double value) {
    maxValue = isBounded ? Math.max(1, value) : maxValue;
  }

  /** {@code stepCount} is that of the run that {@code plan} edited. */
  void recordFailure(Plan plan, int stepCount) {
    limitValue(plan.getValue() * FAILURE_VALUE_FACTOR);
    failures.add(
        new Failure(
            plan.getKeys(), MAX_SURVIVAL_PROBABILITY / (1 + stepCount / HALF_SURVIVAL_STEP_COUNT)));
  }

  void recordSuccess(Plan plan) {
    limitValue(Math.max(1, plan.getValue()) * SUCCESS_VALUE_FACTOR);
    earlierFailureCount = failures.size();
  }

  /** Returns whether the edits of {@code plan} have already failed on the current run. */
  boolean hasFailed(Plan plan) {
    return failures.stream()
        .skip(earlierFailureCount)
        .map(Failure::editKeys)
        .anyMatch(plan.getKeys()::equals);
  }

  /** Returns the best subset of {@code edits}, which are all that the current run allows. */
  Plan planTrial(List<Edit> edits) {
    double[] risks = computeRisks(edits);
    List<Integer> order =
        IntStream.range(0, edits.size())
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    index -> risks[index] / (1 - risks[index]) / edits.get(index).value()))
            .toList();
    List<Edit> chosen = new ArrayList<>();
    double value = 0;
    double probability = 1;
    for (int index : order) {
      Edit edit = edits.get(index);
      if ((value + edit.value()) * (1 - risks[index]) > value
          && (chosen.isEmpty() || Math.round(value + edit.value() - maxValue) <= 0)) {
        chosen.add(edit);
        value += edit.value();
        probability *= 1 - risks[index];
      }
    }
    Plan best = new Plan(chosen, value * probability);
    for (int index : order) {
      double gain = edits.get(index).value() * (1 - risks[index]);
      best = gain > best.expectedGain() ? new Plan(List.of(edits.get(index)), gain) : best;
    }
    return best;
  }

  /** An edit that has since succeeded no longer explains a failure, so the others must. */
  private double[] computeRisks(List<Edit> edits) {
    // With noise, each further trial is another chance that a shifted schedule shows the finding.
    double noiseRange =
        NOISE_RANGE
            * Math.min(1, (failures.size() - earlierFailureCount) / FULL_NOISE_FAILURE_COUNT);
    double[] risks = new double[edits.size()];
    Map<Long, Integer> indexesByKey = new HashMap<>();
    for (int index = 0; index < risks.length; index++) {
      double risk = edits.get(index).risk();
      double odds = risk / (1 - risk) * StrictMath.exp(noiseRange * (random.nextDouble() - 0.5));
      risks[index] = odds / (1 + odds);
      indexesByKey.put(edits.get(index).key(), index);
    }
    for (int failureIndex = 0; failureIndex < failures.size(); failureIndex++) {
      Failure failure = failures.get(failureIndex);
      double successProbability =
          failure.survivalProbability()
              * (failureIndex < earlierFailureCount ? EARLIER_FAILURE_FACTOR : 1);
      List<Integer> indexes = new ArrayList<>();
      for (Long key : failure.editKeys()) {
        Integer index = indexesByKey.get(key);
        if (index != null) {
          indexes.add(index);
          successProbability *= 1 - risks[index];
        }
      }
      for (int index : indexes) {
        risks[index] /= 1 - successProbability;
      }
    }
    return risks;
  }
}
