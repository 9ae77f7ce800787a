package io.crashpoint.explorer.probe;

import static io.crashpoint.explorer.TestTargets.addStartHook;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.executeFirstRun;
import static io.crashpoint.explorer.TestTargets.replaySeed;
import static io.crashpoint.explorer.TestTargets.syncPath;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProbeEnvironmentTest {
  @Test
  void probeSeesNoClockThatIsEarlierThanItsDisk() {
    LoadedTarget target =
        addStartHook(
            directory -> {
              FileTime now =
                  Files.getLastModifiedTime(Files.write(directory.resolve("clock"), new byte[1]));
              try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.toList()) {
                  if (Files.getLastModifiedTime(path).compareTo(now) > 0) {
                    throw new IOException(path + " is newer than the clock");
                  }
                }
              }
            });

    RunResult result =
        executeFirstRun(
            createExecutor(
                target,
                "steps: [{elect: A}, {jump_clock: {nodes: all, duration: 1h}}, {write: 3}]"));

    assertThat(result.verdict()).as(result.message()).isEqualTo(Verdict.PASS);
    assertThat(result.crashPoints().recoveries()).isPositive();
  }

  @Test
  void seedOfAnErrorIncludesTheSecondCrashOfItsProbe() {
    LoadedTarget target =
        addStartHook(
            directory -> {
              Path marker = directory.resolve("recovering");
              if (Files.exists(marker)) {
                throw new OutOfMemoryError("test");
              }
              if (Files.exists(directory.resolve("started"))) {
                Files.createFile(marker);
                syncPath(directory);
                Files.delete(marker);
              } else {
                Files.createFile(directory.resolve("started"));
              }
              syncPath(directory);
            });
    RunExecutor executor = createExecutor(target, "steps: [{write: 3}]");

    RunResult result = executeFirstRun(executor);

    assertThat(result.verdict()).isEqualTo(Verdict.ERROR);
    assertThatThrownBy(() -> replaySeed(executor, result.seed()))
        .isInstanceOf(OutOfMemoryError.class);
  }

  /** The second start leaves an empty file if the power fails right after its recovery. */
  @Test
  void seedOfAnErrorIncludesACrashAtTheEndOfTheRecovery() {
    LoadedTarget target =
        addStartHook(
            directory -> {
              Path marker = directory.resolve("marker");
              if (Files.exists(marker) && Files.size(marker) == 0) {
                throw new OutOfMemoryError("test");
              }
              boolean restarted = Files.exists(directory.resolve("started"));
              Files.write(restarted ? marker : directory.resolve("started"), new byte[0]);
              syncPath(directory);
              if (restarted) {
                Files.write(marker, new byte[1]);
              }
            });
    RunExecutor executor = createExecutor(target, "faults: {crashes: 0}\nsteps: [{write: 3}]");

    RunResult result = executeFirstRun(executor);

    assertThat(TestTargets.parseSeed(executor, result.seed()).faults())
        .hasSize(2)
        .last()
        .matches(crash -> crash.address().phase() != Phase.RECOVERY);

    assertThat(result.verdict()).isEqualTo(Verdict.ERROR);
    assertThatThrownBy(() -> replaySeed(executor, result.seed()))
        .isInstanceOf(OutOfMemoryError.class);
  }
}
