package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.fake.LoggingLibrary;
import io.crashpoint.simulator.recording.RunListener;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiscardedLogTest {
  @ParameterizedTest
  @ValueSource(strings = {"threads=simulated", "threads=simulated\nsockets=simulated"})
  void unreadLogSkipsOnlyExceptionsWhosePrintingRunsNoLibraryCode(String policy) {
    LoadedTarget target =
        FakeRuns.loadTarget(policy, List.of(LoggingLibrary.class.getNestMembers()));
    StringBuilder readText = new StringBuilder();
    StringBuilder unreadText = new StringBuilder();

    assertThat(runProgram(target, false, unreadText)).isEqualTo(runProgram(target, true, readText));
    assertThat(readText).contains("call 2", "IOException: plain", "LoggingLibrary.printExceptions");
    assertThat(unreadText).doesNotContain("plain");
  }

  /** Returns the digest of the trace. */
  private static long runProgram(LoadedTarget target, boolean readsLog, StringBuilder logText) {
    FakeTarget adapter =
        new FakeTarget(
            environment -> {
              try {
                target
                    .getClassLoader()
                    .loadClass(LoggingLibrary.class.getName())
                    .getMethod("printExceptions", Path.class)
                    .invoke(null, environment.getDataDirectory());
              } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException(exception);
              }
            });
    RunListener listener =
        new RunListener() {
          @Override
          public boolean readsLog() {
            return readsLog;
          }

          @Override
          public void onLog(long timeMicros, int node, String text) {
            logText.append(text);
          }
        };
    return Simulation.runScenario(
            target.withTarget(adapter), FakeRuns.createScenario("steps: [settle]"), listener)
        .traceDigest();
  }
}
