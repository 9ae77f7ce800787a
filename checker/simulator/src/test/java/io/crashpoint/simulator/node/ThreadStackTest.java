package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.fake.StackLibrary;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadStackTest {
  @ParameterizedTest
  @CsvSource({
    "simulated, readThreadStack",
    "none, readExceptionStack",
    "executors, readExceptionStack",
    "simulated, readExceptionStack",
    "none, printException",
    "none, serializeException",
    "none, printThroughSuper",
    "none, serializeWithReplacement",
    "none, formatLogRecord",
    "none, inspectTopFrame",
    "none, readMissingFile",
    "none, loadMissingClass",
    "simulated, hashKey",
    "none, walkStack",
    "simulated, visitFrames",
    "none, printOverridingException"
  })
  void stackOmitsTheCallersOfTheSimulation(String mode, String program) {
    LoadedTarget target =
        FakeRuns.loadTarget("threads=" + mode, List.of(StackLibrary.class.getNestMembers()));
    List<String> texts = new ArrayList<>();
    FakeTarget adapter =
        new FakeTarget(
            environment -> {
              try {
                target
                    .getClassLoader()
                    .loadClass(StackLibrary.class.getName())
                    .getMethod(program, List.class)
                    .invoke(null, texts);
              } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException(exception);
              }
            });

    Simulation.runScenario(
        target.withTarget(adapter), FakeRuns.createScenario("steps: [settle]"), RunListener.NONE);

    assertThat(texts).isNotEmpty();
    assertThat(texts.get(0))
        .contains("StackLibrary")
        .doesNotContain(Simulation.class.getName(), "EventQueue", "org.junit", "jdk.internal")
        .doesNotContain("io.crashpoint.disk.", "io.crashpoint.sandbox.");
  }
}
