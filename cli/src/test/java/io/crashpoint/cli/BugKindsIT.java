package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each script passes on the good library, and shows one bug of a build that has all of them. */
class BugKindsIT {
  /** {@code script} is the content of a YAML flow mapping. */
  record Case(String patch, String expectedText, String script) {}

  @TempDir Path directory;

  static Stream<Case> listCases() {
    return Stream.of(
        new Case(
            "kinds/leader-without-responses-stays",
            "a connected majority saved no write",
            """
          steps: [{elect: A}, {write: 3}, {wait: 1s}, {block: {to: A}}, {settle_majority: A}]
          """),
        new Case(
            "kinds/transfer-vote-request-not-marked",
            "the requested leadership transfer",
            "steps: [{write: 3}, check_steady_state]"),
        new Case(
            "kinds/lagging-learner-gets-no-snapshot",
            "D stalled",
            """
          steps: [{elect: A}, {change_learners: D}, {write: 3}, {wait: 1s}, {isolate: D}, {write: 9},
            {snapshot: [A, B, C]}]
          """),
        new Case(
            "kinds/wire-entry-count-has-8-bits",
            "Encoding.getLength",
            """
          network: {encoded: true}, library: {max_batch_entries: 256},
          steps: [{elect: A}, {write: 3}, {isolate: B}, {write: 200}]
          """),
        new Case(
            "kinds/foreign-file-read-as-segment",
            "checksum mismatch in 32 bytes",
            "disk: {foreign_files: true}, steps: [{write: 1}]"),
        new Case(
            "kinds/short-file-read-not-continued",
            "checksum mismatch in the block",
            "disk: {short_reads: true}, steps: [{write: 3}, {snapshot: B}, {crash: B}]"),
        new Case(
            "kinds/snapshot-interval-compared-for-equality",
            "no snapshot at its interval",
            "snapshot: {interval: 7}, steps: [{elect: A}, {burst: 60}, check_steady_state]"),
        new Case(
            "kinds/command-without-bytes-skipped",
            "wrong-apply",
            "traffic: {degenerate_percent: 60}, steps: [{write: 60}]"),
        new Case(
            "reported-3/catch-up-never-times-out",
            "left a request pending",
            """
          steps: [{elect: A}, {write: 3}, {isolate: D},
            {change_voters: {to: [A, B, C, D], until: requested}}, {settle_majority: D}]
          """),
        new Case(
            "reported-2/recovery-writes-before-freeing-space",
            "before it deleted obsolete files",
            """
          snapshot: {bytes: 20KB},
          steps: [{elect: A}, {write: 3}, {snapshot: B}, {write: 3}, {snapshot: B},
            {limit_disk: B}, {crash: B}, {wait: 1s}]
          """),
        new Case(
            "reported-2/sender-checksums-damaged-snapshot-block",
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
    String profiles =
        listCases()
            .map(
                testCase ->
                    "{name: "
                        + Path.of(testCase.patch()).getFileName()
                        + ", "
                        + testCase.script()
                        + "}")
            .collect(Collectors.joining(","));
    Path config = launcher.writeFile("config.yaml", "{runs: 15, profiles: [" + profiles + "]}");

    launcher.runCommand("check", config, "--output", "good").assertStatus(0);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void scriptShowsItsBug(Case testCase) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path script = launcher.writeFile("script.yaml", "{" + testCase.script() + "}");
    Path mutant = Launcher.buildMutant(listCases().map(Case::patch).toArray(String[]::new));

    assertThat(launcher.runCommand("replay", script, "--library", mutant).assertStatus(1).output())
        .contains(testCase.expectedText());
  }
}
