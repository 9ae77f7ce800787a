package io.crashpoint.explorer.probe;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.addStartHook;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.executeFirstRun;
import static io.crashpoint.explorer.TestTargets.replaySeed;
import static io.crashpoint.explorer.TestTargets.syncPath;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** Only a crash in a recovery leaves the lock file, and a start within 5 s of that fails. */
  @Test
  void sweepRecoversASecondCrashAfterItsOwnDowntime() {
    LoadedTarget target =
        CORRECT.withTarget(
            new ForwardingTarget(CORRECT.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                Path directory = environment.getDataDirectory();
                Path lock = directory.resolve("lock");
                if (Files.exists(lock)
                    && environment.getTimeMillis()
                        < Long.parseLong(Files.readString(lock)) + 5_000) {
                  throw new IOException("the lock has not expired");
                }
                if (Files.exists(directory.resolve("started"))) {
                  Path temporary = directory.resolve("lock.tmp");
                  syncPath(
                      Files.writeString(temporary, Long.toString(environment.getTimeMillis())));
                  Files.move(temporary, lock, StandardCopyOption.REPLACE_EXISTING);
                  Files.delete(lock);
                } else {
                  Files.createFile(directory.resolve("started"));
                }
                syncPath(directory);
                return super.startNode(environment);
              }
            });
    RunExecutor executor =
        createExecutor(
            target, "sweep: {nodes: B, phase: follower, recovery: true}\nsteps: [{elect: A}]");

    // The audit runs one random second crash, so a single first crash could pass by chance.
    for (CorpusCandidate first : executeFirstRun(executor).corpusCandidates().subList(0, 3)) {
      Schedule schedule = Schedule.createFresh(0, 1).withFault(first.fault(), null);
      assertThat(
              executor
                  .executeRun(new RunTask(1, schedule, 1), new SearchState())
                  .corpusCandidates())
          .as("the second crashes after %s", first.fault())
          .map(
              second ->
                  executor
                      .getScenarioFactory()
                      .formatSeed(schedule.withFault(second.fault(), null)))
          .anyMatch(seed -> replaySeed(executor, seed).verdict() == Verdict.VIOLATION);
    }
  }

  @Test
  void clusterRepeatsASecondCrashInARecoveryWithRandomCalls() {
    LoadedTarget target =
        CORRECT.withTarget(
            new ForwardingTarget(CORRECT.getTarget()) {
              @Override
              public TargetNode startNode(NodeEnvironment environment) throws IOException {
                Path directory = environment.getDataDirectory();
                if (Files.exists(directory.resolve("started"))) {
                  for (int count = environment.getRandom().nextInt(1000); count >= 0; count--) {
                    syncPath(directory);
                  }
                  TestTargets.createUnsafely(directory, "recovered");
                } else {
                  Files.createFile(directory.resolve("started"));
                  syncPath(directory);
                }
                return super.startNode(environment);
              }
            });

    RunResult result =
        executeFirstRun(createExecutor(target, "faults: {crashes: 0}\nsteps: [{write: 3}]"));

    assertThat(result.verdict()).as(result.message()).isEqualTo(Verdict.VIOLATION);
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

  @Test
  void seedOfABlockedRunIncludesACrashAtTheEndOfTheRecovery() {
    String config = "runs: 1\nfaults: {crashes: 0}\nsteps: [{write: 3}]";
    CompletableFuture<Void> release = new CompletableFuture<>();
    RunExecutor executor = createExecutor(createTargetWithUnsyncedMarker(release::join), config);

    CampaignTotals totals =
        new SearchTaskRunner(ConfigReader.parse("test", config), executor)
            .runSearch(new SearchTaskRunner.Host() {});
    release.complete(null);

    assertEndsAfterRecovery(executor, totals.getUndecidedExamples().get(0).seed());
  }

  @Test
  void seedOfAnErrorIncludesACrashAtTheEndOfTheRecovery() {
    LoadedTarget target =
        createTargetWithUnsyncedMarker(
            () -> {
              throw new OutOfMemoryError("test");
            });
    RunExecutor executor = createExecutor(target, "faults: {crashes: 0}\nsteps: [{write: 3}]");

    RunResult result = executeFirstRun(executor);

    assertEndsAfterRecovery(executor, result.seed());

    assertThat(result.verdict()).isEqualTo(Verdict.ERROR);
    assertThatThrownBy(() -> replaySeed(executor, result.seed()))
        .isInstanceOf(OutOfMemoryError.class);
  }

  /** A worker reports the last published seed if the JVM ends. */
  @ParameterizedTest
  @ValueSource(strings = {"runs: 1", "runs: 9\nsweep: {nodes: B, phase: follower, recovery: true}"})
  void publishedSeedReplaysACrashAtTheEndOfTheRecovery(String search) {
    String config = search + "\nsteps: [{elect: A}, {write: 3}]";
    AtomicReference<String> lastSeed = new AtomicReference<>();
    List<String> failingSeeds = new ArrayList<>();
    RunExecutor executor =
        createExecutor(
            createTargetWithUnsyncedMarker(() -> failingSeeds.add(lastSeed.get())), config);
    new SearchTaskRunner(ConfigReader.parse("test", config), executor)
        .runSearch(
            new SearchTaskRunner.Host() {
              @Override
              public void onSeedChanged(long runId, String seed) {
                lastSeed.set(seed);
              }
            });
    List<String> seeds = List.copyOf(failingSeeds);

    assertThat(seeds).isNotEmpty();
    for (String seed : seeds) {
      failingSeeds.clear();
      replaySeed(executor, seed);
      assertThat(failingSeeds).as(seed).isNotEmpty();
    }
  }

  private static void assertEndsAfterRecovery(RunExecutor executor, String seed) {
    assertThat(TestTargets.parseSeed(executor, seed).faults())
        .hasSize(2)
        .last()
        .extracting(Fault::address)
        .matches(address -> address.isSameCall(CallAddress.createRecoveryEnd(address.node(), 2)));
    AtomicBoolean reached = new AtomicBoolean();
    Simulation.runScenario(
        createTargetWithUnsyncedMarker(() -> reached.set(true)),
        executor.getScenarioFactory().createScenario(TestTargets.parseSeed(executor, seed)),
        RunListener.NONE);
    assertThat(reached).isTrue();
  }

  /**
   * A power loss after the second start empties a file, for which the third runs {@code failure}.
   */
  private static LoadedTarget createTargetWithUnsyncedMarker(Runnable failure) {
    return addStartHook(
        directory -> {
          Path marker = directory.resolve("marker");
          if (Files.exists(marker) && Files.size(marker) == 0) {
            failure.run();
          }
          boolean restarted = Files.exists(directory.resolve("started"));
          Files.write(restarted ? marker : directory.resolve("started"), new byte[0]);
          syncPath(directory);
          if (restarted) {
            Files.write(marker, new byte[1]);
          }
        });
  }
}
