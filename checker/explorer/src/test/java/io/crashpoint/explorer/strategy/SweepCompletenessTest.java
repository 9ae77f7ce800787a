package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.executeFirstRun;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.Loss;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SweepCompletenessTest {
  private static final String SWEEP = "sweep: {nodes: B}\nsteps: [{elect: A}, {write: 3}]\n";

  @Test
  void sweepsThePointsBeforeAndAtAnAddressedFault() {
    List<Fault> expected = listFaults(createExecutor(CORRECT, SWEEP));
    CallAddress lastCall = expected.get(expected.size() - 1).address();
    Fault slowCall =
        new Fault(
            lastCall,
            new FaultEffect(FaultKind.SLOW_CALL, Loss.ALL, Duration.ofMillis(1), Nodes.NONE));
    RunExecutor executor =
        createExecutor(
            CORRECT, SWEEP + "addressed_faults: [" + ScenarioWriter.formatFault(slowCall) + "]");

    assertThat(listFaults(executor)).containsAll(expected);
    for (Fault crash : List.of(expected.get(0), expected.get(expected.size() - 1))) {
      RunResult result =
          executor.executeRun(
              new RunTask(1, Schedule.createFresh(0, 1).withFault(crash, null), 1),
              new SearchState());
      assertThat(result.verdict()).as(result.message()).isEqualTo(Verdict.PASS);
      assertThat(result.recovery()).isNotNull();
    }
  }

  @Test
  void sweepsTheCallOfAnArmedFault() {
    String steps = "sweep: {nodes: B}\nsteps: [{elect: A}, {wait: 1s}, %s{write: 3}]";

    assertThat(
            listFaults(
                createExecutor(
                    CORRECT,
                    steps.formatted(
                        "{crash: {nodes: B, kind: slow-call, at_call: 1, downtime: 1ms}}, "))))
        .containsAll(
            listFaults(createExecutor(CORRECT, steps.formatted(""))).stream()
                .filter(fault -> fault.address().occurrence() <= 3)
                .toList());
  }

  @Test
  void installSweepIncludesTheCallsThatFollowThePhase() {
    String config =
        "sweep: {nodes: B, phase: install, audit_percent: 100}\nsteps: [{elect: A}, {isolate: B}, {write: 20}, {snapshot: A}, {heal: B}, {catch_up: B}, {write: 3}, {wait: 10s}%s]";
    List<Fault> faults = listFaults(createExecutor(CORRECT, config.formatted("")));

    assertThat(faults)
        .extracting(fault -> fault.address().phase())
        .startsWith(Phase.INSTALL)
        .endsWith(Phase.FOLLOWER);
    String longerConfig = config.formatted(", {write: 9}");
    assertThat(listFaults(createExecutor(CORRECT, longerConfig)))
        .containsAll(faults)
        .hasSizeGreaterThan(faults.size())
        .isEqualTo(
            listFaults(createExecutor(CORRECT, longerConfig.replace(", phase: install", "")))
                .stream()
                .dropWhile(fault -> fault.address().phase() != Phase.INSTALL)
                .toList());
    String restart = ", {crash: {nodes: B, kind: process-kill}}, {restart: B}";
    assertThat(listFaults(createExecutor(CORRECT, config.formatted(restart + ", {write: 9}"))))
        .as("the sweep ends with the incarnation that installed")
        .isNotEmpty()
        .isSubsetOf(faults)
        .isEqualTo(listFaults(createExecutor(CORRECT, config.formatted(restart))));
  }

  @Test
  void recoveryThatLeavesUnsyncedStateGetsACrashAfterItsNextPromise() {
    LoadedTarget target =
        TestTargets.addStartHook(
            directory -> Files.writeString(directory.resolve("unsynced"), "content"));
    RunExecutor executor =
        createExecutor(
            target,
            "sweep: {nodes: B, phase: follower, recovery: true}\nsteps: [{elect: A}, {write: 3}, {catch_up: B}, {write: 3}]");
    Schedule crashed = Schedule.createFresh(0, 1).withFault(listFaults(executor).get(0), null);

    RunResult result = executor.executeRun(new RunTask(1, crashed, 1), new SearchState());

    // The first call after the recovery has the occurrence 1.
    assertThat(result.corpusCandidates())
        .map(candidate -> candidate.fault().address())
        .anyMatch(address -> address.phase() != Phase.RECOVERY && address.occurrence() > 1);
  }

  @Test
  void secondCrashReachesAWriteThatOnlyARestartedNodeMakesLater() {
    LoadedTarget target =
        CORRECT.withTarget(
            new ForwardingTarget(CORRECT.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                Path directory = environment.getDataDirectory();
                if (Files.exists(directory.resolve("late"))) {
                  TestTargets.createUnsafely(directory, "late");
                } else if (Files.exists(directory.resolve("started"))) {
                  scheduleLateWrite(environment);
                } else {
                  Files.createFile(directory.resolve("started"));
                  TestTargets.syncPath(directory);
                }
                return super.startNode(environment);
              }
            });
    RunExecutor executor =
        createExecutor(
            target,
            "sweep: {nodes: B, phase: follower, recovery: true}\nsteps: [{elect: A}, {write: 3}, {wait: 10s}]");
    Schedule crashed = Schedule.createFresh(0, 1).withFault(listFaults(executor).get(0), null);

    RunResult result = executor.executeRun(new RunTask(1, crashed, 1), new SearchState());

    assertThat(result.verdict()).isEqualTo(Verdict.PASS);
    assertThat(result.corpusCandidates())
        .map(candidate -> new RunTask(2, crashed.withFault(candidate.fault(), null), 1))
        .map(task -> executor.executeRun(task, new SearchState()).violation())
        .anyMatch(
            violation -> violation != null && violation.message().contains("late is incomplete"));
  }

  /** The audit draws one of the skipped crashes, so a single seed can find the bug by chance. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void secondCrashReachesADiskThatDiffersOnlyInAModificationTime(long seed) {
    assertSecondCrashFindsChange(
        TestTargets.addStartHook(SweepCompletenessTest::checkAndChangeTime), seed);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void secondCrashReachesADiskThatDiffersOnlyInAnInodeNumber(long seed) {
    assertSecondCrashFindsChange(
        TestTargets.addStartHook(SweepCompletenessTest::checkAndSwapInodes), seed);
  }

  private static void assertSecondCrashFindsChange(LoadedTarget target, long seed) {
    RunExecutor executor =
        createExecutor(
            target,
            "sweep: {nodes: B, phase: follower, recovery: true}\nsteps: [{elect: A}, {write: 1}]");
    Schedule crashed = Schedule.createFresh(0, seed).withFault(listFaults(executor).get(0), null);

    RunResult result = executor.executeRun(new RunTask(1, crashed, 1), new SearchState());

    assertThat(result.verdict()).isEqualTo(Verdict.PASS);
    assertThat(result.corpusCandidates())
        .filteredOn(candidate -> candidate.fault().effect().kind().isCrash())
        .map(candidate -> new RunTask(2, crashed.withFault(candidate.fault(), null), 1))
        .map(task -> executor.executeRun(task, new SearchState()).violation())
        .anyMatch(violation -> violation != null && violation.message().contains("has changed"));
  }

  /** At one call of a restart, `stamp` has a modification time that the next start refuses. */
  private static void checkAndChangeTime(Path directory) throws IOException {
    Path file = directory.resolve("stamp");
    FileTime expectedTime = FileTime.fromMillis(1_000);
    if (!Files.exists(file)) {
      TestTargets.syncPath(Files.setLastModifiedTime(Files.createFile(file), expectedTime));
      TestTargets.syncPath(directory);
    } else if (Files.getLastModifiedTime(file).equals(expectedTime)) {
      TestTargets.syncPath(file);
      TestTargets.syncPath(Files.setLastModifiedTime(file, FileTime.fromMillis(2_000)));
      Files.setLastModifiedTime(file, expectedTime);
    } else {
      throw new IOException("the modification time of stamp has changed");
    }
  }

  /**
   * A restart swaps two empty files twice. Between the swaps, the disk differs from its first state
   * only in inode numbers. A start ignores a swap in progress, since the fingerprint of a disk with
   * an unsynced rename includes those numbers.
   */
  private static void checkAndSwapInodes(Path directory) throws IOException {
    Path stamp = directory.resolve("stamp");
    Path first = directory.resolve("first");
    Path second = directory.resolve("second");
    Path spare = directory.resolve("spare");
    FileTime idleTime = FileTime.fromMillis(1_000);
    if (!Files.exists(stamp)) {
      TestTargets.syncPath(Files.createFile(first));
      TestTargets.syncPath(Files.createFile(second));
      TestTargets.syncPath(Files.setLastModifiedTime(Files.createFile(stamp), idleTime));
      TestTargets.syncPath(directory);
    } else if (Files.getLastModifiedTime(stamp).equals(idleTime)) {
      if (readInodeNumber(first) > readInodeNumber(second)) {
        throw new IOException("the inode number of first has changed");
      }
      TestTargets.syncPath(stamp);
      for (int swapCount = 0; swapCount < 2; swapCount++) {
        TestTargets.syncPath(Files.setLastModifiedTime(stamp, FileTime.fromMillis(2_000)));
        Files.move(first, spare);
        Files.move(second, first);
        Files.move(spare, second);
        TestTargets.syncPath(directory);
        TestTargets.syncPath(Files.setLastModifiedTime(stamp, idleTime));
      }
    }
  }

  private static long readInodeNumber(Path file) throws IOException {
    return ((Number) Files.readAttributes(file, BasicFileAttributes.class).fileKey()).longValue();
  }

  private static void scheduleLateWrite(NodeEnvironment environment) {
    Runnable write =
        () -> {
          try {
            TestTargets.createUnsafely(environment.getDataDirectory(), "late");
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        };
    environment.getProtocolExecutor().schedule(write, 5_000);
  }

  private static List<Fault> listFaults(RunExecutor executor) {
    return executeFirstRun(executor).corpusCandidates().stream()
        .filter(candidate -> !candidate.stateKey().equals(CorpusCandidate.FULL_AUDIT))
        .map(CorpusCandidate::fault)
        .toList();
  }
}
