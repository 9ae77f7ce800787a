package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.explorer.CorpusCandidate;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SharedRecoveries;
import io.crashpoint.explorer.StateKey;
import io.crashpoint.explorer.TestTargets;
import io.crashpoint.explorer.probe.ProbedCrash;
import io.crashpoint.explorer.workload.ListWorkload;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.application.WorkloadObligation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.node.IsolatedNode;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.RunPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B restarts on the disk of its first storage call, which then does not change. */
class SecondCrashSelectionTest {
  private static final String CONFIG =
      "sweep: {nodes: B, recovery: true}\nsteps: [{elect: A}, {write: 3}, {catch_up: B}]";
  private static final FaultEffect KILL = FaultEffect.create(FaultKind.PROCESS_KILL, Loss.ALL);
  private static final CallAddress FIRST_CRASH =
      new CallAddress(1, 1, Phase.FOLLOWER, "log", CallKind.SYNC, 1);

  private final Scenario scenario =
      createExecutor(CORRECT, CONFIG)
          .getScenarioFactory()
          .createScenario(Schedule.createFresh(0, 1));
  private final List<CapturedCrashPoint> points = new ArrayList<>();
  private RecoveredState recoveredState;

  @Test
  void unchangedDiskGetsARunForEachNewPromiseThatItBreaks() {
    assertThat(finishRun(UnaryOperator.identity()).corpusCandidates())
        .map(candidate -> candidate.fault().address())
        .as("a point for each of the three acknowledged writes")
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoveryAloneReplacesRunsOnlyIfItAgreesWithTheCluster(boolean agrees) {
    SearchReport report = finishRun(state -> agrees ? state : RecoveredState.UNREPORTED);

    assertThat(report.counts().audited()).isOne();
    assertThat(report.counts().auditDifferences()).isEqualTo(agrees ? 0 : 1);
    assertThat(
            report.corpusCandidates().stream()
                .anyMatch(
                    candidate ->
                        candidate.fault().effect().kind().isCrash() && !candidate.isRequired()))
        .as("recovery alone has chosen second crashes")
        .isEqualTo(agrees);
    assertThat(
            report.corpusCandidates().stream()
                .anyMatch(
                    candidate -> candidate.stateKey().equals(CorpusCandidate.REPLACING_CRASH)))
        .as("the other losses at the first crash are run")
        .isEqualTo(!agrees);
  }

  /** {@code clusterState} maps the state on B's disk to the one that the cluster reports. */
  private SearchReport finishRun(UnaryOperator<RecoveredState> clusterState) {
    SearchStrategy strategy =
        new ExhaustiveStrategy(
            ConfigReader.parse("test", CONFIG),
            new RunTask(
                1, Schedule.createFresh(0, 1).withFault(new Fault(FIRST_CRASH, KILL), null), 1),
            scenario,
            new SharedRecoveries(),
            crash -> {});
    runScenario(
        point -> {
          if (points.size() == 1) {
            strategy.onRepeatedPoint(replaceCall(point, FIRST_CRASH), new RunPosition(0, 0));
          }
          CallAddress address =
              new CallAddress(1, 2, Phase.RECOVERY, "log", CallKind.SYNC, points.size());
          strategy.onCrashPoint(replaceCall(point, address), new RunPosition(0, 0));
        });
    strategy.onFault(createFirstCrash());
    strategy.onRecovery(
        1,
        clusterState.apply(recoveredState),
        points.get(0).validator().checkRecovery(points.get(0).obligation(), recoveredState));
    return strategy.finishRun();
  }

  /** Returns {@code point} at {@code address}, with the first point's disk. */
  private CrashPoint replaceCall(CrashPoint point, CallAddress address) {
    return new CrashPoint(
        address,
        point.call(),
        0,
        0,
        null,
        true,
        false,
        new SimulatedDisk(
            points.get(0).disk().createImage(DiskModel.PROCESS, Loss.ALL), call -> null),
        point.roles(),
        point.validator(),
        point.workload(),
        point.nextSetup(),
        point.time(),
        point.host());
  }

  @Test
  void equalViolatingStatesGetOneRunForEachCall() throws IOException {
    runScenario(point -> {});
    int lastIndex = points.size() - 1;

    assertThat(
            selectCrashes(
                createRecoverer(scenario, new SharedRecoveries()),
                replaceDisk(lastIndex, "first"),
                replaceDisk(lastIndex, "second"),
                replaceDisk(lastIndex - 1, "third")))
        .map(candidate -> candidate.fault().address())
        .containsExactly(points.get(lastIndex).address(), points.get(lastIndex - 1).address());
  }

  @Test
  void equalOutcomesOfDifferentRunsHaveOneKey() throws IOException {
    runScenario(point -> {});
    List<StateKey> keys = new ArrayList<>();
    for (String fileName : List.of("first", "first", "second")) {
      selectCrashes(createRecoverer(scenario, new SharedRecoveries()), replaceDisk(0, fileName))
          .forEach(candidate -> keys.add(candidate.stateKey()));
    }

    assertThat(keys).hasSize(3).doesNotContain(StateKey.NONE);
    assertThat(keys.get(0)).isEqualTo(keys.get(1)).isNotEqualTo(keys.get(2));
  }

  @Test
  void withoutAReportedStateTheLastCrashOfEachOutcomeIsRun() throws IOException {
    runScenario(point -> {});
    List<ProbedCrash> crashes =
        List.of(
            new ProbedCrash(replaceDisk(0, "first"), KILL),
            new ProbedCrash(replaceDisk(1, "first"), KILL));
    CrashSelector selector = new CrashSelector(createRecoverer(scenario, new SharedRecoveries()));

    List<CorpusCandidate> selected =
        selector.selectUnjudgedCrashes(crashes, 0, crash -> 1, skipped -> List.of());

    assertThat(selected)
        .map(candidate -> candidate.fault().address())
        .containsExactly(points.get(1).address());
    assertThat(
            selector
                .selectUnjudgedCrashes(crashes, 0, crash -> 2, skipped -> List.of())
                .get(0)
                .stateKey())
        .as("one more ended operation is another promise")
        .isNotEqualTo(selected.get(0).stateKey());
  }

  @Test
  void crashesOfOneDiskDifferIfTheWorkloadHasFlushedBetweenThem() {
    runScenario(point -> {});
    List<ProbedCrash> crashes =
        Stream.of(0, 0, 3).map(index -> new ProbedCrash(replaceFlushedIndex(index), KILL)).toList();

    assertThat(
            new CrashSelector(createRecoverer(scenario, new SharedRecoveries()))
                .selectSecondCrashes(crashes, null, 0, skipped -> List.of()))
        .hasSize(2);
  }

  /** The state is in memory, so it opens below any flushed index. */
  @Test
  void recoveryAloneReplacesNoRunIfTheWorkloadLostItsFlush(@TempDir Path directory)
      throws IOException {
    try (LoadedTarget target = TestTargets.loadWorkload(ListWorkload.class, directory)) {
      Scenario workloadScenario =
          createExecutor(target, CONFIG)
              .getScenarioFactory()
              .createScenario(Schedule.createFresh(0, 1));
      runScenario(target, workloadScenario, point -> {});
      CrashRecoverer recoverer = createRecoverer(workloadScenario, new SharedRecoveries());

      assertThat(selectCrashes(recoverer, replaceFlushedIndex(0))).isEmpty();
      assertThat(selectCrashes(recoverer, replaceFlushedIndex(3))).hasSize(1);
    }
  }

  /** Each recovery truncates the tail, but only the longest tail has a record's header. */
  @Test
  void equalRepairsGetOneRunForEachSetOfBranches() throws IOException {
    runScenario(point -> {});
    List<ProbedCrash> crashes = List.of(appendTail(0, 64), appendTail(1, 2), appendTail(2, 3));
    CrashRecoverer recoverer = createRecoverer(scenario, new SharedRecoveries());
    recoverer.enableBranchRecording();

    List<CorpusCandidate> selected =
        new CrashSelector(recoverer).selectDistinctPaths(crashes, crash -> 0, skipped -> List.of());

    assertThat(crashes)
        .map(recoverer::recoverCrash)
        .allMatch(crash -> !crash.hasSymptom())
        .map(crash -> List.of(crash.hashOutcome(), crash.recovery().repairHash()))
        .satisfies(hashes -> assertThat(Set.copyOf(hashes)).hasSize(1));
    assertThat(selected)
        .map(candidate -> candidate.fault().address())
        .containsExactly(points.get(0).address(), points.get(2).address());
  }

  @Test
  void branchHashOmitsALazyInitialization() {
    SharedRecoveries shared = new SharedRecoveries();
    PrimitiveIterator.OfLong hashes = LongStream.of(1, 2, 2).iterator();

    assertThat(shared.computeWarmBranchHash(hashes::nextLong)).isEqualTo(2);
    assertThat(shared.computeWarmBranchHash(hashes::nextLong)).isEqualTo(2);
  }

  /** Returns a kill with the last point's disk, whose log ends with {@code byteCount} zeros. */
  private ProbedCrash appendTail(int pointIndex, int byteCount) throws IOException {
    SimulatedDisk disk =
        new SimulatedDisk(
            points.get(points.size() - 1).disk().createImage(DiskModel.PROCESS, Loss.ALL),
            call -> null);
    try (Stream<Path> files = Files.walk(disk.getRoot())) {
      Path log = files.filter(file -> file.toString().endsWith(".log")).findFirst().orElseThrow();
      Files.write(log, new byte[byteCount], StandardOpenOption.APPEND);
    }
    CapturedCrashPoint point = points.get(pointIndex);
    return new ProbedCrash(
        point.withRecoveryPoint(
            new IsolatedNode.RecoveryPoint(
                0, 0, disk.captureState(), point.time(), null, false, Set.of())),
        KILL);
  }

  private static CrashRecoverer createRecoverer(Scenario script, SharedRecoveries shared) {
    return new CrashRecoverer(script, 0, shared, crash -> {});
  }

  /** Selects among kills at {@code secondPoints}, after a kill at the first point. */
  private List<CorpusCandidate> selectCrashes(
      CrashRecoverer recoverer, CapturedCrashPoint... secondPoints) {
    return new CrashSelector(recoverer)
        .selectSecondCrashes(
            Stream.of(secondPoints).map(point -> new ProbedCrash(point, KILL)).toList(),
            recoverer.recoverCrash(new ProbedCrash(points.get(0), KILL)),
            0,
            skipped -> List.of());
  }

  private CapturedCrashPoint replaceFlushedIndex(long flushedIndex) {
    CapturedCrashPoint point = points.get(0);
    return new CapturedCrashPoint(
        point.address(),
        point.stepIndex(),
        point.chosenFaultCount(),
        point.disk(),
        point.roles(),
        point.validator(),
        point.obligation(),
        point.savedIndex(),
        new WorkloadObligation(point.workload().history(), 1, flushedIndex),
        point.storageSiteIndex(),
        point.nextSetup(),
        point.time(),
        point.host());
  }

  @Test
  void laterRunRecoversOnlyTheDisksThatAreNew() throws IOException {
    SharedRecoveries shared = new SharedRecoveries();
    runScenario(point -> {});
    RecoveredState expected = recoverDisk(createRecoverer(scenario, shared), "first");
    points.clear();
    runScenario(point -> {});
    CrashRecoverer recoverer = createRecoverer(scenario, shared);

    assertThat(recoverDisk(recoverer, "first")).isNotNull().isEqualTo(expected);
    assertThat(recoverer.getRecoveryCount()).isZero();
    recoverDisk(recoverer, "second");
    assertThat(recoverer.getRecoveryCount()).isOne();
  }

  private RecoveredState recoverDisk(CrashRecoverer recoverer, String fileName) throws IOException {
    return recoverer
        .recoverCrash(new ProbedCrash(replaceDisk(0, fileName), KILL))
        .recovery()
        .state();
  }

  /** Returns a point with the first point's disk, plus the empty file {@code fileName}. */
  private CapturedCrashPoint replaceDisk(int pointIndex, String fileName) throws IOException {
    SimulatedDisk disk =
        new SimulatedDisk(
            points.get(0).disk().createImage(DiskModel.PROCESS, Loss.ALL), call -> null);
    Files.createFile(disk.getRoot().resolve(fileName));
    CapturedCrashPoint point = points.get(pointIndex);
    return point.withRecoveryPoint(
        new IsolatedNode.RecoveryPoint(
            0, 0, disk.captureState(), point.time(), null, false, Set.of()));
  }

  private InjectedFault createFirstCrash() {
    return new InjectedFault(
        1, FIRST_CRASH, KILL, -1, points.get(0).disk(), DiskModel.PROCESS, List.of(), false);
  }

  private void runScenario(Consumer<CrashPoint> pointListener) {
    runScenario(CORRECT, scenario, pointListener);
  }

  private void runScenario(
      LoadedTarget target, Scenario script, Consumer<CrashPoint> pointListener) {
    Simulation.runScenario(
        target,
        script,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            if (point.address().node() == 1) {
              points.add(CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0)));
              pointListener.accept(point);
            }
          }

          @Override
          public void onRecovery(int node, RecoveredState state, RecoveryCheck check) {
            if (node == 1) {
              recoveredState = state;
            }
          }
        });
  }
}
