package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.CampaignRequest;
import io.crashpoint.campaign.InputReader;
import io.crashpoint.campaign.OutputDirectory;
import io.crashpoint.campaign.corpus.CorpusFile;
import io.crashpoint.campaign.gate.Gate;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.local.LocalCampaign;
import io.crashpoint.campaign.remote.FleetCampaign;
import io.crashpoint.campaign.remote.FleetTaskRunner;
import io.crashpoint.model.Verdict;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.report.Usage;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.StoredTask;
import io.crashpoint.task.TaskRunner;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** check --against, on builds of the Raft library. */
@Tag("long")
class GateIT {
  private static final String OLD_BUG = "ack-before-log-sync";
  private static final String NEW_BUG = "vote-term-and-candidate-split";
  private static final String CAMPAIGN =
      "runs: 40\nsteps: [{write: 3}, {crash: B}, {restart: B}, {elect: B}]\n";

  @TempDir Path directory;

  private Launcher launcher;

  @BeforeEach
  void writeCampaign() throws IOException {
    launcher = new Launcher(directory);
    launcher.writeFile("campaign.yaml", CAMPAIGN);
  }

  private Launcher.Result runGate(Object newJar, Object oldBuild, Object... arguments) {
    Stream<Object> fixed =
        Stream.of(
            "check",
            "campaign.yaml",
            "--library",
            newJar,
            "--against",
            oldBuild,
            "--output",
            "gate");
    return launcher.runCommand(Stream.concat(fixed, Stream.of(arguments)).toArray());
  }

  /** Returns "STATUS SIGNATURE: COMPARISON" of each finding. */
  private List<String> listFindings(String outputDirectory) throws IOException {
    return launcher
        .readSummary(outputDirectory)
        .required("findings")
        .valueStream()
        .map(
            finding ->
                "%s %s: %s"
                    .formatted(
                        finding.required("status").asText(),
                        finding.required("signature").asText(),
                        finding.required("comparison").asText()))
        .toList();
  }

  @Test
  void blamesOnlyTheNewBugDespiteAMuteOnOneMachineAndOnAFleet() throws Exception {
    Path newJar = Launcher.buildMutant(OLD_BUG, NEW_BUG);
    Path oldJar = Launcher.buildMutant(OLD_BUG);
    launcher.writeFile(
        "campaign.yaml", CAMPAIGN + "muted: [{signature: '*', reason: all, until: 2999-01-01}]");

    String output = runGate(newJar, oldJar, "--threads", 3).assertStatus(1).output();

    assertThat(listFindings("gate"))
        .anyMatch(line -> line.startsWith("introduced"))
        .anyMatch(line -> line.startsWith("pre-existing"))
        .allMatch(line -> line.startsWith("introduced") == line.contains("-vote"));
    assertThat(output).contains("can hide behind the signature").doesNotContain("muted");
    assertThat(directory.resolve("gate/junit.xml"))
        .content()
        .contains("<failure message=\"introduced: ", "<skipped message=\"pre-existing: ");
    runOnFleet(newJar, oldJar);
    assertThat(listFindings("fleet")).isEqualTo(listFindings("gate"));
  }

  @Test
  void gatesOfOneWorkerShareTheirOldBuild() throws Exception {
    launcher.writeFile("campaign.yaml", CAMPAIGN.replace("40", "8"));
    Path oldJar = Launcher.buildMutant("legal/leader-steps-down-late");
    TaskRunner.Factory worker = new FleetTaskRunner.Provider();
    List<Long> loadedClassCounts = new ArrayList<>();
    for (Path newJar : List.of(Launcher.buildMutant(OLD_BUG), Launcher.buildMutant(NEW_BUG))) {
      ShuffledHost host = runOnFleet(newJar, oldJar);
      // The lowest ids are those of the comparisons, and the old build's search follows them.
      StoredTask oldSearch = host.getTaskBefore(-1_000_000_000);
      try (TaskRunner runner = worker.openCampaign(oldSearch.specification(), host)) {
        long startCount = ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount();
        assertThat(runner.runTask(oldSearch.task(), host).digest())
            .isEqualTo(oldSearch.result().digest());
        loadedClassCounts.add(
            ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount() - startCount);
      }
    }
    assertThat(loadedClassCounts.get(1)).isLessThan(loadedClassCounts.get(0) / 4);
  }

  private ShuffledHost runOnFleet(Path newJar, Path oldJar) throws Exception {
    TargetBundle bundle = TargetBundle.locate(Main.getHome(), "raft", List.of(newJar));
    CampaignRequest request =
        new CampaignRequest(
            ConfigReader.read(directory.resolve("campaign.yaml")),
            new ReplayCommands("crashpoint", null, List.of()),
            null,
            null,
            Path.of("fleet/findings"),
            1,
            null,
            false);
    try (Build build = Build.loadBuild(bundle);
        OutputDirectory output = new OutputDirectory(directory.resolve("fleet"))) {
      CampaignInputs inputs =
          InputReader.addGate(
              build,
              InputReader.readInputs(build, request),
              Gate.locateOldBundle(bundle, List.of(oldJar)));
      ShuffledHost host = new ShuffledHost(directory.resolve("artifacts"), 1);
      output.startCampaign(List.of());
      String id =
          FleetCampaign.submitCampaign(
              host, build, InputReader.runTrials(build, inputs, null), null, null);
      assertThat(FleetCampaign.downloadCampaign(host, id, output, progress -> {}).verdict())
          .isEqualTo(Verdict.VIOLATION);
      return host;
    }
  }

  @Test
  void aRenamedMethodIntroducesNothing() throws IOException {
    Path oldJar = Launcher.buildMutant(OLD_BUG);

    runGate(replaceInJar(oldJar, "writeBatch", "storeBatch"), oldJar).assertStatus(4);

    assertThat(listFindings("gate")).anyMatch(line -> line.matches("pre-existing .*storeBatch.*"));
  }

  /** The status should be 4: see journal/bugs/harmless-changes-are-undecided.md. */
  @Test
  void aRenamedFileIsUndecidedBecauseOfOpenBug() throws IOException {
    Path oldJar = Launcher.buildMutant(OLD_BUG);
    // In a class file, a string constant follows its length.
    Path newJar = replaceInJar(oldJar, "\4.log", "\4.wal");

    runGate(newJar, oldJar, "--runs", 2).assertStatus(3);

    assertThat(listFindings("gate")).anyMatch(line -> line.matches("undecided .*\\.wal.*"));
  }

  /** A {@code replacement} of equal length leaves the class files valid. */
  private Path replaceInJar(Path oldJar, String original, String replacement) throws IOException {
    Path newJar = directory.resolve("renamed.jar");
    try (ZipFile input = new ZipFile(oldJar.toFile());
        ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(newJar))) {
      for (ZipEntry entry : input.stream().toList()) {
        String content =
            new String(input.getInputStream(entry).readAllBytes(), StandardCharsets.ISO_8859_1);
        output.putNextEntry(new ZipEntry(entry.getName()));
        output.write(content.replace(original, replacement).getBytes(StandardCharsets.ISO_8859_1));
      }
    }
    return newJar;
  }

  @Test
  void aBaselineClearsWhatItRecordedOnTheOldBuildButNoRevertedFix() throws IOException {
    Path faultyJar = Launcher.buildMutant(OLD_BUG);
    launcher
        .runCommand("check", "campaign.yaml", "--library", faultyJar, "--output", "night")
        .assertStatus(1);

    runGate(
            Launcher.buildMutant(OLD_BUG, "legal/leader-steps-down-late"),
            faultyJar,
            "--baseline",
            "night")
        .assertStatus(4);
    assertThat(listFindings("gate"))
        .anyMatch(line -> line.contains("the baseline has recorded it"));

    // This campaign cannot find the bug itself.
    launcher.writeFile("campaign.yaml", "runs: 1\nstrategy: random\nsteps: [{write: 1}]\n");
    runGate(faultyJar, "raft", "--baseline", "night").assertStatus(1);
    launcher
        .runCommand("check", "campaign.yaml", "--baseline", "night", "--output", "night")
        .assertStatus(0);
    launcher
        .runCommand("check", "campaign.yaml", "--baseline", "night", "--output", "night")
        .assertStatus(0);
    assertThat(directory.resolve("night/findings")).isEmptyDirectory();
    runGate(faultyJar, "raft", "--baseline", "night").assertStatus(1);
    assertThat(
            runGate(
                    Launcher.buildMutant("legal/leader-steps-down-late"),
                    "raft",
                    "--baseline",
                    "night")
                .assertStatus(0)
                .output())
        .doesNotContain("fixed");
    assertThat(
            launcher
                .runCommand("check", "campaign.yaml", "--baseline", "gate")
                .assertStatus(2)
                .errors())
        .contains("is the output of --against");
  }

  @Test
  void aNightOfAnotherBuildClearsWhatTheOldBuildReplays() throws IOException {
    launcher
        .runCommand(
            "check",
            "campaign.yaml",
            "--library",
            Launcher.buildMutant(OLD_BUG),
            "--output",
            "night")
        .assertStatus(1);
    Path oldJar = Launcher.buildMutant(OLD_BUG, "legal/leader-steps-down-late");
    launcher.writeFile("campaign.yaml", "runs: 1\nstrategy: random\nsteps: [{write: 1}]\n");

    String output =
        runGate(Launcher.buildMutant("legal/leader-steps-down-late"), oldJar, "--baseline", "night")
            .assertStatus(0)
            .output();

    assertThat(output).as("no other timing is tried").doesNotContain("fixed", "not-reproduced");
  }

  @Test
  void startsWithRunsOfTheChangedCodeOnly() throws IOException {
    CampaignConfig config = ConfigReader.createDefault().withOption(Option.RUNS, 40);
    TargetBundle old = TargetBundle.locate(Main.getHome(), "raft", List.of());
    try (Build unchanged = Build.loadBuild(old);
        Build changed =
            Build.loadBuild(old.withLibraryJars(List.of(Launcher.buildMutant(NEW_BUG))))) {
      assertThat(
              CorpusFile.addGateCorpus(config, null, unchanged, old, Duration.ofDays(1)).corpus())
          .isEmpty();
      assertThat(CorpusFile.addGateCorpus(config, null, changed, old, Duration.ofDays(1)).corpus())
          .hasSize(10);
      assertThat(CorpusFile.addGateCorpus(config, null, changed, old, Duration.ZERO).corpus())
          .isEmpty();
    }
  }

  @Test
  void aFixOfTheOnlyBugPasses() {
    runGate(
            Launcher.buildMutant("legal/leader-steps-down-late"),
            Launcher.buildMutant(OLD_BUG),
            "--runs",
            8)
        .assertStatus(0);
  }

  @Test
  void aRunThatAlsoReachesAnOldBugDoesNotClearARegression() throws IOException {
    // Attribution gives a run that ends at the old bug the cause of the earlier crash window.
    String oldBug = "public-reports/raft-2/snapshot-without-segment-refused";
    launcher.writeFile(
        "campaign.yaml",
        """
        runs: 20
        cluster: {voters: 3}
        snapshot: {bytes: 1KB, interval: 0}
        library: {retained_entries: 0, segment_bytes: 4096}
        steps: [{elect: A}, {write: 1}, {isolate: B}, {write: 3}, {snapshot: A}, {snapshot: C}, settle]
        """);

    runGate(
        Launcher.buildMutant(oldBug, "public-reports/raft-4/log-behind-snapshot-treated-as-damage"),
        Launcher.buildMutant(oldBug));

    assertThat(listFindings("gate"))
        .filteredOn(line -> line.contains("crash-window after rename of snapshot"))
        .isNotEmpty()
        .noneMatch(line -> line.startsWith("pre-existing"));
  }

  @ParameterizedTest
  @CsvSource({"false, 3, was not caught", "true, 4, was caught"})
  void aBugOfTheOldBuildCatchesNoCanary(boolean hasOwnBug, int status, String expectedDetail)
      throws IOException {
    Path oldJar = Launcher.buildMutant(OLD_BUG);
    Path canary =
        Launcher.buildMutant(OLD_BUG, hasOwnBug ? NEW_BUG : "legal/leader-steps-down-late");
    launcher.writeFile("campaign.yaml", CAMPAIGN + "require: {canary: " + canary + "}");

    assertThat(runGate(oldJar, oldJar).assertStatus(status).output()).contains(expectedDetail);
  }

  /** Both builds fail one start in 900, but never the same one. */
  @Test
  void aRareBugOfTheOldBuildCatchesNoCanary() throws IOException {
    Path oldJar = buildRareBug(0);
    launcher.writeFile(
        "campaign.yaml",
        "runs: 2\nstrategy: random\nsteps: [elect]\nrequire: {canary: " + buildRareBug(1) + "}");

    assertThat(runGate(oldJar, oldJar).assertStatus(3).output()).contains("was not caught");
  }

  private Path buildRareBug(int value) throws IOException {
    return launcher.buildFailingRecovery("new java.util.Random().nextInt(900) == " + value);
  }

  @Test
  void comparisonsCountInTheProgressAndEndAtTheTimeLimit() throws Exception {
    TargetBundle bundle =
        TargetBundle.locate(Main.getHome(), "raft", List.of(Launcher.buildMutant(OLD_BUG)));
    Duration timeLimit = Duration.ofDays(1);
    CampaignRequest request =
        new CampaignRequest(
            ConfigReader.parse("test", CAMPAIGN),
            new ReplayCommands("crashpoint", null, List.of()),
            null,
            null,
            Path.of("findings"),
            1,
            timeLimit,
            false);
    try (Build build = Build.loadBuild(bundle)) {
      CampaignInputs inputs =
          InputReader.addGate(
              build,
              InputReader.readInputs(build, request),
              TargetBundle.locate(Main.getHome(), "raft", List.of()));
      AtomicReference<LocalCampaign> campaign = new AtomicReference<>();
      Consumer<CampaignProgress> expireAtFirstComparison =
          progress -> {
            if (progress.comparisonRunCount() > 0) {
              campaign.get().setEarlierUsage(new Usage(timeLimit.toSeconds(), 0, 0, 0));
            }
          };
      campaign.set(new LocalCampaign(build, inputs, 1, expireAtFirstComparison, lines -> {}));

      CampaignReport report = campaign.get().runCampaign(null);

      assertThat(report.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(report.gate().originsById().values())
          .isNotEmpty()
          .allMatch(origin -> origin.detail().contains("--time-limit"));
    }
  }

  @Test
  void blamesASettingThatTheOldBuildLacks() throws IOException {
    launcher.writeFile(
        "campaign.yaml",
        "runs: 4\nstrategy: random\nlibrary: {lock_file: true}\nsteps: [{write: 1}, {crash: B}, {restart: B}]\n");
    Path target = RaftVariantBundle.createBundle(directory, NewSettingTarget.class);

    launcher
        .runCommand("check", "campaign.yaml", "--target", target, "--against", "raft")
        .assertStatus(1);
  }

  @Test
  void refusesBadInput() throws IOException {
    Path jar = Launcher.buildMutant(OLD_BUG);
    assertThat(runGate(jar, "raft", "--fail-fast").assertStatus(2).errors())
        .contains("--fail-fast");
    assertThat(runGate(jar, "absent.jar").assertStatus(2).errors())
        .contains("the old build: jar absent.jar does not exist");
    assertThat(runGate(jar, "raft/").assertStatus(2).errors())
        .as("a name with a separator is a path, and not the bundled target")
        .contains("the old build: jar raft does not exist");
    assertThat(runGate(jar, "microraft").assertStatus(2).errors())
        .contains("contains no class of target 'raft'");
    assertThat(
            runGate(jar, "raft", "--baseline", Files.createDirectories(directory.resolve("gate")))
                .assertStatus(2)
                .errors())
        .contains("an --output other than");
  }
}
