package io.crashpoint.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.fake.SlowedLibrary;
import io.crashpoint.simulator.recording.RunListener;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLoopCheckTest {
  /** With these seeds, the wait's deadline would pass during a preemption. */
  @ParameterizedTest
  @ValueSource(longs = {2, 19, 24})
  void failureBesideAPreemptedWaitIsAViolation(long seed) {
    RunOutcome outcome = runProgram("failIfWaitIsSlow", "starve", seed);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.VIOLATION);
  }

  @Test
  void lateFailureThatASlowedLoopCausesIsInconclusive() {
    RunOutcome outcome = runProgram("reportTimeoutLate", "none", 1);

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("slows down a loop in SlowedLibrary.countDownInCallee");
  }

  @Test
  void lateFailureThatASlowedLoopCannotExplainIsAViolation() {
    assertThat(runProgram("failLongAfterLoop", "none", 1).verdict()).isEqualTo(Verdict.VIOLATION);
  }

  /** With these seeds, the failure does not recur in the second execution. */
  @ParameterizedTest
  @ValueSource(longs = {2, 7})
  void raceAfterASlowedLoopIsAViolation(long seed) {
    RunOutcome outcome = runProgram("failByChanceAfterLoop", "none", seed);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.VIOLATION);
  }

  private static RunOutcome runProgram(String program, String preemption, long seed) {
    LoadedTarget target = FakeRuns.loadTarget("threads=simulated", List.of(SlowedLibrary.class));
    FakeTarget adapter =
        new FakeTarget(
            environment -> {
              try {
                target
                    .getClassLoader()
                    .loadClass(SlowedLibrary.class.getName())
                    .getMethod(program)
                    .invoke(null);
              } catch (ReflectiveOperationException exception) {
                throw new IllegalStateException(exception);
              }
            });
    String yaml = "threads: {preemption: " + preemption + "}\nsteps: [{wait: 1s}, settle]";
    return Simulation.runScenario(
        target.withTarget(adapter),
        FakeRuns.createScenario(yaml).withSeedAndFaults(seed, List.of()),
        RunListener.NONE);
  }
}
