package io.crashpoint.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.device.PagePool;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.fault.FaultPolicy;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartedStepsTest {
  @Test
  void reseedingChangesTheDrawsOfTheCurrentAndLaterSteps() {
    List<Long> first = drawAroundReseeding(1);
    List<Long> second = drawAroundReseeding(3);

    assertThat(first.get(0)).isEqualTo(second.get(0));
    assertThat(first.subList(1, 3)).doesNotContainAnyElementsOf(second);
  }

  @Test
  void aRunCountsOnlyTheRepetitionsOfACycleThatItHasMade() {
    RunContext context =
        FakeRuns.createContext("steps: [start_cycle, {write: 20}, {repeat_cycle: 2}, {write: 1}]");
    StartedSteps steps = context.startedSteps();
    assertThat(steps.countOperations()).as("the bound of a probe").isGreaterThan(128 * 20);

    steps.setCount(4);
    assertThat(steps.countOperations()).isEqualTo(21);
    for (int index = 0; index < 70; index++) {
      steps.countCall();
    }
    assertThat(steps.countOperations()).isEqualTo(70);
  }

  @Test
  void reseedingChangesTheDrawsOfARecoveringAndOfARestartedNode() {
    List<Long> first = drawAtStarts(1);

    assertThat(first).hasSize(2).doesNotContainAnyElementsOf(drawAtStarts(3));
  }

  /** Reseeds at the first event, and returns the library's first draw in each incarnation. */
  private static List<Long> drawAtStarts(long salt) {
    List<Long> draws = new ArrayList<>();
    FakeTarget adapter =
        new FakeTarget(environment -> draws.add(environment.getRandom().nextLong()));
    RunContext context =
        RunContext.create(
            FakeRuns.TARGET.withTarget(adapter),
            FakeRuns.createScenario("steps: [settle, {crash: A}, {wait: 1s}]"),
            new PagePool(0));
    RunListener listener =
        new RunListener() {
          @Override
          public void onEvent(
              long timeMicros, int node, int incarnation, long sequence, Event event) {
            if (context.startedSteps().getSalt() == 0) {
              context.startedSteps().reseedDraws(salt);
            }
          }
        };
    Simulation.runScenario(context, listener, FaultPolicy.NONE, /* keepGoing= */ false);
    return draws;
  }

  private static List<Long> drawAroundReseeding(long salt) {
    RunContext context = FakeRuns.createContext("steps: [elect, settle]");
    KeyedRandom random = context.createKeyedRandom("test", 0, 16);
    context.startedSteps().setCount(1);
    long before = random.drawNumber(0);
    context.startedSteps().reseedDraws(salt);
    long after = random.drawNumber(0);
    context.startedSteps().setCount(2);
    return List.of(before, after, random.drawNumber(0));
  }
}
