package io.crashpoint.triage.location;

import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Script;
import io.crashpoint.scenario.step.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Small edits of a scenario. */
public final class NeighbourScenarios {
  private static final int RESEEDED_RUN_COUNT = 12;
  private static final int MAX_REMOVED_STEP_COUNT = 16;

  private NeighbourScenarios() {}

  /** Returns {@code scenario} with other seeds, and so with other delays and commands. */
  public static List<Scenario> listReseeded(Scenario scenario) {
    return IntStream.rangeClosed(1, RESEEDED_RUN_COUNT)
        .mapToObj(offset -> reseedScenario(scenario, offset))
        .toList();
  }

  static Scenario reseedScenario(Scenario scenario, int seedOffset) {
    return editScenario(scenario, seedOffset, scenario.steps(), scenario.faults());
  }

  /** Returns {@code scenario} without each fault, and without each late step. */
  static List<Scenario> listReduced(Scenario scenario) {
    List<Scenario> neighbours = new ArrayList<>();
    for (int index = 0; index < scenario.faults().size(); index++) {
      neighbours.add(
          editScenario(scenario, 0, scenario.steps(), removeElement(scenario.faults(), index)));
    }
    int lastIndex = scenario.steps().size() - 1;
    for (int index = Math.max(0, lastIndex - MAX_REMOVED_STEP_COUNT); index < lastIndex; index++) {
      neighbours.add(
          editScenario(scenario, 0, removeElement(scenario.steps(), index), scenario.faults()));
    }
    return neighbours;
  }

  private static Scenario editScenario(
      Scenario scenario, long seedOffset, List<Step> steps, List<Fault> faults) {
    return new Scenario(
        scenario.seed() + seedOffset,
        scenario.settings(),
        scenario.library(),
        steps,
        Script.NONE,
        faults,
        scenario.masks());
  }

  private static <T> List<T> removeElement(List<T> elements, int index) {
    List<T> remaining = new ArrayList<>(elements);
    remaining.remove(index);
    return remaining;
  }
}
