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
import org.junit.jupiter.api.Test;

class ThreadStackTest {
  @Test
  void stackOmitsTheFramesOfTheChecker() {
    LoadedTarget target =
        FakeRuns.loadTarget("threads=simulated", List.of(StackLibrary.class.getNestMembers()));
    List<StackTraceElement> frames = new ArrayList<>();
    FakeTarget adapter =
        new FakeTarget(
            environment -> {
              try {
                target
                    .getClassLoader()
                    .loadClass(StackLibrary.class.getName())
                    .getMethod("recordStack", List.class)
                    .invoke(null, frames);
              } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException(exception);
              }
            });

    Simulation.runScenario(
        target.withTarget(adapter), FakeRuns.createScenario("steps: [settle]"), RunListener.NONE);

    assertThat(frames.stream().map(StackTraceElement::getClassName).distinct())
        .containsExactly(Thread.class.getName(), StackLibrary.class.getName());
  }
}
