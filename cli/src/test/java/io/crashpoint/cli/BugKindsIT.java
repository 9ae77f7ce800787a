package io.crashpoint.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each script passes on the good library, and shows one bug of a build that has all of them. */
class BugKindsIT {
  @TempDir Path directory;

  static Stream<ScriptedMutant> listCases() {
    return Stream.of(
        new ScriptedMutant(
            "check-examples/leader-without-responses-stays",
            "a connected majority saved no write",
            """
          steps: [{elect: A}, {write: 3}, {wait: 1s}, {block: {to: A}}, {settle_majority: A}]
          """),
        new ScriptedMutant(
            "check-examples/transfer-vote-request-not-marked",
            "the requested leadership transfer",
            "steps: [{write: 3}, check_steady_state]"),
        new ScriptedMutant(
            "check-examples/lagging-learner-gets-no-snapshot",
            "D stalled",
            """
          steps: [{elect: A}, {change_learners: D}, {write: 3}, {wait: 1s}, {isolate: D}, {write: 9},
            {snapshot: [A, B, C]}]
          """),
        new ScriptedMutant(
            "check-examples/wire-entry-count-has-8-bits",
            "Encoding.getLength",
            """
          network: {encoded: true}, library: {max_batch_entries: 256},
          steps: [{elect: A}, {write: 3}, {isolate: B}, {write: 200}]
          """),
        new ScriptedMutant(
            "check-examples/foreign-file-read-as-segment",
            "checksum mismatch in 32 bytes",
            "disk: {foreign_files: true}, steps: [{write: 1}]"),
        new ScriptedMutant(
            "check-examples/short-file-read-not-continued",
            "checksum mismatch in the block",
            "disk: {short_reads: true}, steps: [{write: 3}, {snapshot: B}, {crash: B}]"),
        new ScriptedMutant(
            "check-examples/snapshot-interval-compared-for-equality",
            "no snapshot at its interval",
            "snapshot: {interval: 7}, steps: [{elect: A}, {burst: 60}, check_steady_state]"),
        new ScriptedMutant(
            "check-examples/command-without-bytes-skipped",
            "wrong-apply",
            "traffic: {degenerate_percent: 60}, steps: [{write: 60}]"),
        new ScriptedMutant(
            "public-reports/raft-3/catch-up-never-times-out",
            "left a request pending",
            """
          steps: [{elect: A}, {write: 3}, {isolate: D},
            {change_voters: {to: [A, B, C, D], until: requested}}, {settle_majority: D}]
          """),
        new ScriptedMutant(
            "public-reports/raft-2/recovery-writes-before-freeing-space",
            "before it deleted obsolete files",
            """
          snapshot: {bytes: 20KB},
          steps: [{elect: A}, {write: 3}, {snapshot: B}, {write: 3}, {snapshot: B},
            {limit_disk: B}, {crash: B}, {wait: 1s}]
          """),
        new ScriptedMutant(
            "public-reports/raft-2/sender-checksums-damaged-snapshot-block",
            "damaged snapshot bytes",
            """
          disk: {model: corrupt}, snapshot: {bytes: 20KB},
          steps: [{elect: A}, {write: 3}, {isolate: B}, {write: 9}, {snapshot: A},
            {damage_disk: A}, {damage_disk: A}, {damage_disk: A}, {damage_disk: A}, {damage_disk: A}, {damage_disk: A}]
          """));
  }

  @Test
  void goodLibraryPassesEveryScript() throws IOException {
    Launcher launcher = new Launcher(directory);
    String profiles = ScriptedMutant.formatProfiles(listCases());
    Path config = launcher.writeFile("config.yaml", "{runs: 15, profiles: " + profiles + "}");

    launcher.runCommand("check", config, "--output", "good").assertStatus(0);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void scriptShowsItsBug(ScriptedMutant testCase) throws IOException {
    Path mutant =
        Launcher.buildMutant(listCases().map(ScriptedMutant::patch).toArray(String[]::new));

    testCase.assertViolation(new Launcher(directory), mutant);
  }
}
