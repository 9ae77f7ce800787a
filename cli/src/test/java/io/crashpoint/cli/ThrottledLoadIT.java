package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.simulator.RunOutcome;
import org.junit.jupiter.api.Test;

class ThrottledLoadIT {
  /**
   * MicroRaft restarts a transfer at each snapshot, and this store keeps every snapshot. It should
   * be a violation: see journal/bugs/load-throttle-hides-stall-with-small-snapshots.md.
   */
  @Test
  void transferThatFinishesOnlyAtAReducedLoadIsInconclusiveBecauseOfOpenBug() {
    String script =
        """
        snapshot: {bytes: 2MB, chunk_bytes: 20KiB}, network: {bandwidth: 800KB},
        steps: [{elect: A}, {write: 1}, {isolate: C}, {write: 150}, {snapshot: A}, settle_under_load]
        """;
    try (Build build = ScriptRuns.loadBuild("microraft")) {
      RunOutcome outcome = ScriptRuns.runScript(build, script);

      assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(outcome.message()).contains("a load that was reduced");
      assertThat(outcome.statistics().getPreconditions())
          .doesNotContain(Precondition.LOAD_CATCH_UP);
    }
  }
}
