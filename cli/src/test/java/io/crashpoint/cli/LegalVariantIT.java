package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import org.junit.jupiter.api.Test;

/** Scripts of situations that the short campaign on each legal variant rarely reaches. */
class LegalVariantIT {
  /**
   * A installs a snapshot over a longer log, and leads again. It reads the entries that C needs
   * after its download from disk, where the old segment has the same indexes.
   */
  @Test
  void logWithAGapSendsNoReplacedEntry() {
    RunOutcome outcome =
        ScriptRuns.runScript(
            """
            snapshot: {bytes: 400KB, chunk_bytes: 1KiB},
            library: {retained_entries: 0, segment_bytes: 4096},
            steps: [{elect: A}, {write: 1}, {isolate: A}, {burst: {count: 30, nodes: A}}, {wait: 50ms},
              {elect: B}, {write: 3}, {snapshot: [B, C]}, {heal: A}, {catch_up: all},
              {elect: A}, {isolate: C}, {write: 3}, {snapshot: A}, {heal: C}, {wait: 100ms},
              {write: 3}, {snapshot: A}, {catch_up: C}]
            """,
            Launcher.buildMutant("legal/log-gap-covered-by-snapshot"));

    assertThat(outcome.verdict()).as("%s", outcome.violation()).isEqualTo(Verdict.PASS);
  }
}
