package io.crashpoint.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.fake.FakeRuns;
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
