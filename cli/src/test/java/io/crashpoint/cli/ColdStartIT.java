package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.explorer.WatchedTask;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Equal runs in a new class loader wait for the same classes, and so race for each lazily
 * initialized object that they share. {@code -Dcrashpoint.loaderCount} repeats that.
 */
class ColdStartIT {
  private static final int THREAD_COUNT = 4;

  @ParameterizedTest
  @ValueSource(strings = {"ratis", "sofajraft"})
  void parallelFirstRunsHaveTraceOfSingleRun(String targetName) throws Exception {
    TargetBundle bundle = TargetBundle.locate(Main.getHome(), targetName, List.of());
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT, WatchedTask::createThread);
    try (Build build = Build.loadBuild(bundle)) {
      Scenario scenario =
          build.createScenario(ConfigReader.parse("test", "steps: [elect, {write: 3}]"));
      long expectedDigest = computeDigest(build.target(), scenario);
      for (int index = 0; index < Integer.getInteger("crashpoint.loaderCount", 1); index++) {
        try (LoadedTarget target =
            LoadedTarget.load(bundle, build.target().getRewrittenClasses())) {
          Callable<Long> run = () -> computeDigest(target, scenario);
          for (Future<Long> digest : threads.invokeAll(Collections.nCopies(THREAD_COUNT, run))) {
            assertThat(digest.get())
                .as("a trace digest in loader %s", index)
                .isEqualTo(expectedDigest);
          }
        }
      }
    } finally {
      threads.shutdown();
    }
  }

  private static long computeDigest(LoadedTarget target, Scenario scenario) {
    return Simulation.runScenario(target, scenario, RunListener.NONE).traceDigest();
  }
}
