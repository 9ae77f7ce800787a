package io.crashpoint.explorer.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.step.Mask;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MaskChooserTest {
  private static final String CONFIG =
      """
      disk: {model: linux}
      snapshot: {bytes: 1KB}
      traffic: {operations: 10}
      faults: {crashes: 4, io_errors: 0, resource_limits: 0, cycle_percent: 0}
      """;

  @Test
  void unsyncedFileIsTreatedAsSyncedButStillProbed() {
    List<RunResult> results =
        runWithMutes(TestTargets.addStartHook(MaskChooserTest::publishWithoutSync));

    assertThat(results).anyMatch(result -> hasMask(result.seed(), Mask.Kind.SYNC_FILES));
  }

  @Test
  void nodeIsKilledBeforeItBreaksARule() {
    LoadedTarget target =
        TestTargets.CORRECT.withTarget(
            new ForwardingTarget(TestTargets.CORRECT.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                Path marker = environment.getDataDirectory().resolve("started");
                if (environment.getNodeId() == 0 && !Files.exists(marker)) {
                  Files.createFile(marker);
                  TestTargets.syncPath(environment.getDataDirectory());
                  Runnable falseClaim =
                      () -> environment.getObserver().reportClaim(new Event.Committed(1 << 20));
                  environment.getProtocolExecutor().schedule(falseClaim, 150);
                }
                return super.startNode(environment);
              }
            });

    assertThat(runWithMutes(target))
        .anyMatch(result -> hasMask(result.seed(), Mask.Kind.KILL_NODE));
  }

  /** Mutes findings until no new one appears; every run must then pass and replay. */
  private static List<RunResult> runWithMutes(LoadedTarget target) {
    Set<String> mutes = new TreeSet<>();
    while (true) {
      RunExecutor executor = TestTargets.createExecutor(target, CONFIG + "muted: " + mutes);
      List<RunResult> results =
          LongStream.range(0, 4)
              .mapToObj(seed -> new RunTask(seed, 0, Schedule.createFresh(0, seed), 0))
              .map(task -> executor.executeRun(task, new CoverageMap()))
              .toList();
      if (!mutes.addAll(
          results.stream()
              .flatMap(result -> result.findings().stream())
              .map(finding -> "{id: " + finding.id() + ", reason: known, until: 2999-01-01}")
              .toList())) {
        for (RunResult result : results) {
          assertThat(result.verdict()).as(result.message()).isEqualTo(Verdict.PASS);
          assertThat(TestTargets.replaySeed(executor, result.seed()).traceDigest())
              .isEqualTo(result.traceDigest());
        }
        return results;
      }
    }
  }

  private static boolean hasMask(String seed, Mask.Kind kind) {
    return SeedToken.parse(seed).schedule().masks().stream().anyMatch(mask -> mask.kind() == kind);
  }

  private static void publishWithoutSync(Path directory) throws IOException {
    Path file = directory.resolve("identity");
    if (!Files.exists(file)) {
      Path temporaryFile = Files.writeString(directory.resolve("identity.tmp"), "node");
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      TestTargets.syncPath(directory);
    } else if (Files.size(file) == 0) {
      throw new IOException("identity is empty");
    }
  }
}
