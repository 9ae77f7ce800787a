package io.crashpoint.simulator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.simulator.run.WorkBudget;
import io.crashpoint.trace.Event;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BacklogTest {
  private static final long WINDOW_MICROS = 1_000;

  private final RunContext context = FakeRuns.createContext("steps: [settle]");
  private final WorkBudget budget = new WorkBudget(context);
  private final Backlog backlog = new Backlog(context, budget.getProgress(), 2, WINDOW_MICROS);

  @Test
  void onlyTheFirstApplyOfAnExistingCommandShrinksIt() {
    assertThat(Stream.of(1, 1, 2, 3).map(this::isShrunkByApply))
        .containsExactly(true, false, true, false);
  }

  private boolean isShrunkByApply(int index) {
    context.queue().advanceTime(WINDOW_MICROS);
    budget.chargeEvent(0, new Event.Applied(index, 1, 1));
    backlog.sampleProgress(List::of);
    return backlog.isShrinking();
  }
}
