package io.crashpoint.explorer.finding;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.RunFinding;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.seed.Schedule;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ViolatingRunsTest {
  private static final String CONFIG = "{strategy: random, steps: [{write: 1}]}";

  private final ViolatingRuns runs =
      new ViolatingRuns(TestResults.createCampaign(CONFIG).config(), "compared"::equals);
  private final String seed =
      TestTargets.createExecutor(TestTargets.CORRECT, CONFIG)
          .getScenarioFactory()
          .formatSeed(Schedule.createFresh(0, 1));
  private final Violation violation =
      Objects.requireNonNull(
          TestTargets.executeFirstRun(
                  TestTargets.createExecutor(
                      TestTargets.addStartHook(
                          directory -> {
                            throw new IOException("cannot start");
                          }),
                      CONFIG))
              .violation());

  private void addRuns(String findingId, long context, int runCount) {
    RunFinding finding = new RunFinding(findingId, context, "", violation, seed, 0, 1);
    for (int runId = 0; runId < runCount; runId++) {
      runs.addRun(runId, finding);
    }
  }

  @Test
  void keepsEveryRunOfAComparedFindingAndSamplesTheOthers() {
    addRuns("compared", 0, 5_000);
    addRuns("other", 0, 5_000);

    assertThat(runs.listRuns("compared")).hasSize(5_000);
    assertThat(runs.listRuns("other")).hasSize(2_000);
  }

  @Test
  void keepsALateContextBeyondTheMemoryLimit() {
    addRuns("compared", 1, 200_010);
    addRuns("compared", 2, 1);

    assertThat(runs.listRuns("compared").stream().skip(199_999).map(run -> run.finding().context()))
        .containsExactly(1L, 2L);
  }
}
