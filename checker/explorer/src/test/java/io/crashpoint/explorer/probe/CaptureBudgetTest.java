package io.crashpoint.explorer.probe;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.probe.CaptureBudget;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CaptureBudgetTest {
  @Test
  void pointsThatShareTheirFilesAreChargedOnce() {
    assertThat(reserveEveryPoint(1)).hasSizeGreaterThan(50).containsOnly(true);
  }

  @Test
  void replacedSnapshotsExhaustIt() {
    assertThat(reserveEveryPoint(6)).startsWith(true).endsWith(false);
  }

  private static List<Boolean> reserveEveryPoint(int snapshotCount) {
    String config =
        "{cluster: {voters: 3}, snapshot: {bytes: 100KB, interval: 0}, steps: [%s{write: 20}]}"
            .formatted("{write: 3}, {snapshot: all}, ".repeat(snapshotCount));
    CaptureBudget budget = new CaptureBudget(1_000_000);
    List<Boolean> results = new ArrayList<>();
    Simulation.runScenario(
        CORRECT,
        createExecutor(CORRECT, config)
            .getScenarioFactory()
            .createScenario(Schedule.createFresh(0, 1)),
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            budget.countCall(point);
            results.add(budget.reserveCapture(point));
          }
        });
    return results;
  }
}
