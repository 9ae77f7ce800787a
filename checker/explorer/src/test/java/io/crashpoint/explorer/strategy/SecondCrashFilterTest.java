package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.SharedRecoveries;
import io.crashpoint.explorer.TestTargets;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B restarts on the disk of its first storage call, which then does not change. */
class SecondCrashFilterTest {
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
          SimulatedDisk disk =
              new SimulatedDisk(
                  points.get(0).disk().createImage(DiskModel.PROCESS, Loss.ALL), call -> null);
          CallAddress address =
              new CallAddress(1, 2, Phase.RECOVERY, "log", CallKind.SYNC, points.size());
          strategy.onCrashPoint(
              new CrashPoint(
                  address,
                  point.call(),
                  0,
                  0,
                  null,
                  true,
                  false,
                  disk,
                  point.roles(),
                  point.validator(),
                  point.workload(),
                  point.nextSetup(),
                  point.time(),
                  point.host()),
              new RunPosition(0, 0));
        });
    strategy.onFault(createFirstCrash());
    strategy.onRecovery(
        1,
        recoveredState,
        points.get(0).validator().checkRecovery(points.get(0).obligation(), recoveredState));

    assertThat(
            strategy.finishRun().corpusCandidates().stream()
                .map(candidate -> candidate.fault().address())
                .distinct())
        .as("a point for each of the three acknowledged writes")
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoveryAloneReplacesARunOnlyIfItAgreesWithTheCluster(boolean agrees) {
    runScenario(point -> {});
    SecondCrashFilter filter = new SecondCrashFilter(scenario, new SharedRecoveries());
    filter.addFirstCrash(points.get(0), createFirstCrash(), agrees ? recoveredState : null);

    assertThat(filter.addSecondCrash(points.get(0), KILL)).isEqualTo(!agrees);
  }

  @Test
  void equalViolatingStatesAfterTheRecoveryGetOneRunForEachCall() throws IOException {
    runScenario(point -> {});
    SecondCrashFilter filter = new SecondCrashFilter(scenario, new SharedRecoveries());
    filter.addFirstCrash(points.get(0), createFirstCrash(), recoveredState);
    int lastIndex = points.size() - 1;

    assertThat(filter.addSecondCrash(replaceDisk(lastIndex, "first"), KILL)).isTrue();
    assertThat(filter.addSecondCrash(replaceDisk(lastIndex, "second"), KILL)).isFalse();
    assertThat(filter.addSecondCrash(replaceDisk(lastIndex - 1, "third"), KILL)).isTrue();
  }

  @Test
  void crashesOfOneDiskDifferIfTheWorkloadHasFlushedBetweenThem() {
    runScenario(point -> {});
    SecondCrashFilter filter = new SecondCrashFilter(scenario, new SharedRecoveries());

    assertThat(filter.addSecondCrash(replaceFlushedIndex(0), KILL)).isTrue();
    assertThat(filter.addSecondCrash(replaceFlushedIndex(0), KILL)).isFalse();
    assertThat(filter.addSecondCrash(replaceFlushedIndex(3), KILL)).isTrue();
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
      SecondCrashFilter filter = new SecondCrashFilter(workloadScenario, new SharedRecoveries());
      filter.addFirstCrash(points.get(0), createFirstCrash(), recoveredState);

      assertThat(filter.addSecondCrash(replaceFlushedIndex(0), KILL)).isFalse();
      assertThat(filter.addSecondCrash(replaceFlushedIndex(3), KILL)).isTrue();
    }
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
    RecoveredState expected =
        new SecondCrashFilter(scenario, shared).findRecoveredState(replaceDisk(0, "first"), KILL);
    points.clear();
    runScenario(point -> {});
    SecondCrashFilter filter = new SecondCrashFilter(scenario, shared);

    assertThat(filter.findRecoveredState(replaceDisk(0, "first"), KILL))
        .isNotNull()
        .isEqualTo(expected);
    assertThat(filter.getRecoveryCount()).isZero();
    filter.findRecoveredState(replaceDisk(0, "second"), KILL);
    assertThat(filter.getRecoveryCount()).isOne();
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
        1, FIRST_CRASH, KILL, -1, points.get(0).disk(), DiskModel.PROCESS, List.of());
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
