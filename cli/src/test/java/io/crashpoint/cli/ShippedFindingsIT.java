package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays each file of examples/findings once, with the seed that {@code replay} uses. */
class ShippedFindingsIT {
  /** Its bug is in a release that is not bundled, so the bundled one must pass. */
  private static final String FIXED_FINDING = "sofajraft-f1-truncation-keeps-configurations.yaml";

  private static final Map<String, Build> BUILDS = new HashMap<>();

  @AfterAll
  static void closeBuilds() {
    BUILDS.values().forEach(Build::close);
  }

  static List<Path> listFindingFiles() throws IOException {
    try (Stream<Path> files = Files.list(Launcher.ROOT.resolve("examples/findings"))) {
      return files.filter(file -> file.toString().endsWith(".yaml")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listFindingFiles")
  void showsTheViolationThatItsCommentExpects(Path file) throws IOException {
    Build build =
        BUILDS.computeIfAbsent(
            readValue(file, "target: "),
            target -> Build.loadBuild(TargetBundle.locate(Main.getHome(), target, List.of())));
    RunOutcome outcome =
        Simulation.runScenario(
            build.target(), build.createScenario(ConfigReader.read(file)), RunListener.NONE);
    if (file.endsWith(FIXED_FINDING)) {
      assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
    } else {
      assertThat(outcome.violation()).as("the violation of %s", file).isNotNull();
      assertThat(outcome.violation().message())
          .as("%s", file)
          .contains(readValue(file, "# Expected: "));
    }
  }

  private static String readValue(Path file, String prefix) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(prefix))
        .findFirst()
        .orElseThrow(
            () -> new AssertionError(file + " has no line that starts with '" + prefix + "'"))
        .substring(prefix.length());
  }
}
