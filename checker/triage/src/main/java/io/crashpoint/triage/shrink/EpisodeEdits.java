package io.crashpoint.triage.shrink;

import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists the edits that remove whole episodes of a run. An episode is a sequence of steps that ends
 * with a connected cluster. A finding mostly needs one or two episodes, and most of their steps.
 */
final class EpisodeEdits {
  private static final int MIN_EPISODE_STEP_COUNT = 4;
  private static final double EXPECTED_EPISODE_COUNT = 1.6;
  private static final double MAX_RISK = 0.8;
  private static final double MEMBERSHIP_RISK = 0.25;

  private final Trial trial;
  private final List<Step> steps;
  private final List<Reduction.KeptStep> keptSteps;
  private final List<Edit> edits = new ArrayList<>();

  private EpisodeEdits(Trial trial) {
    this.trial = trial;
    keptSteps = trial.getReduction().keptSteps();
    steps =
        trial.scenario().steps().subList(0, Math.min(keptSteps.size(), trial.lastStepIndex() + 1));
  }

  static List<Edit> listEdits(Trial trial) {
    EpisodeEdits generator = new EpisodeEdits(trial);
    generator.addEdits();
    return generator.edits;
  }

  private void addEdits() {
    List<Integer> bounds = listBounds();
    int episodeCount = bounds.size() - 1;
    if (episodeCount < 3) {
      return;
    }
    double totalWeight = 0;
    for (int distance = 1; distance <= episodeCount; distance++) {
      totalWeight += 1.0 / distance;
    }
    for (int episode = 0; episode < episodeCount; episode++) {
      addEpisodeEdits(
          bounds.get(episode),
          bounds.get(episode + 1),
          Math.min(MAX_RISK, EXPECTED_EPISODE_COUNT / (episodeCount - episode) / totalWeight));
    }
  }

  /** Returns the position at which each episode starts, and then the number of steps. */
  private List<Integer> listBounds() {
    List<Integer> bounds = new ArrayList<>(List.of(0));
    boolean isPartitioned = false;
    for (int position = 1; position < steps.size(); position++) {
      Step step = steps.get(position - 1);
      boolean heals =
          step instanceof Step.Settle || (step instanceof Step.Heal heal && heal.nodes().all());
      isPartitioned =
          step instanceof Step.Isolate
              || step instanceof Step.Block
              || (isPartitioned && !heals && !(step instanceof Step.Heal));
      if (!isPartitioned
          && (heals || step instanceof Step.Write)
          && !(steps.get(position) instanceof Step.Write)
          && position - bounds.get(bounds.size() - 1) >= MIN_EPISODE_STEP_COUNT) {
        bounds.add(position);
      }
    }
    bounds.add(steps.size());
    return bounds;
  }

  /** Later episodes name the members, so a change of them is an edit of its own. */
  private void addEpisodeEdits(int start, int end, double risk) {
    List<Integer> indexes = new ArrayList<>();
    for (int position = start; position < end; position++) {
      int index = keptSteps.get(position).index();
      if (steps.get(position) instanceof Step.ChangeVoters
          || steps.get(position) instanceof Step.ChangeLearners) {
        edits.add(
            new Edit(
                Digests.combine(1, index),
                2,
                Math.max(risk, MEMBERSHIP_RISK),
                candidate -> candidate.keptSteps.remove(index)));
      } else {
        indexes.add(index);
      }
    }
    if (indexes.isEmpty()) {
      return;
    }
    int firstIndex = keptSteps.get(start).index();
    int lastIndex = keptSteps.get(end - 1).index();
    edits.add(
        new Edit(
            Digests.combine(0, lastIndex),
            indexes.size(),
            risk,
            candidate -> {
              indexes.forEach(candidate.keptSteps::remove);
              candidate.removeFaults(firstIndex, lastIndex);
            }));
  }

  /**
   * Puts an election into each gap that {@code candidate} has left in the steps of {@code trial}, if
   * the removed steps changed the leader. The following steps then meet the leader that they met.
   */
  static void restoreLeaders(Trial trial, Candidate candidate) {
    List<Reduction.KeptStep> steps = trial.getReduction().keptSteps();
    int leader = NodeSet.NO_NODE;
    int freeIndex = -1;
    for (int position = 0; position < Math.min(steps.size(), trial.lastStepIndex() + 1); position++) {
      int index = steps.get(position).index();
      if (!candidate.keptSteps.containsKey(index)) {
        freeIndex = index;
        continue;
      }
      int expectedLeader = trial.leadersByStep().get(position);
      if (freeIndex >= 0
          && expectedLeader != leader
          && !(trial.scenario().steps().get(position) instanceof Step.Elect)) {
        candidate.keptSteps.put(freeIndex, new Reduction.KeptStep(freeIndex, 0, expectedLeader));
      }
      freeIndex = -1;
      leader = trial.leadersByStep().getOrDefault(position + 1, expectedLeader);
    }
  }
}
