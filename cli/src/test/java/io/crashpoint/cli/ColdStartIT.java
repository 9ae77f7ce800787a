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
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Equal runs in a new class loader wait for the same classes, and so race for each lazily
 * initialized object that they share. {@code -Dcrashpoint.loaderCount} repeats that.
 */
class ColdStartIT {
  private static final int THREAD_COUNT = 4;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private record Trace(long digest, List<String> lines) {}

  @ParameterizedTest
  @ValueSource(strings = {"ratis", "sofajraft"})
  void parallelFirstRunsHaveTraceOfSingleRun(String targetName) throws Exception {
    TargetBundle bundle = TargetBundle.locate(Main.getHome(), targetName, List.of());
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT, WatchedTask::createThread);
    try (Build build = Build.loadBuild(bundle)) {
      Scenario scenario =
          build.createScenario(ConfigReader.parse("test", "steps: [elect, {write: 3}]"));
      Trace expected = recordTrace(build.target(), scenario);
      for (int index = 0; index < Integer.getInteger("crashpoint.loaderCount", 1); index++) {
        try (LoadedTarget target =
            LoadedTarget.load(bundle, build.target().getRewrittenClasses())) {
          Callable<Trace> run = () -> recordTrace(target, scenario);
          for (Future<Trace> trace : threads.invokeAll(Collections.nCopies(THREAD_COUNT, run))) {
            assertSameTrace(trace.get(), expected);
          }
        }
      }
    } finally {
      threads.shutdown();
    }
  }

  private void assertSameTrace(Trace actual, Trace expected) throws IOException {
    if (actual.digest() != expected.digest()) {
      Files.write(directory.resolve("actual.txt"), actual.lines());
      Files.write(directory.resolve("expected.txt"), expected.lines());
    }
    assertThat(actual.digest())
        .as("the trace digest; both traces are in %s", directory)
        .isEqualTo(expected.digest());
  }

  private static Trace recordTrace(LoadedTarget target, Scenario scenario) {
    List<String> lines = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onEvent(
              long timeMicros, int node, int incarnation, long sequence, Event event) {
            lines.add(timeMicros + " " + node + " " + event);
          }
        };
    return new Trace(Simulation.runScenario(target, scenario, listener).traceDigest(), lines);
  }
}
