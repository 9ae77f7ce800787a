package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Builds variants of the example {@code name}, which differ in the file {@code sourcePath}. */
record WorkloadExample(String name, String sourcePath) {
  record Edit(String original, String replacement) {
    /** Gives the method with {@code signature} a new body, and the original body another name. */
    static Edit replaceBody(String signature, String body) {
      return new Edit(
          signature, signature + " throws IOException { " + body + " } void original_" + signature);
    }
  }

  /** Adds the variant to the target directory in {@code directory}, and returns that. */
  Path buildTarget(Path directory, String target, Edit... edits) throws IOException {
    Launcher launcher = new Launcher(directory);
    String example = Launcher.ROOT.resolve("examples").resolve(name).toString();
    launcher.runProcess(List.of("cp", "-RL", example, name)).assertStatus(0);
    Path sourceFile = directory.resolve(name).resolve("src/com/example").resolve(sourcePath);
    String source = Files.readString(sourceFile);
    for (Edit edit : edits) {
      assertThat(source).containsOnlyOnce(edit.original());
      source = source.replace(edit.original(), edit.replacement());
    }
    Files.writeString(sourceFile, source);
    String home = "CRASHPOINT_HOME=" + Launcher.ROOT;
    launcher.runProcess(List.of("env", home, name + "/build", target, "target")).assertStatus(0);
    return directory.resolve("target");
  }

  RunOutcome runScript(Path directory, String target, String script, Edit... edits)
      throws IOException {
    try (Build build = ScriptRuns.loadBuild(buildTarget(directory, target, edits).toString())) {
      return ScriptRuns.runScript(build, "scenario_seed: 1, " + script);
    }
  }

  /** Only a step takes a snapshot. */
  static String formatScript(String steps) {
    return "cluster: {voters: 3}, snapshot: {bytes: 1KB, interval: 0}, steps: [" + steps + "]";
  }

  static void assertPass(RunOutcome outcome) {
    assertThat(outcome.verdict())
        .as("%s %s", outcome.violation(), outcome.message())
        .isEqualTo(Verdict.PASS);
  }

  static void assertViolation(RunOutcome outcome, Rule rule, String expectedText) {
    assertThat(outcome.violation()).as(outcome.message()).isNotNull();
    assertThat(outcome.violation().message()).contains(expectedText);
    assertThat(outcome.violation().rule()).isEqualTo(rule);
  }
}
