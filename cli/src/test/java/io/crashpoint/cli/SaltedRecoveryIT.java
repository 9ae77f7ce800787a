package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.simulator.run.WorkMeter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk must be readable by a process with other identity hash codes. */
class SaltedRecoveryIT {
  private static final String THROW_STATEMENT = "throw new IOException(\"unknown tag\")";
  private static final String SCENARIO =
      """
      scenario_seed: 1
      steps: [elect, {write: 3}, {crash: {nodes: B, kind: process-kill}}]
      jvm: {salted_recovery: %s}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"Kind.A.hashCode()", "String.class.hashCode()", "Kind.NAMES"})
  void reportsStoredValueThatDiffersInNewProcess(String expression) throws IOException {
    try (Build build = loadWorkload(expression)) {
      assertThat(runScenario(build, false).violation()).isNull();
      assertThat(runScenario(build, true).violation().message())
          .contains("other identity hash codes", "unknown tag");
    }
  }

  /** The recovery throws nothing, but its state has an index that no command had. */
  @Test
  void reportsWorkloadStateThatIsWrongOnlyInNewProcess() throws IOException {
    try (Build build = loadWorkload("Kind.A.hashCode()", "openedIndex = 1000")) {
      assertThat(runScenario(build, false).violation()).isNull();
      assertThat(runScenario(build, true).violation().message())
          .contains("other identity hash codes", "the applied index is 1000");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{write: 3}", "{upgrade: all}, {stop: all}, {write: 3}"})
  void reportsStoredValueInRunThatStartsOnEarlierBuild(String steps) throws IOException {
    String script =
        "cluster: {upgrade_from: 1}, jvm: {salted_recovery: %s}, steps: [elect, " + steps + "]";
    TargetBundle bundle = buildWorkload("Kind.A.hashCode()", THROW_STATEMENT);
    try (Build build = Build.loadBuild(bundle.withEarlierJars(bundle.libraryJars()))) {
      WorkloadExample.assertPass(ScriptRuns.runScript(build, script.formatted(false)));
      WorkloadExample.assertViolation(
          ScriptRuns.runScript(build, script.formatted(true)),
          Rule.CANNOT_RESTART,
          "other identity hash codes");
    }
  }

  /** See journal/bugs/identity-hash-in-message-passes.md. */
  @Test
  void identityHashInMessagePassesBecauseOfOpenBug() {
    WorkloadExample.assertPass(
        ScriptRuns.runScript(
            "network: {encoded: true}, jvm: {salted_recovery: true}, steps: [{write: 3}, {crash: B}, {write: 3}]",
            Launcher.buildMutant("check-examples/message-holds-identity-hash")));
  }

  @Test
  void passesValueThatIsOnlyLookedUpByHash() throws IOException {
    try (Build build = loadWorkload("Kind.TAGS.get(List.of(Kind.A))")) {
      assertThat(runScenario(build, true).violation()).isNull();
    }
  }

  @Test
  void recoveryThatCannotBeCheckedIsNoPass() throws IOException {
    try (Build build = loadWorkload("Kind.A.hashCode()", "new ProcessBuilder().environment()")) {
      RunOutcome outcome = runScenario(build, true);

      assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
      assertThat(outcome.message()).contains("jvm.salted_recovery", "ProcessBuilder");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "microraft", "sofajraft"})
  void passLeavesTraceUnchanged(String targetName) {
    try (Build build =
        Build.loadBuild(TargetBundle.locate(Main.getHome(), targetName, List.of()))) {
      RunOutcome outcome = runScenario(build, true);

      assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
      assertThat(outcome.traceDigest()).isEqualTo(runScenario(build, false).traceDigest());
    }
  }

  /** Otherwise a trial of the triage would take the abandoned run for one without its finding. */
  @Test
  void workLimitInTheRecoveryAbandonsTheRun() {
    try (Build build = Build.loadBuild(TargetBundle.locate(Main.getHome(), "raft", List.of()))) {
      WorkMeter meter = WorkMeter.getCurrent();
      long startWork = meter.getWork();
      assertThat(runScenario(build, false).verdict()).isEqualTo(Verdict.PASS);
      long unsaltedWork = meter.getWork() - startWork;

      assertThat(meter.callWithLimit(unsaltedWork, () -> runScenario(build, true).message()))
          .isEmpty();
    }
  }

  private Build loadWorkload(String expression) throws IOException {
    return loadWorkload(expression, THROW_STATEMENT);
  }

  private Build loadWorkload(String expression, String statement) throws IOException {
    return Build.loadBuild(buildWorkload(expression, statement));
  }

  /**
   * The workload stores {@code expression}, and runs {@code statement} if a start finds another.
   */
  private TargetBundle buildWorkload(String expression, String statement) throws IOException {
    String members =
        """
        enum Kind {
          A;
          static final Set<String> NAMES = Set.of("a", "b");
          static final Map<List<Kind>, String> TAGS = new HashMap<>(Map.of(List.of(A), "tag"));
        }
        static void runStartup(Path directory) throws IOException {
          Path file = directory.resolve("tag");
          String tag = (%s) + "";
          if (Files.notExists(file)) Files.writeString(file, tag);
          if (!Files.readString(file).equals(tag)) %s;
        }
        """
            .formatted(expression, statement);
    Path target = StartupWorkload.buildTarget(directory, "raft", members);
    return TargetBundle.locate(Main.getHome(), target.toString(), List.of());
  }

  private static RunOutcome runScenario(Build build, boolean isSalted) {
    String text = SCENARIO.formatted(isSalted);
    return Simulation.runScenario(
        build.target(), build.createScenario(ConfigReader.parse("test", text)), RunListener.NONE);
  }
}
