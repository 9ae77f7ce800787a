package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run that cannot show a finding's bug is no evidence that the build lacks it. */
@Tag("long")
class MissingEvidenceIT {
  private static final String BUG = "ack-before-log-sync";
  private static final String CAMPAIGN =
      "runs: 20\nsteps: [{write: 3}, {crash: B}, {restart: B}, {elect: B}]\n";

  @TempDir Path directory;

  /** The stall is undecided, because the library lacks the settings for a check under load. */
  @Test
  void anUndecidedRerunOfAnyRuleFailsTheNight() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile(
        "first/summary.json",
        "{\"version\": 1, \"target\": \"raft\", \"findings\": [{\"id\": \"old\"}]}");
    launcher.writeFile(
        "first/findings/old.yaml",
        Launcher.CURRENT_VERSION
            + """
            finding: {id: old, rule: cannot-restart}
            scenario_seed: 1
            network: {bandwidth: 30KB}
            snapshot: {bytes: 300KB}
            library: {catch_up_election_timeouts: 10}
            steps: [{elect: A}, {write: 5}, {snapshot: all}, {settle_under_load: [A, B, D]}]
            """);
    launcher.writeFile("idle.yaml", "runs: 1\nsteps: [{write: 1}]\nstrategy: random\n");

    assertThat(
            launcher
                .runCommand(
                    "check",
                    "idle.yaml",
                    "--baseline",
                    "first",
                    "--library",
                    Launcher.buildMutant("legal/fixed-catch-up-deadline"))
                .assertStatus(3)
                .output())
        .contains("rerun of old");
  }

  @Test
  void theBugOfAnEarlierBuildDoesNotExcuseItsReturn() throws IOException {
    Launcher launcher = new Launcher(directory);
    Path release = Launcher.buildMutant(BUG);
    launcher.writeFile("gate.yaml", CAMPAIGN + "cluster: {upgrade_from: [0, 1]}");

    launcher
        .runCommand(
            "check",
            "gate.yaml",
            "--library",
            release,
            "--against",
            "raft",
            "--upgrade-from",
            release)
        .assertStatus(1);

    launcher
        .runCommand("check", "gate.yaml", "--upgrade-from", release, "--output", "night")
        .assertStatus(1);
    assertThat(launcher.readSummary("night").get("findings").findValuesAsText("signature"))
        .isNotEmpty()
        .allMatch(signature -> signature.endsWith(", with an earlier build"));
  }

  @Test
  void aBugOfTheBuildUnderTestIsNotAttributedToAnEarlierBuild() throws IOException {
    Launcher launcher = new Launcher(directory);
    launcher.writeFile("night.yaml", "version: 1\nruns: 150");

    launcher
        .runCommand(
            "check",
            "night.yaml",
            "--library",
            Launcher.buildMutant("snapshot-published-unsynced"),
            "--upgrade-from",
            LifecycleIT.findLibrary(),
            "--output",
            "night")
        .assertStatus(1);

    assertThat(launcher.readSummary("night").get("findings").findValuesAsText("signature"))
        .filteredOn(signature -> signature.startsWith("unsynced-write"))
        .isNotEmpty()
        .noneMatch(signature -> signature.endsWith(", with an earlier build"));
  }

  @Test
  void aPassWithoutAPropertyThatTheTargetMayReadIsNoFix() throws IOException {
    Path target = RaftVariantBundle.createBundle(directory, PropertyReadingTarget.class);
    Launcher recorder =
        new Launcher(
            directory,
            Map.of(
                "JAVA_OPTS",
                "-Xmx1g -XX:TieredStopAtLevel=1 -Dreplica.fast=true -Dstore.strict=true -Dci.job=41"));
    recorder.writeFile(
        "campaign.yaml",
        "runs: 1\nstrategy: random\nsteps: [{write: 1}, {crash: {nodes: B, kind: process-kill}}, {restart: B}]");
    recorder
        .runCommand("check", "campaign.yaml", "--target", target, "--fail-fast", "--output", "out")
        .assertStatus(1);
    String file =
        "out/findings/" + recorder.readSummary("out").at("/findings/0/id").asText() + ".yaml";
    Launcher launcher = new Launcher(directory);

    assertThat(
            launcher
                .runCommand(
                    "replay",
                    file,
                    "--library",
                    Launcher.buildMutant("legal/leader-steps-down-late"))
                .assertStatus(3)
                .output())
        .contains("the system properties [replica.fast, store.strict]");
    // A build that no longer names an option may compute its name.
    launcher.runCommand("replay", file, "--target", "raft").assertStatus(3);
    recorder.runCommand("replay", file, "--target", "raft").assertStatus(0);
  }

  /** No class file holds the name strict_mode. */
  @Test
  void aPassWithoutAPropertyWithAComputedNameIsNoFix() throws IOException {
    String condition = "Boolean.getBoolean(\"STRICT_MODE\".toLowerCase(java.util.Locale.ROOT))";

    assertThat(replayWithoutProperty(condition).assertStatus(3).output())
        .contains("the system properties [strict_mode]");
  }

  @Test
  void aPassWithoutAnIteratedPropertyIsNoFix() throws IOException {
    String condition =
        "System.getProperties().stringPropertyNames().stream().anyMatch(\"STRICT_MODE\"::equalsIgnoreCase)";

    assertThat(replayWithoutProperty(condition).assertStatus(3).output())
        .contains("the system properties [strict_mode]");
  }

  /** The library looks up ci.job too, whose value has no effect. */
  @Test
  void aPropertyThatALoopOnlyCopiesPreventsNoFix() throws IOException {
    String loop = "System.getProperties().stringPropertyNames().stream().map(System::getProperty)";
    Launcher first = createJobLauncher(41);
    String file = recordFinding(first, loop + ".toList().size() > 0");
    Path fixedLibrary = first.buildFailingRecovery(loop + ".toList().isEmpty()");

    createJobLauncher(42).runCommand("replay", file, "--library", fixedLibrary).assertStatus(0);
  }

  /** The library has its bug only on the JDK that the file names, which is not the running one. */
  @Test
  void aPassOnAnotherJdkIsNoFix() throws IOException {
    int release = Runtime.version().feature();
    String condition = "Runtime.version().feature() == ";
    Launcher launcher = new Launcher(directory);
    String file = recordFinding(launcher, condition + release);
    launcher.writeFile(
        "other-jdk.yaml",
        Files.readString(directory.resolve(file))
            .replaceFirst("(?m)^( +jdk: ).*", "$1" + (release + 1)));
    Path library = launcher.buildFailingRecovery(condition + (release + 1));

    assertThat(
            launcher
                .runCommand("replay", "other-jdk.yaml", "--library", library)
                .assertStatus(3)
                .output())
        .contains("found on JDK " + (release + 1));
    launcher.runCommand("replay", file, "--library", library).assertStatus(0);
    // This build cannot tell the two releases apart.
    launcher.runCommand("replay", "other-jdk.yaml", "--target", "raft").assertStatus(0);
  }

  private Launcher createJobLauncher(int jobNumber) {
    return new Launcher(
        directory,
        Map.of(
            "JAVA_OPTS",
            "-Xmx1g -XX:TieredStopAtLevel=1 -Dstrict_mode=true -Dci.job=" + jobNumber));
  }

  /** Returns the finding file of a library whose recovery fails if {@code condition} holds. */
  private static String recordFinding(Launcher recorder, String condition) throws IOException {
    recorder.writeFile("campaign.yaml", "runs: 1\nstrategy: random\nsteps: [elect]");
    Path library = recorder.buildFailingRecovery(condition);
    recorder
        .runCommand(
            "check", "campaign.yaml", "--library", library, "--fail-fast", "--output", "out")
        .assertStatus(1);
    return "out/findings/" + recorder.readSummary("out").at("/findings/0/id").asText() + ".yaml";
  }

  /** Replays a finding that needs {@code condition} on another build that still has its bug. */
  private Launcher.Result replayWithoutProperty(String condition) throws IOException {
    Launcher recorder = createJobLauncher(41);
    String file = recordFinding(recorder, condition);
    Path laterLibrary = recorder.buildFailingRecovery("entries != null && " + condition);
    return new Launcher(directory).runCommand("replay", file, "--library", laterLibrary);
  }

  @Test
  void aReplayCommandRepeatsAPropertyWhosePrefixTheJdkAlsoUses() throws IOException {
    Launcher launcher =
        new Launcher(
            directory,
            Map.of(
                "JAVA_OPTS",
                "-Xmx1g -XX:TieredStopAtLevel=1 -Dfile.sync=false -Dfile.encoding=UTF-8"));
    launcher.writeFile("campaign.yaml", CAMPAIGN);

    launcher
        .runCommand(
            "check",
            "campaign.yaml",
            "--library",
            Launcher.buildMutant(BUG),
            "--fail-fast",
            "--output",
            "out")
        .assertStatus(1);

    assertThat(launcher.readSummary("out").at("/findings/0/replay").asText())
        .contains("-Dfile.sync=")
        .doesNotContain("file.encoding");
  }
}
