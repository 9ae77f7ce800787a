package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.syncPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.StateKey;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.execution.SearchTaskRunner;
import io.crashpoint.explorer.plan.SearchPlan;
import io.crashpoint.explorer.plan.SearchSummary;
import io.crashpoint.explorer.plan.SearchTask;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each library fails after a second crash from which its node alone recovers correctly. */
class SecondPassTest {
  private static final String CONFIG =
      """
      runs: 100000
      sweep: {nodes: B, phase: follower, recovery: true, audit_percent: 0}
      steps: [{elect: A}, {wait: 1s}]
      """;

  private interface NodeHook {
    void accessFiles(NodeEnvironment environment, Path directory) throws IOException;
  }

  /** Every recovery leaves the same files and reports the same state. */
  @Test
  void secondCrashThatChangesOnlyTheMemoryOfTheNextIncarnationIsRun() {
    LoadedTarget target =
        createTarget(
            (environment, directory) -> {},
            (environment, directory) -> {
              try (Stream<Path> markers = Files.list(directory)) {
                String names =
                    markers
                        .map(path -> path.getFileName().toString())
                        .sorted()
                        .collect(Collectors.joining());
                if (!names.isEmpty()) {
                  scheduleFailure(environment, names);
                }
              }
              for (int index = 0; index < 8; index++) {
                Files.write(directory.resolve(String.valueOf(index)), new byte[0]);
                syncPath(directory);
              }
              for (int index = 0; index < 8; index++) {
                Files.delete(directory.resolve(String.valueOf(index)));
                syncPath(directory);
              }
            });

    assertThat(listFailures(target)).as("one for each set of markers").hasSize(15);
  }

  /**
   * The flag stands for an acknowledgement below the claim level LOG, which no key of a crash has.
   * The node sets it between two calls of which the first changes nothing.
   */
  @Test
  void lastOfSeveralEqualSecondCrashesIsRun() {
    AtomicBoolean acknowledged = new AtomicBoolean();
    LoadedTarget target =
        createTarget(
            (environment, directory) -> acknowledged.set(false),
            (environment, directory) -> {
              if (acknowledged.getAndSet(false)) {
                scheduleFailure(environment, "acknowledged");
              }
              Path marker = Files.write(directory.resolve("marker"), new byte[0]);
              syncPath(directory);
              Files.readAllBytes(marker);
              acknowledged.set(true);
              Files.delete(marker);
              acknowledged.set(false);
              syncPath(directory);
            });

    assertThat(listFailures(target)).containsExactly("acknowledged");
  }

  @Test
  void firstCrashesShareTheRunsOfEqualSecondCrashes() {
    RunExecutor executor = createExecutor(CORRECT, CONFIG);
    Schedule fresh = Schedule.createFresh(0, 1);
    List<StateKey> runKeys = new ArrayList<>();

    RunTask audit = new RunTask(1, fresh, CorpusCandidate.FULL_AUDIT.classHash());
    for (CorpusCandidate first : executor.executeRun(audit, new SearchState()).corpusCandidates()) {
      RunTask task =
          new RunTask(2, fresh.withFault(first.fault(), null), first.stateKey().classHash());
      executor.executeRun(task, new SearchState()).corpusCandidates().stream()
          .filter(second -> second.fault().effect().kind().isCrash() && !second.isRequired())
          .forEach(second -> runKeys.add(second.stateKey()));
    }

    assertThat(Set.copyOf(runKeys)).isNotEmpty().hasSizeLessThan(runKeys.size());
  }

  /** The cluster damages no disk before the first saved entry. */
  @Test
  void clusterAndRecoveryAloneAgreeUnderTheCorruptModel() {
    RunExecutor executor = createExecutor(CORRECT, CONFIG + "disk: {model: corrupt}");
    Schedule fresh = Schedule.createFresh(0, 1);
    List<CorpusCandidate> crashes =
        executor.executeRun(new RunTask(1, fresh, 0), new SearchState()).corpusCandidates();

    assertThat(crashes)
        .isNotEmpty()
        .allSatisfy(
            crash -> {
              RunTask task =
                  new RunTask(
                      2,
                      fresh.withFault(crash.fault(), null),
                      CorpusCandidate.SINGLE_CRASH.classHash());
              RunResult result = executor.executeRun(task, new SearchState());
              assertThat(result.crashPoints().auditDifferences()).isZero();
            });
  }

  /** Both counts should be 0: see journal/bugs/sweep-lists-omitted-damage-after-a-restore.md. */
  @Test
  void restoredClusterAndRecoveryAloneDifferBecauseOfOpenBug() {
    assertThat(countDifferencesAfterRestore("linux")).isZero();
    assertThat(countDifferencesAfterRestore("corrupt")).isPositive();
  }

  private static long countDifferencesAfterRestore(String diskModel) {
    String config =
        """
        runs: 100000
        disk: {model: %s}
        sweep: {nodes: D, recovery: true, audit_percent: 0}
        steps: [{elect: A}, {write: 1}, {back_up: leader}, {restore: {voters: [A, B, D]}}, {wait: 1s}]
        """;
    RunExecutor executor = createExecutor(CORRECT, config.formatted(diskModel));
    Schedule fresh = Schedule.createFresh(0, 1);
    List<CorpusCandidate> crashes =
        executor.executeRun(new RunTask(1, fresh, 0), new SearchState()).corpusCandidates();
    assertThat(crashes).isNotEmpty();
    long classHash = CorpusCandidate.SINGLE_CRASH.classHash();
    return crashes.stream()
        .map(crash -> new RunTask(2, fresh.withFault(crash.fault(), null), classHash))
        .map(task -> executor.executeRun(task, new SearchState()))
        .mapToLong(result -> result.crashPoints().auditDifferences())
        .sum();
  }

  /** Each run of an upgrade has a view of its own. */
  @Test
  void viewsOfABuildShareItsInstrumentedCopy() {
    assertThat(CORRECT.withTarget(CORRECT.getTarget()).getInstrumentedCopy())
        .isSameAs(CORRECT.getInstrumentedCopy());
  }

  /** Returns the distinct messages that the runs of both passes fail with. */
  private static List<String> listFailures(LoadedTarget target) {
    List<RunResult> results = new ArrayList<>();
    CampaignConfig config = ConfigReader.parse("test", CONFIG);
    SearchTaskRunner runner = new SearchTaskRunner(config, createExecutor(target, CONFIG));
    SearchTaskRunner.Host host =
        new SearchTaskRunner.Host() {
          @Override
          public void onRunListed(RunResult result) {
            results.add(result);
          }
        };
    SearchPlan plan = new SearchPlan();
    List<SearchTask> tasks = new ArrayList<>(plan.startSearch(config));

    for (int index = 0; index < tasks.size(); index++) {
      SearchSummary summary = runner.runTask(tasks.get(index), host);
      tasks.addAll(plan.addSummary(config, summary, group -> false).tasks());
    }

    return results.stream()
        .filter(result -> result.verdict() != Verdict.PASS)
        .map(result -> result.violation().message().replaceAll("(?s).*<(\\w+)>.*", "$1"))
        .distinct()
        .toList();
  }

  private static void scheduleFailure(NodeEnvironment environment, String message) {
    Runnable failure =
        () -> {
          throw new IllegalStateException("<" + message + ">");
        };
    environment.getProtocolExecutor().schedule(failure, 300);
  }

  /** Only B runs the hooks, in its first and in each later incarnation. */
  private static LoadedTarget createTarget(NodeHook startHook, NodeHook restartHook) {
    return CORRECT.withTarget(
        new ForwardingTarget(CORRECT.getTarget()) {
          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            Path directory = environment.getDataDirectory().resolve("hook");
            if (environment.getNodeId() == 1 && Files.exists(directory)) {
              restartHook.accessFiles(environment, directory);
            } else if (environment.getNodeId() == 1) {
              syncPath(Files.createDirectory(directory).getParent());
              startHook.accessFiles(environment, directory);
            }
            return super.startNode(environment);
          }
        });
  }
}
