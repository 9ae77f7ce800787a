package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The variant abandons a slow catch-up unless its timeout is long. */
class LoadSettingsIT {
  private static final String CONFIG =
      """
      strategy: random
      runs: 1
      scenario_seed: 1
      network: {bandwidth: 30KB}
      snapshot: {bytes: 300KB}
      library: {catch_up_election_timeouts: %s}
      steps: [{elect: A}, {write: 5}, {snapshot: all}, {settle_under_load: [A, B, D]}]
      """;

  @TempDir Path directory;

  @Test
  void stallWithoutTheLoadSettingsIsNoViolation() throws IOException {
    assertInconclusive(runCheck(CONFIG.formatted(10)));
  }

  @Test
  void otherSettingsThatSufficePass() throws IOException {
    runCheck(CONFIG.formatted(9999)).assertStatus(0);
  }

  @Test
  void stallOfAFindingFileIsInconclusive() throws IOException {
    assertInconclusive(
        runCheck(Launcher.CURRENT_VERSION + CONFIG.formatted(10) + "finding: {id: stall}"));
  }

  private static void assertInconclusive(Launcher.Result result) {
    assertThat(result.assertStatus(3).output())
        .contains("0 violated, 1 inconclusive, 0 errors", "'catch_up_election_timeouts' at 10000");
  }

  private Launcher.Result runCheck(String config) throws IOException {
    Launcher launcher = new Launcher(directory);
    return launcher.runCommand(
        "check",
        launcher.writeFile("load.yaml", config),
        "--library",
        Launcher.buildMutant("legal/fixed-catch-up-deadline"));
  }
}
