package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.executeFirstRun;
import static io.crashpoint.explorer.TestTargets.syncPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.LossKind;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.explorer.TestTargets.StartHook;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.explorer.plan.SearchTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.triage.finding.RunFinding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sweeps have an audit of 0%, so only the selection can find a bug in the first pass. */
class FirstCrashSelectionTest {
  private static final String CONFIG =
      """
      runs: 100000
      sweep: {nodes: B, phase: follower, recovery: %s, audit_percent: %s}
      disk: {model: portable}
      steps: [{elect: A}, {write: 1}, {wait: 6s}]
      """;

  @Test
  void everyCallGetsARunButNotEveryLoss() {
    List<Fault> all = listFaults(CORRECT, 100);
    List<Fault> selected = listFaults(CORRECT, 0);

    assertThat(selected).isSubsetOf(all).hasSizeLessThan(all.size() / 2);
    assertThat(listAddresses(selected)).isEqualTo(listAddresses(all));
    assertThat(listFaults(CORRECT, 50))
        .as("an audit adds skipped crashes")
        .containsAll(selected)
        .hasSizeBetween(selected.size() + 1, all.size() - 1);
  }

  @Test
  void lossThatLeavesOtherBytesInAnUnreadFileGetsARun() {
    LoadedTarget target =
        createTarget(
            directory -> syncPath(Files.writeString(directory.resolve("old"), "x".repeat(2000))),
            directory -> {});

    assertThat(listFaults(target, 0))
        .filteredOn(fault -> fault.address().role().equals("old"))
        .map(fault -> fault.effect().loss().kind())
        .as("recovery reads nothing of the file, so these losses give one state")
        .contains(LossKind.TORN_TAIL, LossKind.TORN_HEAD, LossKind.ZERO_TAIL);
  }

  @Test
  void eachLostEffectThatBreaksARecoveryByItselfIsReported() {
    List<String> names = List.of("first", "second", "third");
    LoadedTarget target =
        createTarget(
            directory -> {
              for (String name : names) {
                Path file = Files.createFile(directory.resolve(name));
                syncPath(directory);
                Files.writeString(file, name);
              }
              Files.delete(directory.resolve("old"));
              syncPath(directory);
            },
            directory -> {
              for (String name : names) {
                if (!Files.exists(directory.resolve("old"))
                    && !Files.readString(directory.resolve(name)).equals(name)) {
                  throw new IOException("a file is incomplete");
                }
              }
            });

    assertThat(
            runFirstPass(target, false).stream()
                .flatMap(run -> run.findings().stream())
                .map(RunFinding::id)
                .distinct())
        .hasSize(names.size());
  }

  /** The recovery syncs the directory only after it has relied on the rename. */
  @Test
  void killThatLeavesAnUnsyncedRenameGetsSecondCrashes() {
    StartHook deleteOldFile =
        directory -> {
          if (Files.exists(directory.resolve("new"))) {
            Files.deleteIfExists(directory.resolve("old"));
          } else if (!Files.exists(directory.resolve("old"))) {
            throw new IOException("both files are missing");
          }
          syncPath(directory);
        };
    LoadedTarget target =
        createTarget(
            directory -> {
              Path temporary = directory.resolve("temporary");
              syncPath(Files.writeString(temporary, "new"));
              Files.move(temporary, directory.resolve("new"));
              syncPath(directory);
              deleteOldFile.accessFiles(directory);
            },
            deleteOldFile);

    assertThat(runSweep(target, false, new ArrayList<>()))
        .allMatch(run -> run.verdict() == Verdict.PASS);
    assertThat(runFirstPass(target, true))
        .anyMatch(
            run ->
                run.violation() != null
                    && run.violation().message().contains("both files are missing"));
  }

  /** Recovery makes the same calls after a torn head as after other losses of the same size. */
  @Test
  void secondCrashAfterOneOfSeveralLeftoversIsFoundInTheSecondPass() {
    LoadedTarget target =
        createTarget(
            directory -> syncPath(Files.writeString(directory.resolve("old"), "x".repeat(2000))),
            directory -> {
              syncPath(directory.resolve("old"));
              Path marker = directory.resolve("marker");
              if (Files.exists(marker)
                  && Files.size(marker) == 0
                  && Files.readString(directory.resolve("old")).matches("\0+x+")) {
                throw new IOException("the marker is empty");
              }
              syncPath(Files.writeString(marker, "marker"));
              syncPath(directory);
            });

    assertThat(runSweep(target, true, new ArrayList<>()))
        .anyMatch(
            run ->
                run.violation() != null
                    && run.violation().message().contains("the marker is empty"));
  }

  @Test
  void passingSweepRunsEveryFirstCrashOfAFullAudit() {
    List<RunTask> tasks = new ArrayList<>();

    CampaignTotals totals = recordSweep(CONFIG.formatted(false, 0), tasks);

    assertThat(totals.getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(tasks.stream().map(task -> task.schedule().faults()))
        .filteredOn(faults -> faults.size() == 1)
        .map(faults -> faults.get(0))
        .containsExactlyInAnyOrderElementsOf(listFaults(CORRECT, 100));
    assertThat(totals.getCrashPoints().reusedRecoveries()).isZero();
  }

  @Test
  void lastOfSeveralEqualFirstCrashesGetsAllSecondCrashes() {
    LoadedTarget target =
        createTarget(
            directory -> {
              Files.readAllBytes(directory.resolve("old"));
              Files.delete(directory.resolve("old"));
            },
            directory -> {});
    RunTask audit =
        new RunTask(1, Schedule.createFresh(0, 1), CorpusCandidate.FULL_AUDIT.classHash());

    assertThat(
            createExecutor(target, CONFIG.formatted(true, 0))
                .executeRun(audit, new SearchState())
                .corpusCandidates())
        .filteredOn(candidate -> candidate.stateKey().equals(CorpusCandidate.ALL_SECOND_CRASHES))
        .map(candidate -> candidate.fault().address())
        .filteredOn(address -> address.role().equals("old"))
        .map(CallAddress::call)
        .containsOnly(CallKind.DELETE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void runLimitInTheSecondPassIsInconclusive(int secondPassRunCount) {
    String config = CONFIG.formatted(false, 0);
    List<RunTask> tasks = new ArrayList<>();
    recordSweep(config, tasks);
    int firstPassRunCount =
        tasks.stream()
            .map(RunTask::originClassHash)
            .toList()
            .indexOf(CorpusCandidate.FULL_AUDIT.classHash());
    assertThat(firstPassRunCount).isPositive();

    CampaignTotals totals =
        recordSweep(
            config.replace("100000", String.valueOf(firstPassRunCount + secondPassRunCount)),
            new ArrayList<>());

    assertThat(totals.getVerdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(totals.listShortfalls()).anyMatch(text -> text.contains("crash points left"));
  }

  /** Sweeps the correct target with {@code config}, and appends each run to {@code tasks}. */
  private static CampaignTotals recordSweep(String config, List<RunTask> tasks) {
    RunExecutor executor = createExecutor(CORRECT, config);
    return TestResults.runSearch(
        config,
        task -> {
          tasks.add(task);
          return executor.executeRun(task, new SearchState());
        });
  }

  /** The first crash proposes another, as the strategy does after a differing recovery. */
  @Test
  void replacingCrashRunsWithoutTheCrashThatProposedIt() {
    String config = CONFIG.formatted(false, 0);
    RunExecutor executor = createExecutor(CORRECT, config);
    List<Fault> selected = listFaults(CORRECT, 0);
    Fault skipped =
        listFaults(CORRECT, 100).stream()
            .filter(fault -> !selected.contains(fault))
            .findFirst()
            .orElseThrow();
    List<List<Fault>> executed = new ArrayList<>();

    CampaignTotals totals =
        TestResults.runSearch(
            config,
            task -> {
              List<Fault> faults = task.schedule().faults();
              executed.add(faults);
              RunResult result = executor.executeRun(task, new SearchState());
              // The second pass would run the skipped crash too.
              result
                  .corpusCandidates()
                  .removeIf(candidate -> candidate.stateKey().equals(CorpusCandidate.FULL_AUDIT));
              if (executed.size() == 2) {
                result
                    .corpusCandidates()
                    .add(new CorpusCandidate(CorpusCandidate.REPLACING_CRASH, skipped, 0));
              }
              return result;
            });

    assertThat(totals.getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(executed).contains(List.of(skipped));
  }

  /** Returns the results of a sweep, and asserts that it had no second pass. */
  private static List<RunResult> runFirstPass(LoadedTarget target, boolean secondCrashes) {
    List<RunTask> tasks = new ArrayList<>();
    List<RunResult> results = runSweep(target, secondCrashes, tasks);
    assertThat(tasks)
        .noneMatch(task -> task.originClassHash() == CorpusCandidate.FULL_AUDIT.classHash());
    return results;
  }

  private static List<RunResult> runSweep(
      LoadedTarget target, boolean secondCrashes, List<RunTask> tasks) {
    String config = CONFIG.formatted(secondCrashes, 0);
    RunExecutor executor = createExecutor(target, config);
    List<RunResult> results = new ArrayList<>();
    TestResults.runSearch(
        config,
        task -> {
          tasks.add(task);
          results.add(executor.executeRun(task, new SearchState()));
          return results.get(results.size() - 1);
        });
    return results;
  }

  /** Each node has the file {@code old}, and runs {@code lateWork} in its first incarnation. */
  private static LoadedTarget createTarget(StartHook lateWork, StartHook restartCheck) {
    return CORRECT.withTarget(
        new ForwardingTarget(CORRECT.getTarget()) {
          @Override
          public void formatNode(NodeEnvironment environment, Configuration configuration)
              throws IOException {
            Files.createFile(Files.createDirectory(resolveDirectory(environment)).resolve("old"));
            super.formatNode(environment, configuration);
          }

          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            Path directory = resolveDirectory(environment);
            if (Files.exists(directory.resolve("started"))) {
              restartCheck.accessFiles(directory);
            } else {
              Files.createFile(directory.resolve("started"));
              syncPath(directory);
              environment.getProtocolExecutor().schedule(() -> runHook(lateWork, directory), 5_000);
            }
            return super.startNode(environment);
          }
        });
  }

  /** The bundled target gives all files of the data directory itself one role. */
  private static Path resolveDirectory(NodeEnvironment environment) {
    return environment.getDataDirectory().resolve("hook");
  }

  private static void runHook(StartHook hook, Path directory) {
    try {
      hook.accessFiles(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<CallAddress> listAddresses(List<Fault> faults) {
    return faults.stream().map(Fault::address).distinct().toList();
  }

  private static List<Fault> listFaults(LoadedTarget target, int auditPercent) {
    return executeFirstRun(createExecutor(target, CONFIG.formatted(false, auditPercent)))
        .corpusCandidates()
        .stream()
        .filter(candidate -> !candidate.stateKey().equals(CorpusCandidate.FULL_AUDIT))
        .map(CorpusCandidate::fault)
        .toList();
  }

  @Test
  void anErrorOfOneRecoveryCostsOnlyItsOwnCrash() {
    LoadedTarget target =
        createTarget(
            directory -> syncPath(Files.writeString(directory.resolve("old"), "x".repeat(2000))),
            directory -> {
              if (Files.size(directory.resolve("old")) == 2000) {
                throw new OutOfMemoryError("planted");
              }
            });

    RunResult listing = executeFirstRun(createExecutor(target, CONFIG.formatted(false, 0)));

    assertThat(listing.verdict()).as(listing.message()).isEqualTo(Verdict.PASS);
    assertThat(listing.corpusCandidates())
        .anyMatch(candidate -> candidate.fault().address().role().equals("old"));
  }

  /** The heap is exhausted only during the selection of pass {@code failingPassIndex}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lackOfMemoryInOnePassOmitsNoCrashSilently(int failingPassIndex) {
    AtomicBoolean heapExhausted = new AtomicBoolean();
    LoadedTarget target =
        createTarget(
            directory -> {},
            directory -> {
              if (heapExhausted.getAndSet(false)) {
                throw new OutOfMemoryError("planted");
              }
            });
    RunExecutor executor = createExecutor(target, CONFIG.formatted(false, 0));
    List<Fault> faults = new ArrayList<>();
    ArrayDeque<Long> classHashes = new ArrayDeque<>(List.of(0L));

    for (int passIndex = 0; !classHashes.isEmpty(); passIndex++) {
      heapExhausted.set(passIndex == failingPassIndex);
      RunTask task = new RunTask(passIndex, Schedule.createFresh(0, 1), classHashes.remove());
      RunResult listing = executor.executeRun(task, new SearchState());
      if (listing.verdict() == Verdict.ERROR) {
        assertThat(passIndex).isEqualTo(1);
        assertThat(listing.message()).contains("out of memory");
        return;
      }
      for (CorpusCandidate candidate : listing.corpusCandidates()) {
        if (candidate.stateKey().equals(CorpusCandidate.FULL_AUDIT)) {
          classHashes.add(CorpusCandidate.FULL_AUDIT.classHash());
        } else {
          faults.add(candidate.fault());
        }
      }
    }

    assertThat(faults).containsExactlyInAnyOrderElementsOf(listFaults(target, 100));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyABlockingFindingSavesTheSecondPass(boolean blocking) {
    String text = CONFIG.formatted(false, 0);
    CampaignConfig config = ConfigReader.parse("test", text);
    LoadedTarget target =
        createTarget(
            directory -> Files.createFile(directory.resolve("marker")),
            directory -> {
              if (Files.exists(directory.resolve("marker"))) {
                throw new IOException("stale marker");
              }
            });
    SearchTaskRunner runner = new SearchTaskRunner(config, createExecutor(target, text));
    SearchPlan plan = new SearchPlan();
    List<SearchTask> tasks = new ArrayList<>(plan.startSearch(config));

    for (int index = 0; index < tasks.size(); index++) {
      tasks.addAll(
          plan.addSummary(
                  config,
                  runner.runTask(tasks.get(index), new SearchTaskRunner.Host() {}),
                  group -> blocking)
              .tasks());
    }

    assertThat(plan.getTotals().getFindingGroups()).isNotEmpty();
    assertThat(
            tasks.stream()
                .flatMap(task -> task.givenRuns().stream())
                .anyMatch(run -> run.classKey() == CorpusCandidate.FULL_AUDIT.classHash()))
        .isEqualTo(!blocking);
  }

  @Test
  void aLongRunRecoversOnlyItsFirstCrashesAlone() {
    RunResult listing =
        executeFirstRun(
            createExecutor(
                CORRECT,
                "runs: 100000\nsweep: {nodes: B}\nsnapshot: {interval: 0}\ntraffic: {clients: 1}\nsteps: [{elect: A}, {write: 1200}]"));

    assertThat(listing.crashPoints().recoveries()).isBetween(100L, 4_000L);
    assertThat(listing.corpusCandidates()).as("the others all get a run").hasSizeGreaterThan(2_400);
  }
}
