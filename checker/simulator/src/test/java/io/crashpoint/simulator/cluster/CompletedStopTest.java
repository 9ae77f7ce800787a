package io.crashpoint.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.application.WorkloadDriver;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.trace.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Each test has one timer, which fires while the process outlives its stop. */
class CompletedStopTest {
  @Test
  void reportsAMessageOfATaskThatThenThrows() {
    RunOutcome outcome =
        runTimerAfterStop(
            environment -> {
              environment.sendMessage(1, "", new Message(Message.Kind.OTHER, 1, 0, 0, false));
              throw new IllegalStateException("the log is closed");
            });

    assertThat(outcome.failureSite())
        .isEqualTo("the node sent a message after its stop had completed");
  }

  @Test
  void acceptsAnExceptionAlone() {
    RunOutcome outcome =
        runTimerAfterStop(
            environment -> {
              throw new IllegalStateException("the log is closed");
            });

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.PASS);
  }

  @Test
  void reportsAChangeOfTheLibrarysFiles() {
    RunOutcome outcome = runTimerAfterStop(environment -> createDirectory(environment, "log"));

    assertThat(outcome.failureSite()).startsWith("the node changed the file");
  }

  /** The host closes the workload only at its exit, so the workload's own timers still run. */
  @Test
  void acceptsAChangeOfTheWorkloadsFiles() {
    RunOutcome outcome =
        runTimerAfterStop(environment -> createDirectory(environment, WorkloadDriver.KEY));

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.PASS);
  }

  private static void createDirectory(NodeEnvironment environment, String name) {
    try {
      Files.createDirectory(environment.getDataDirectory().resolve(name));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static RunOutcome runTimerAfterStop(Consumer<NodeEnvironment> timerTask) {
    AtomicBoolean fired = new AtomicBoolean();
    FakeTarget target =
        new FakeTarget(
            environment -> {
              if (environment.getNodeId() == 0 && !fired.get()) {
                Runnable task =
                    () -> {
                      fired.set(true);
                      timerTask.accept(environment);
                    };
                environment.getProtocolExecutor().schedule(task, 10_000);
              }
            },
            Capability.CLEAN_STOP,
            Capability.STOP_ENDS_WORK);
    RunOutcome outcome =
        Simulation.runScenario(
            FakeRuns.TARGET.withTarget(target),
            FakeRuns.createScenario(
                "steps: [{write: 1}, {stop: {nodes: A, linger: 20s}}, {wait: 30s}]"),
            RunListener.NONE);
    assertThat(fired).isTrue();
    return outcome;
  }
}
