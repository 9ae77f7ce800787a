package io.crashpoint.cli;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios of about one run in ten million, which the good library must pass. */
class RareStallsIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"removed-node-echoes-lost-disk", "stalled-disk-in-grown-pair"})
  void variantWithSmallGroupsPasses(String name) {
    Path library = Launcher.buildMutant("legal/small-groups");
    new Launcher(directory)
        .runCommand("replay", getScenario(name), "--library", library)
        .assertStatus(0);
  }

  private static Path getScenario(String name) {
    return Launcher.ROOT.resolve("cli/src/test/resources/" + name + ".yaml");
  }
}
