package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.CampaignInputs;
import io.crashpoint.campaign.CampaignRequest;
import io.crashpoint.campaign.InputReader;
import io.crashpoint.campaign.finding.BisectCheck;
import io.crashpoint.campaign.finding.FindingFile;
import io.crashpoint.campaign.finding.FindingMatcher;
import io.crashpoint.campaign.finding.FindingRerun;
import io.crashpoint.campaign.finding.RerunBudget;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.local.LocalCampaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.report.EarlierFinding;
import io.crashpoint.report.FindingStatus;
import io.crashpoint.report.GateReport;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.scenario.config.Strategy;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.attribution.Attributor;
import io.crashpoint.triage.finding.Cause;
import io.crashpoint.triage.finding.RunFinding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.ClassNode;

/** A mutant whose classes, exceptions and private methods have other names still has its bug. */
@Tag("long")
class RenamedCodeIT {
  private static final int MAX_RUN_COUNT = 2_000;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ack-before-log-sync",
        "compaction-ignores-snapshot-in-flight",
        "config-not-rolled-back-on-truncate",
        "install-ignores-snapshot-voters",
        "joint-config-flattened-on-restore",
        "late-snapshot-discards-acked-suffix",
        "leader-counts-own-unsynced-entry",
        "log-dropped-before-snapshot-durable",
        "old-log-kept-after-install-crash",
        "recovery-ignores-uncommitted-config",
        "segment-rename-without-dir-sync",
        "self-vote-not-durable",
        "serves-before-recovery-finishes",
        "snapshot-and-voters-saved-separately",
        "snapshot-index-disagrees-with-content",
        "snapshot-published-unsynced",
        "snapshot-records-uncommitted-voters",
        "torn-tail-treated-as-fatal",
        "vote-term-and-candidate-split",
        "vote-write-error-ignored"
      })
  void noCommandCallsTheBugFixedOrIntroducedAndTheFixIsConfirmed(String mutant) throws Exception {
    Path jar = Launcher.buildMutant(mutant);
    FindingFile file = findFinding(mutant, jar);

    try (Build renamed = ScriptRuns.loadBuild("raft", renameCode(jar))) {
      assertThat(BisectCheck.checkBuild(renamed, file.parseConfig()).answer())
          .isNotEqualTo(BisectCheck.Answer.GOOD);
      assertThat(FindingRerun.rerunFinding(renamed, file, Set.of()).earlier().status())
          .isNotEqualTo(FindingStatus.FIXED);
      // This is what replay asks once an edit has moved the fault of the file's own run.
      assertThat(
              FindingRerun.findRecurrence(
                  renamed, file.parseConfig(), RerunBudget.createUnlimited()))
          .isPresent();
      assertThat(runGate(renamed, jar, file).originsById().values())
          .isNotEmpty()
          .noneMatch(origin -> origin.status() == FindingStatus.INTRODUCED);
    }
    Path library = TargetBundle.locate(Main.getHome(), "raft", List.of()).libraryJars().get(0);
    try (Build fixed = ScriptRuns.loadBuild("raft", renameCode(library))) {
      // One fix removes the storage call of the finding's fault, so no run can confirm it.
      assertThat(FindingRerun.rerunFinding(fixed, file, Set.of()).earlier().status())
          .isEqualTo(
              mutant.equals("vote-term-and-candidate-split")
                  ? FindingStatus.NOT_REPRODUCED
                  : FindingStatus.FIXED);
    }
  }

  /** Runs the scenario of {@code file} as a merge gate against {@code oldJar}. */
  private static GateReport runGate(Build build, Path oldJar, FindingFile file) throws Exception {
    CampaignRequest request =
        new CampaignRequest(
            file.parseConfig()
                .withOption(Option.RUNS, 1L)
                .withOption(Option.STRATEGY, Strategy.RANDOM),
            new ReplayCommands("crashpoint", null, List.of()),
            null,
            null,
            Path.of("findings"),
            1,
            null,
            false);
    CampaignInputs inputs =
        InputReader.addGate(
            build,
            InputReader.readInputs(build, request),
            TargetBundle.locate(Main.getHome(), "raft", List.of(oldJar)));
    return new LocalCampaign(build, inputs, 2, progress -> {}, lines -> {})
        .runCampaign(null)
        .gate();
  }

  @Test
  void aMissingSyncIsRecognizedDespiteAnotherMethodAndException() throws IOException {
    String mutant = "snapshot-published-unsynced";
    Path jar = Launcher.buildMutant(mutant);
    FindingFile file = findFinding(mutant, jar);

    try (Build renamed = ScriptRuns.loadBuild("raft", renameCode(jar))) {
      assertThat(BisectCheck.isReproduced(renamed, file.parseConfig())).isTrue();
      EarlierFinding earlier = FindingRerun.rerunFinding(renamed, file, Set.of()).earlier();
      assertThat(earlier.status()).isEqualTo(FindingStatus.ONGOING);
      assertThat(earlier.findingIds()).isNotEmpty().doesNotContain(file.id());
    }
  }

  /** The remaining bug breaks cannot-restart too. */
  @Test
  void aFixIsConfirmedBesideAnotherBugOfItsRule() throws IOException {
    String mutant = "snapshot-published-unsynced";
    FindingFile file = findFinding(mutant, Launcher.buildMutant(mutant));

    try (Build fixed =
        ScriptRuns.loadBuild(
            "raft", renameCode(Launcher.buildMutant("torn-tail-treated-as-fatal")))) {
      assertThat(FindingRerun.rerunFinding(fixed, file, Set.of()).earlier().status())
          .isEqualTo(FindingStatus.FIXED);
    }
  }

  /** Both recoveries fail after the same write, and only their exceptions tell them apart. */
  @Test
  void anotherExceptionBehindTheSameCallIsAnotherBug() {
    String mutant = "torn-tail-treated-as-fatal";
    Path jar = Launcher.buildMutant(mutant);
    FindingFile file = findFinding(mutant, jar);
    String otherBug =
        file.text()
            .replaceFirst(
                "(signature: .* by )\\w+ in [\\w.]+",
                "$1IllegalStateException in WriteAheadLog.writeBatch");
    assertThat(otherBug).isNotEqualTo(file.text());

    try (Build build = ScriptRuns.loadBuild("raft", jar)) {
      assertThat(BisectCheck.isReproduced(build, file.parseConfig())).isTrue();
      assertThat(BisectCheck.isReproduced(build, ConfigReader.parse("other", otherBug))).isFalse();
    }
  }

  @Test
  void theSameExceptionBehindAnotherCallIsUnknown() {
    String mutant = "torn-tail-treated-as-fatal";
    Path jar = Launcher.buildMutant(mutant);
    FindingFile file = findFinding(mutant, jar);
    String otherCall = file.text().replaceFirst("(signature: .*? after )write", "$1data-sync");
    assertThat(otherCall).isNotEqualTo(file.text());

    try (Build build = ScriptRuns.loadBuild("raft", jar)) {
      CampaignConfig config = ConfigReader.parse("other", otherCall);
      Scenario scenario = build.createScenario(config);
      RunOutcome outcome = Simulation.runScenario(build.target(), scenario, RunListener.NONE);
      List<Cause> causes = Attributor.findCauses(build.target(), scenario, outcome);

      assertThat(new FindingMatcher(build, config, Set.of()).matchRun(outcome, causes))
          .isEqualTo(FindingMatcher.Match.UNKNOWN);
    }
  }

  /** Whether a trial can test a run's I/O error depends on the run's timing. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "mishandled-error on hard-state.tmp: cannot-restart | crash-window after rename of hard-state.tmp: cannot-restart, after an I/O error | UNKNOWN",
        "crash-window after delete of log/N.log, after an I/O error | mishandled-error on log/N.log, then delete of log/N.log | UNKNOWN",
        "mishandled-error on hard-state.tmp: cannot-restart | crash-window after rename of hard-state.tmp: cannot-restart | UNRELATED"
      })
  void anUntestedErrorMayBeTheMishandledOne(
      String recorded, String actual, FindingMatcher.Match expected) {
    String mutant = "torn-tail-treated-as-fatal";
    Path jar = Launcher.buildMutant(mutant);
    String text = findFinding(mutant, jar).text();
    CampaignConfig config =
        ConfigReader.parse(
            "other", text.replaceFirst("signature: .*", "signature: '" + recorded + "'"));

    try (Build build = ScriptRuns.loadBuild("raft", jar)) {
      RunOutcome outcome =
          Simulation.runScenario(build.target(), build.createScenario(config), RunListener.NONE);
      Cause cause = new Cause(actual, "", "", "", List.of(), List.of());

      assertThat(new FindingMatcher(build, config, Set.of()).matchRun(outcome, List.of(cause)))
          .isEqualTo(expected);
    }
  }

  /** The file has no trace digest, which would identify the bug under any name. */
  private static FindingFile findFinding(String mutant, Path jar) {
    CampaignConfig config =
        ConfigReader.read(Launcher.ROOT.resolve("mutants/scenarios/" + mutant + ".yaml"));
    try (Build build = ScriptRuns.loadBuild("raft", jar)) {
      RunExecutor executor = new RunExecutor(build.createCampaign(config), build.target());
      SearchState state = new SearchState();
      Queue<Schedule> schedules = new ArrayDeque<>();
      for (int index = 0; index < MAX_RUN_COUNT; index++) {
        Schedule schedule =
            schedules.isEmpty() ? Schedule.createFresh(0, index) : schedules.remove();
        RunResult result = executor.executeRun(new RunTask(index, schedule, 0), state);
        if (config.isSweep() && schedule.faults().isEmpty()) {
          result
              .corpusCandidates()
              .forEach(crash -> schedules.add(schedule.withFault(crash.fault(), null)));
        }
        List<RunFinding> findings = result.findings();
        if (!findings.isEmpty()) {
          String id = findings.get(0).id();
          String text =
              findings
                  .get(0)
                  .formatFile(executor.getScenarioFactory(), "raft", build.describeOrigin());
          return new FindingFile(mutant, id, id, text, /* saved= */ false);
        }
      }
    }
    throw new AssertionError("none of " + MAX_RUN_COUNT + " runs shows " + mutant);
  }

  private Path renameCode(Path jar) throws IOException {
    List<ClassNode> types = new ArrayList<>();
    try (ZipFile input = new ZipFile(jar.toFile())) {
      for (ZipEntry entry :
          input.stream().filter(each -> each.getName().endsWith(".class")).toList()) {
        ClassNode type = new ClassNode();
        new ClassReader(input.getInputStream(entry)).accept(type, 0);
        types.add(type);
      }
    }
    Set<String> privateMethods = new HashSet<>();
    for (ClassNode type : types) {
      type.methods.stream()
          .filter(
              method -> (method.access & Opcodes.ACC_PRIVATE) != 0 && method.name.matches("\\w+"))
          .forEach(method -> privateMethods.add(type.name + "." + method.name + method.desc));
    }
    Remapper remapper =
        new Remapper(Opcodes.ASM9) {
          @Override
          public String map(String name) {
            return name.replaceFirst("^(io/crashpoint/raft/internal/(\\w+/)*)", "$1Renamed");
          }

          @Override
          public String mapMethodName(String owner, String name, String descriptor) {
            return privateMethods.contains(owner + "." + name + descriptor)
                ? name + "Renamed"
                : name;
          }
        };
    Path renamedJar = directory.resolve("renamed-" + jar.getFileName());
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(renamedJar))) {
      for (ClassNode type : types) {
        ClassWriter writer = new ClassWriter(0);
        type.accept(new ClassRemapper(writer, remapper));
        output.putNextEntry(new ZipEntry(remapper.map(type.name) + ".class"));
        output.write(writer.toByteArray());
      }
    }
    return renamedJar;
  }
}
