package io.crashpoint.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks that show at once what would harm only later, and the slow designs that must pass them.
 */
class LatentDamageIT {
  @TempDir Path directory;

  static Stream<ScriptedMutant> listCases() {
    return Stream.of(
        new ScriptedMutant(
            "public-reports/raft-1/inherited-joint-configuration-never-left",
            "the joint configuration was not left",
            """
          steps: [{elect: A}, {write: 3}, {change_voters: {to: [A, B, D], until: first-committed}},
            {isolate: A}, {crash: A}, {elect: B}]
          """),
        new ScriptedMutant(
            "public-reports/raft-2/failed-transfer-keeps-snapshot-open",
            "the node kept a deleted file open",
            """
          snapshot: {bytes: 100KB}, library: {retained_entries: 0},
          steps: [{elect: A}, {write: 3}, {isolate: B}, {write: 9}, {snapshot: A}, {heal: B},
            {wait: 100ms}, {isolate: B}, {wait: 600ms}, {write: 3}, {snapshot: A}]
          """),
        new ScriptedMutant(
            "check-examples/learner-flag-stale-after-install",
            "a connected majority saved no write",
            """
          library: {retained_entries: 0},
          steps: [{elect: A}, {write: 2}, {change_learners: D}, {write: 1}, {catch_up: all}, {wait: 200ms},
            {isolate: D}, {change_voters: [A, B, D]}, {write: 3}, {snapshot: A}, {heal: D}, settle_successor]
            """),
        new ScriptedMutant(
            "public-reports/raft-4/snapshot-interval-restarts-at-recovery",
            "entries after its snapshot",
            """
            snapshot: {interval: 7}, library: {retained_entries: 40, segment_bytes: 65536},
            steps: [{elect: A}, {write: 1}, start_cycle, {crash: B}, {catch_up: B},
              {repeat_cycle: {count: 2, compact: false}}]
            """));
  }

  @Test
  void legalVariantsPassEveryScript() throws IOException {
    Launcher launcher = new Launcher(directory);
    String profiles = ScriptedMutant.formatProfiles(listCases());
    Path config =
        launcher.writeFile(
            "config.yaml",
            "{runs: 16, network: {replay_percent: 100}, profiles: " + profiles + "}");
    Path library =
        Launcher.buildMutant(
            "legal/joint-configuration-left-late",
            "legal/sent-snapshot-closed-late",
            "legal/campaign-deferred-after-install",
            "legal/automatic-snapshot-deferred-in-new-term",
            "legal/messages-dropped-after-recovery");

    launcher.runCommand("check", config, "--library", library, "--output", "legal").assertStatus(0);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void scriptShowsItsBug(ScriptedMutant testCase) throws IOException {
    Path mutant = Launcher.buildMutant(testCase.patch());

    testCase.assertViolation(new Launcher(directory), mutant);
  }
}
