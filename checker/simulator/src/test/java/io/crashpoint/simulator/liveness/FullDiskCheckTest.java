package io.crashpoint.simulator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Capability;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;

/** The second start of node A fails on a full disk, and its third deletes a large file. */
class FullDiskCheckTest {
  private static final String SCENARIO =
      """
      steps:
        - wait: 1s
        - limit_disk: {nodes: A, free_bytes: 0, duration: 500ms}
        - crash: {nodes: A, kind: process-kill}
        - restart: A
        - wait: 2s
      addressed_faults:
        - {node: A, incarnation: 2, phase: recovery, role: state.tmp, call: delete, occurrence: 1, kind: %s, downtime: 1s}
      """;

  @Test
  void fileThatWasObsoleteAtTheFailedRecoveryIsAViolation() {
    RunOutcome outcome = runScenario("process-kill");

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.failureSite()).contains("before it deleted obsolete files");
  }

  @Test
  void fileThatAPowerLossMayHaveMadeObsoleteIsNoViolation() {
    RunOutcome outcome = runScenario("power-loss");

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  /** Ends the failed recovery with a crash of {@code crashKind}. */
  private static RunOutcome runScenario(String crashKind) {
    return Simulation.runScenario(
        FakeRuns.TARGET.withTarget(new LargeFileTarget()),
        FakeRuns.createScenario(SCENARIO.formatted(crashKind)),
        RunListener.NONE);
  }

  private static final class LargeFileTarget extends ForwardingTarget {
    private int startCount;

    LargeFileTarget() {
      super(new FakeTarget(environment -> {}, Capability.IO_ERROR_HANDLING));
    }

    @Override
    public boolean freesSpaceBeforeWriting(String path) {
      return true;
    }

    @Override
    public TargetNode startNode(NodeEnvironment environment) throws IOException {
      Path largeFile = environment.getDataDirectory().resolve("large");
      if (environment.getNodeId() == 0) {
        startCount++;
        if (startCount == 1) {
          Files.write(
              largeFile, new byte[10_000], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        } else if (startCount == 3) {
          Files.delete(largeFile);
        }
      }
      try {
        return super.startNode(environment);
      } catch (IOException diskFull) {
        Files.delete(largeFile.resolveSibling("state.tmp"));
        throw diskFull;
      }
    }
  }
}
