package io.crashpoint.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunFinding;
import io.crashpoint.model.Answer;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BuildComparisonTest {
  private static final long KNOWN_CONTEXT = 1;
  private static final long OTHER_CONTEXT = 2;

  private static RunFinding createRun(long context, long eventCount) {
    Violation violation =
        new Violation(
            Rule.DURABLE_ENTRY_LOST,
            0,
            1,
            0,
            "",
            "",
            Answer.UNKNOWN,
            Answer.UNKNOWN,
            "",
            "",
            "",
            "");
    return new RunFinding("id", context, "symptom", violation, "seed", 0, eventCount);
  }

  @Test
  void aLongRunIsTestedIfTheEarlierBuildHasNotShownItsContext() {
    List<RunFinding> runs =
        List.of(
            createRun(OTHER_CONTEXT, 900),
            createRun(OTHER_CONTEXT, 800),
            createRun(KNOWN_CONTEXT, 4),
            createRun(KNOWN_CONTEXT, 3),
            createRun(KNOWN_CONTEXT, 2),
            createRun(KNOWN_CONTEXT, 1));

    assertThat(BuildComparison.selectTestedRuns(runs, Set.of(KNOWN_CONTEXT)))
        .map(RunFinding::eventCount)
        .containsExactly(1L, 2L, 3L, 800L);
  }
}
