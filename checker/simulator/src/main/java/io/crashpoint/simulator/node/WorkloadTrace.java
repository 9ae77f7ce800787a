package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.application.Observation;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.application.WorkloadProblem;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a workload's state did in a probe. It is a function of the disk, and is judged later. */
public record WorkloadTrace(
    LoadedTarget target, Scenario scenario, Map<Integer, List<Observation>> observationsByGroup) {
  /** Returns the first way in which the state broke {@code obligation}, or null. */
  public @Nullable WorkloadProblem findProblem(WorkloadObligation obligation) {
    return findProblem(0, obligation);
  }

  @Nullable WorkloadProblem findProblem(int groupNumber, WorkloadObligation obligation) {
    return observationsByGroup.getOrDefault(groupNumber, List.of()).stream()
        .map(obligation::findProblem)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
