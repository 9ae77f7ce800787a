package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.addStartHook;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static io.crashpoint.explorer.TestTargets.createUnsafely;
import static io.crashpoint.explorer.TestTargets.executeFirstRun;
import static io.crashpoint.explorer.TestTargets.syncPath;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.TestResults;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.explorer.plan.CampaignTotals;
import io.crashpoint.model.Answer;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Phase;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ExhaustiveStrategyTest {
  private static final String STEPS =
      "\nsteps: [{elect: A}, {write: 3}, {crash: {nodes: B, kind: process-kill}}, {restart: B}]";

  private static List<CorpusCandidate> listCrashes(RunResult result) {
    return result.corpusCandidates().stream()
        .filter(candidate -> candidate.fault().effect().kind().isCrash())
        .toList();
  }

  private static List<CallAddress> listAddresses(RunResult result) {
    assertThat(listCrashes(result)).isNotEmpty();
    return listCrashes(result).stream().map(candidate -> candidate.fault().address()).toList();
  }

  private static List<CallAddress> listAddresses(LoadedTarget target, String config) {
    return listAddresses(executeFirstRun(createExecutor(target, config + STEPS)));
  }

  @Test
  void selectsOnlyTheNamedNodesAndPhase() {
    assertThat(listAddresses(CORRECT, "sweep: {nodes: B, phase: recovery}"))
        .allMatch(address -> address.node() == 1 && address.phase() == Phase.RECOVERY);
    assertThat(listAddresses(CORRECT, "sweep: {nodes: leader}"))
        .allMatch(address -> address.phase() == Phase.LEADER);
  }

  @Test
  void selectsNoCallWhoseNumberDependsOnTheJdk() {
    LoadedTarget target = addStartHook(directory -> createUnsafely(directory, "identity"));
    assertThat(listAddresses(target, "sweep: {nodes: B}"))
        .allMatch(CallAddress::isJdkIndependent)
        .anyMatch(address -> address.call() == CallKind.READ);
  }

  @Test
  void aSampleIsAProperSubsetOfTheSweep() {
    List<CallAddress> all = listAddresses(CORRECT, "sweep: {nodes: all, audit_percent: 100}");
    assertThat(
            listAddresses(CORRECT, "sweep: {nodes: all, sample_percent: 30, audit_percent: 100}"))
        .isSubsetOf(all)
        .hasSizeLessThan(all.size() / 2);
  }

  @Test
  void secondCrashesCoverTheNextIncarnationAndEndThere() {
    LoadedTarget target =
        addStartHook(
            directory -> {
              if (Files.exists(directory.resolve("first-start"))) {
                createUnsafely(directory, "second-start");
              }
              createUnsafely(directory, "first-start");
            });
    RunExecutor executor =
        createExecutor(target, "sweep: {nodes: B, phase: follower, recovery: true}" + STEPS);
    Fault first = executeFirstRun(executor).corpusCandidates().get(0).fault();
    Schedule crashed = Schedule.createFresh(0, 1).withFault(first, null);
    RunResult result = executor.executeRun(new RunTask(1, crashed, 1), new SearchState());
    List<CallAddress> addresses = listAddresses(result);
    assertThat(addresses).allMatch(address -> address.node() == 1 && address.incarnation() == 2);
    assertThat(addresses.stream().filter(address -> address.phase() != Phase.RECOVERY).distinct())
        .hasSizeGreaterThan(1);
    assertThat(result.crashPoints().recoveries() + result.crashPoints().reusedRecoveries())
        .as("crashes that recovery alone examined")
        .isGreaterThan(addresses.size() + 1);
    assertThat(result.recovery().data()).isEqualTo(Answer.CORRECT);

    assertThat(listCrashes(result))
        .map(candidate -> crashed.withFault(candidate.fault(), null))
        .map(schedule -> executor.executeRun(new RunTask(2, schedule, 1), new SearchState()))
        .allMatch(run -> listCrashes(run).isEmpty())
        .anyMatch(
            run ->
                run.violation() != null
                    && run.violation().message().contains("second-start is incomplete"));
  }

  @Test
  void sweepDelaysEachKindOfCallOnceAndEachFirstCrash() {
    String config = "runs: 100000\nsweep: {nodes: B, phase: follower}" + STEPS;
    RunExecutor executor = createExecutor(CORRECT, config);
    List<RunTask> delayedRuns = new ArrayList<>();
    List<Fault> firstCrashes = new ArrayList<>();

    CampaignTotals totals =
        TestResults.runSearch(
            config,
            task -> {
              List<Fault> faults = task.schedule().faults();
              if (faults.size() == 2 && faults.get(1).effect().kind() == FaultKind.SLOW_CALL) {
                delayedRuns.add(task);
              } else {
                firstCrashes.addAll(faults);
              }
              return executor.executeRun(task, new SearchState());
            });

    assertThat(totals.getVerdict()).isEqualTo(Verdict.PASS);
    assertThat(delayedRuns)
        .map(RunTask::originClassHash)
        .filteredOn(key -> key != 1) // The key of every required run.
        .isNotEmpty()
        .doesNotHaveDuplicates();
    assertThat(delayedRuns).map(run -> run.schedule().faults().get(0)).containsAll(firstCrashes);
    assertThat(delayedRuns)
        .map(run -> run.schedule().faults().stream().map(Fault::address).toList())
        .allMatch(
            addresses ->
                addresses.get(1).incarnation() == addresses.get(0).incarnation() + 1
                    && addresses.get(1).phase() == Phase.RECOVERY);
  }

  @Test
  void firstCrashThatAddsNoPropertyToItsStateGetsNoSecondCrashes() {
    RunExecutor executor =
        createExecutor(CORRECT, "sweep: {nodes: B, phase: follower, recovery: true}" + STEPS);
    CorpusCandidate repeat =
        executeFirstRun(executor).corpusCandidates().stream()
            .filter(candidate -> candidate.stateKey().equals(CorpusCandidate.SINGLE_CRASH))
            .findFirst()
            .orElseThrow();
    Schedule crashed = Schedule.createFresh(0, 1).withFault(repeat.fault(), null);

    RunResult result =
        executor.executeRun(
            new RunTask(1, crashed, repeat.stateKey().classHash()), new SearchState());

    assertThat(repeat.isRequired()).isTrue();
    assertThat(result.recovery().data()).isEqualTo(Answer.CORRECT);
    assertThat(result.crashPoints().recoveries()).as("its own, as an audit").isOne();
    assertThat(listCrashes(result)).isEmpty();
  }

  @Test
  void secondCrashThatLeavesOtherBytesInEqualFilesGetsARun() {
    assertThat(countSecondCrashRuns(0))
        .as("only the audited crash is in the recovery")
        .isEqualTo(Map.of(Phase.RECOVERY, 1L, Phase.FOLLOWER, 9L));
    assertThat(countSecondCrashRuns(1)).isEqualTo(Map.of(Phase.RECOVERY, 4L, Phase.FOLLOWER, 9L));
  }

  @Test
  void nodeThatStoresNothingAfterItsRecoveryGetsOnlyTheAuditedSecondCrash() {
    assertThat(listIdleSecondCrashes(0)).map(CallAddress::phase).containsExactly(Phase.RECOVERY);
    assertThat(listIdleSecondCrashes(1))
        .as("the audited crash, and one after each of the three increments")
        .hasSize(4)
        .doesNotHaveDuplicates()
        .allMatch(address -> address.phase() == Phase.RECOVERY);
  }

  /**
   * Lists the second crashes of all phases, after a first crash in the snapshot of an isolated B.
   */
  private static List<CallAddress> listIdleSecondCrashes(int increment) {
    RunExecutor executor =
        createExecutor(
            createCountingTarget(increment),
            "disk: {model: process}\nsweep: {nodes: B, phase: follower, recovery: true}\nsteps: [{elect: A}, {write: 3}, {wait: 1s}, {isolate: B}, {snapshot: {nodes: B, wait: false}}, {wait: 1s}, {crash: {nodes: B, kind: process-kill}}]");
    Fault first =
        executeFirstRun(executor).corpusCandidates().stream()
            .map(CorpusCandidate::fault)
            .filter(fault -> fault.address().role().startsWith("snapshot"))
            .findFirst()
            .orElseThrow();
    Schedule crashed = Schedule.createFresh(0, 1).withFault(first, null);
    return listAddresses(executor.executeRun(new RunTask(1, crashed, 1), new SearchState()));
  }

  /** Each start adds {@code increment} to the only byte of a file, three times. */
  private static LoadedTarget createCountingTarget(int increment) {
    return addStartHook(
        directory -> {
          Path file = directory.resolve("counter");
          for (int index = 0; index < 3; index++) {
            byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[1];
            content[0] = (byte) (content[0] + increment);
            Files.write(file, content, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            syncPath(file);
          }
          syncPath(directory);
        });
  }

  private static Map<Phase, Long> countSecondCrashRuns(int increment) {
    RunExecutor executor =
        createExecutor(
            createCountingTarget(increment),
            "disk: {model: process}\nsweep: {nodes: B, phase: follower, recovery: true}" + STEPS);
    Fault first = executeFirstRun(executor).corpusCandidates().get(0).fault();
    Schedule crashed = Schedule.createFresh(0, 1).withFault(first, null);
    return listCrashes(executor.executeRun(new RunTask(1, crashed, 1), new SearchState())).stream()
        .collect(
            Collectors.groupingBy(
                candidate -> candidate.fault().address().phase(), Collectors.counting()));
  }
}
