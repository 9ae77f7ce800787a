package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A new voter must be promoted after its catch-up, and not before. */
class VoterChangeProgressIT {
  @Test
  void reportsPromotionBeforeCatchUp() {
    String script =
        """
        steps: [{elect: A}, {write: 3}, {isolate: C}, {isolate: D},
          {change_voters: {to: [A, B, C, D], until: requested}}, {wait: 1s}, {settle_majority: [C, D]}]
        """;
    Path mutant = Launcher.buildMutant("public-reports/raft-5/voter-promoted-before-catch-up");

    assertThat(ScriptRuns.runScript(script).verdict()).isEqualTo(Verdict.PASS);
    assertThat(ScriptRuns.runScript(script, mutant).failureSite())
        .isEqualTo("the leader made a node a voter before it had caught up");
  }

  @Test
  void handledIoErrorDoesNotExemptAPromotionBeforeCatchUp() {
    String script =
        """
        cluster: {voters: 3, spares: 1},
        steps: [{elect: A}, {write: 4}, {snapshot: A}, {write: 4}, {snapshot: A}, {wait: 3s}, {write: 4},
          {isolate: D}, {change_voters: {to: [A, B, C, D], until: requested}}, {wait: 1s}],
        addressed_faults: [{node: A, phase: leader, role: snapshot/N.snapshot, call: delete, kind: eio}]
        """;
    Path mutant =
        Launcher.buildMutant(
            "check-examples/exception-long-after-handled-error",
            "public-reports/raft-5/voter-promoted-before-catch-up");

    assertThat(ScriptRuns.runScript(script, mutant).failureSite())
        .isEqualTo("the leader made a node a voter before it had caught up");
  }

  @Test
  void acceptsPromotionAtTheCommitIndexOfTheRequest() {
    String script =
        """
        steps: [{elect: A}, {write: 3}, {write: {count: 200, wait: false}}, {change_voters: [A, B, C, D]}]
        """;
    Path library = Launcher.buildMutant("legal/voter-promoted-at-commit-index");

    assertThat(ScriptRuns.runScript(script, library).verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void reportsPromotionThatWaitsForAWrite() {
    String script =
        """
        library: {retained_entries: 0, segment_bytes: 128},
        steps: [{elect: A}, {write: 5}, {change_learners: D}, {catch_up: all}, {wait: 1s}, {isolate: D},
          {write: 20}, {snapshot: A}, {heal: D}, {catch_up: D}, {change_voters: [A, B, C, D]}]
        """;
    Path mutant = Launcher.buildMutant("check-examples/promotion-not-evaluated-after-install");

    assertThat(ScriptRuns.runScript(script).verdict()).isEqualTo(Verdict.PASS);
    assertThat(ScriptRuns.runScript(script, mutant).failureSite())
        .isEqualTo("the requested voter change did not commit in an idle cluster");
  }

  @Test
  void acceptsLibraryThatAbandonsEverySlowCatchUp() {
    String script =
        """
        snapshot: {bytes: 2MB, chunk_bytes: 4KiB}, network: {delay: 8ms},
        library: {catch_up_election_timeouts: 3, pipeline_depth: 1, retained_entries: 0, segment_bytes: 128},
        steps: [{elect: A}, {write: 20}, {snapshot: all}, {change_voters: {to: [A, B, C, D], optional: true}}]
        """;

    assertThat(
            ScriptRuns.runScript(script, Launcher.buildMutant("legal/fixed-catch-up-deadline"))
                .verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void acceptsAbandonedCatchUpOfANodeThatLacksOnlyConfigurationEntries() {
    String script =
        """
        cluster: {voters: 3, spares: 3}, snapshot: {bytes: 200KB, chunk_bytes: 1KiB, interval: 2}, network: {delay: 8ms},
        library: {catch_up_election_timeouts: 3, pipeline_depth: 1, retained_entries: 0, segment_bytes: 128},
        steps: [{elect: A}, {write: 5}, {change_learners: [D, E, F]}, {catch_up: all},
          {change_learners: [E, F]}, {change_learners: E}, {change_learners: F}, {change_learners: E},
          {snapshot: A}, {wait: 1s}, {change_voters: {to: [A, B, C, D], optional: true}}]
        """;

    assertThat(
            ScriptRuns.runScript(script, Launcher.buildMutant("legal/fixed-catch-up-deadline"))
                .verdict())
        .isEqualTo(Verdict.PASS);
  }
}
