package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.ExecutorLibrary;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Capability;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tasks of the adapter's executors behave as on real threads, in every thread mode. */
class ExecutorTasksTest {
  private static final String WAIT = "steps: [{wait: 20s}]";

  @ParameterizedTest
  @ValueSource(strings = {"none", "executors", "simulated"})
  void interruptClosesChannelAndEndsWithItsTask(String mode) {
    try (LoadedTarget target = loadTarget(mode)) {
      assertThat(runProgram(target, "interruptFirstTask", WAIT))
          .containsExactly("ClosedByInterruptException", "synced");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "executors", "simulated"})
  void clockAdvancesAcrossSync(String mode) {
    try (LoadedTarget target = loadTarget(mode)) {
      assertThat(runProgram(target, "measureSync", WAIT)).containsExactly("synced", true);
    }
  }

  @Test
  void spinningTaskLetsPreemptedOwnerResume() {
    try (LoadedTarget target = loadTarget("executors")) {
      for (int seed = 0; seed < 50; seed++) {
        String yaml = "scenario_seed: " + seed + "\nthreads: {preemption: random}\n" + WAIT;
        assertThat(runProgram(target, "shareSpinLock", yaml)).as("seed %d", seed).hasSize(2_000);
      }
    }
  }

  @Test
  void cleanStopDeletesRegisteredFile() {
    try (LoadedTarget target = loadTarget("none")) {
      String yaml = "steps: [{wait: 1s}, {stop: {nodes: A}}, {wait: 5s}]";
      assertThat(runProgram(target, "createTemporaryFile", yaml)).containsExactly(true, true);
    }
  }

  private static LoadedTarget loadTarget(String mode) {
    return FakeRuns.loadTarget("threads=" + mode, List.of(ExecutorLibrary.class));
  }

  private static List<Object> runProgram(LoadedTarget target, String methodName, String yaml) {
    List<Object> log = new ArrayList<>();
    Consumer<Object> logger = log::add;
    FakeTarget adapter =
        new FakeTarget(
            environment -> {
              Executor first = environment.getProtocolExecutor()::execute;
              Executor second = environment.createBackgroundExecutor("second")::execute;
              try {
                target
                    .getClassLoader()
                    .loadClass(ExecutorLibrary.class.getName())
                    .getMethod(methodName, Executor.class, Executor.class, Consumer.class)
                    .invoke(null, first, second, logger);
              } catch (ReflectiveOperationException exception) {
                log.add(exception);
              }
            },
            Capability.CLEAN_STOP);
    Simulation.runScenario(
        target.withTarget(adapter), FakeRuns.createScenario(yaml), RunListener.NONE);
    return log;
  }
}
