package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A mutant and the script that shows its bug.
 *
 * @param script the content of a YAML flow mapping
 */
record ScriptedMutant(String patch, String expectedText, String script) {
  /** Returns a YAML list with a profile for each script. */
  static String formatProfiles(Stream<ScriptedMutant> mutants) {
    return mutants
        .map(
            mutant ->
                "{name: %s, %s}".formatted(Path.of(mutant.patch).getFileName(), mutant.script))
        .collect(Collectors.joining(",", "[", "]"));
  }

  /**
   * Asserts that a replay of the script on {@code library} is a violation with the expected text.
   */
  void assertViolation(Launcher launcher, Path library) throws IOException {
    Path file = launcher.writeFile("script.yaml", "{" + script + "}");

    assertThat(launcher.runCommand("replay", file, "--library", library).assertStatus(1).output())
        .contains(expectedText);
  }
}
