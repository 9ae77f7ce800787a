package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk must be readable by a process with other identity hash codes. */
class SaltedRecoveryIT {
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
      assertThat(runScenario(build, false, RunListener.NONE).violation()).isNull();
      assertThat(runScenario(build, true, RunListener.NONE).violation().message())
          .contains("other identity hash codes", "unknown tag");
    }
  }

  @Test
  void passesValueThatIsOnlyLookedUpByHash() throws IOException {
    try (Build build = loadWorkload("Kind.TAGS.get(List.of(Kind.A))")) {
      assertThat(runScenario(build, true, RunListener.NONE).violation()).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft", "microraft", "sofajraft"})
  void passLeavesTraceUnchanged(String targetName) {
    StringBuilder log = new StringBuilder();
    RunListener listener =
        new RunListener() {
          @Override
          public void onLog(long timeMicros, int node, String text) {
            log.append(text);
          }
        };
    try (Build build =
        Build.loadBuild(TargetBundle.locate(Main.getHome(), targetName, List.of()))) {
      assertThat(runScenario(build, true, listener).traceDigest())
          .isEqualTo(runScenario(build, false, RunListener.NONE).traceDigest());
    }
    assertThat(log).doesNotContain("salted_recovery was skipped");
  }

  /** The workload stores {@code expression} at its first start, and expects it at each other. */
  private Build loadWorkload(String expression) throws IOException {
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
          if (!Files.readString(file).equals(tag)) throw new IOException("unknown tag");
        }
        """
            .formatted(expression);
    Path target = StartupWorkload.buildTarget(directory, "raft", members);
    return Build.loadBuild(TargetBundle.locate(Main.getHome(), target.toString(), List.of()));
  }

  private static RunOutcome runScenario(Build build, boolean isSalted, RunListener listener) {
    String text = SCENARIO.formatted(isSalted);
    return Simulation.runScenario(
        build.target(), build.createScenario(ConfigReader.parse("test", text)), listener);
  }
}
