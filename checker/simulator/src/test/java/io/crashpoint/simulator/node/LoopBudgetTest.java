package io.crashpoint.simulator.node;

import static io.crashpoint.simulator.fake.FakeRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.target.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LoopBudgetTest {
  private static final int BATCH_ITERATIONS = 256;
  private static final int MAX_ITERATION_COST = 32;

  @Test
  void loopOverSeveralBudgetsIsNoHang() {
    assertThat(runTask(environment -> runIterations(4 << 20)).verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void scanOfALargeFileIsNoHang() {
    RunOutcome outcome =
        runTask(
            environment -> {
              appendBytes(environment, 64 << 20);
              runIterations(128 << 20);
            });

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void loopOverTheBitsOfAccessedBytesIsNoHang() {
    RunOutcome outcome =
        runTask(
            environment -> {
              for (int count = 0; count < 64; count++) {
                appendBytes(environment, 1 << 20);
                runIterations(32 << 20, 1);
              }
            });

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void loopOverBitsOfUnwrittenDataIsNoHang() {
    RunOutcome outcome =
        runScript(
            "steps: [{write_sized: {bytes: 10MB, count: 1, optional: true}}]",
            environment -> runIterations(180_000_000, 3));

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void endlessLoopIsAHang() {
    assertThat(runTask(environment -> runIterations(Long.MAX_VALUE)).violation().rule())
        .isEqualTo(Rule.NODE_HUNG);
  }

  @Test
  void endlessWritesEndAtABoundedSize() {
    RunOutcome outcome =
        runTask(
            environment -> {
              while (true) {
                appendBytes(environment, 1 << 20);
                runIterations(4_096);
              }
            });

    assertThat(outcome.violation().rule()).isEqualTo(Rule.NODE_HUNG);
    // Files.write makes 128 calls for each MiB. All budgets together would allow 1,300 MiB.
    assertThat(outcome.statistics().getEventCount()).isLessThan(400 * 128);
  }

  private static RunOutcome runTask(Consumer<NodeEnvironment> task) {
    return runScript("steps: [settle]", task);
  }

  private static void runIterations(long iterationCount) {
    runIterations(iterationCount, MAX_ITERATION_COST);
  }

  private static void runIterations(long iterationCount, int iterationCost) {
    for (long count = 0; count < iterationCount; count += BATCH_ITERATIONS) {
      Sandbox.getCurrent().chargeIterations(BATCH_ITERATIONS, iterationCost, false);
    }
  }

  private static void appendBytes(NodeEnvironment environment, int byteCount) {
    try {
      Files.write(
          environment.getDataDirectory().resolve("segment"),
          new byte[byteCount],
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
