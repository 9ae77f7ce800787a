package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.finding.ReplayJvmPool;
import io.crashpoint.campaign.finding.ShrunkFinding;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayJvmPoolIT {
  private static final int THREAD_COUNT = 4;

  @TempDir Path directory;

  @Test
  void manyThreadsShareTwoChildJvms() throws Exception {
    TargetBundle bundled = TargetBundle.locate(Main.getHome(), "raft", List.of());
    // The path of this copy identifies the children of this test.
    Path jar = Files.copy(bundled.libraryJars().get(0), directory.resolve("library.jar"));
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try (Build build = Build.loadBuild(bundled.withLibraryJars(List.of(jar)));
        ReplayJvmPool pool = new ReplayJvmPool(build, 2)) {
      String text = "steps: [elect]";
      long digest =
          Simulation.runScenario(
                  build.target(),
                  build.createScenario(ConfigReader.parse("test", text)),
                  RunListener.NONE)
              .traceDigest();
      ShrunkFinding finding =
          new ShrunkFinding(null, "", "", true, text, digest, 0, List.of(), null, null, 0);
      Callable<Double> confirmation = () -> finding.confirmInFreshJvm(pool, () -> false);

      for (Future<Double> result :
          threads.invokeAll(Collections.nCopies(THREAD_COUNT, confirmation))) {
        assertThat(result.get()).isNotNegative();
      }

      assertThat(
              ProcessHandle.current()
                  .children()
                  .filter(child -> hasArgument(child, jar.toUri().toString())))
          .hasSizeBetween(1, 2);
    } finally {
      threads.shutdown();
    }
  }

  /** The JDK truncates a command line with a long class path. */
  private static boolean hasArgument(ProcessHandle process, String argument) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline")).contains(argument);
    } catch (IOException processEnded) {
      return false;
    }
  }
}
