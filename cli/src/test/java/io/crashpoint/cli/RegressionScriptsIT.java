package io.crashpoint.cli;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the scripts in regressions/, each of which exits with 0 unless its bug shows. */
class RegressionScriptsIT {
  @ParameterizedTest
  @ValueSource(strings = {"costly-run-is-not-shrunk", "migrated-attach-writes-no-summary"})
  void scriptSucceeds(String name, @TempDir Path directory) {
    String script = Launcher.ROOT + "/cli/src/test/regressions/" + name;
    new Launcher(directory)
        .runProcess(List.of("env", "CHECKOUT=" + Launcher.ROOT, script))
        .assertStatus(0);
  }
}
