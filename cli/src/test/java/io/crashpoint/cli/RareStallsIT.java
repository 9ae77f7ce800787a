package io.crashpoint.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios of about one run in ten million, which the good library must pass. */
class RareStallsIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "removed-node-echoes-lost-disk",
        "outdated-candidate-has-faster-clock",
        "power-loss-after-full-disk"
      })
  void goodLibraryPasses(String name) {
    Path scenario = Launcher.ROOT.resolve("cli/src/test/resources/" + name + ".yaml");
    new Launcher(directory).runCommand("replay", scenario).assertStatus(0);
  }
}
