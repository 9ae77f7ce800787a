package io.crashpoint.explorer.strategy;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.claim.Acknowledgement;
import io.crashpoint.model.state.Promises;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.triage.probe.CapturedCrashPoint;
import io.crashpoint.triage.probe.RunPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrashKeyTest {
  /** Below claim level LOG, an acknowledgement is the only bound on the log. */
  @Test
  void eachLowerBoundChangesTheKey() {
    Scenario scenario =
        createExecutor(CORRECT, "steps: [{write: 1}]")
            .getScenarioFactory()
            .createScenario(Schedule.createFresh(0, 1));
    List<CrashKey.Promises> keys = new ArrayList<>();

    Simulation.runScenario(
        CORRECT,
        scenario,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            if (keys.isEmpty()) {
              Promises promises = point.validator().getNode(point.address().node()).promises;
              keys.add(createKey(point));
              promises.acknowledgement = new Acknowledgement(1, 1, 0);
              keys.add(createKey(point));
              promises.snapshotIndex = 1;
              keys.add(createKey(point));
            }
          }
        });

    assertThat(keys).hasSize(3).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{jump_clock: {nodes: B, duration: 1h}}",
        "{reconfigure: {nodes: B, setting: snapshot.chunk_bytes, value: 1KiB}}"
      })
  void stepThatChangesTheNextStartChangesTheKey(String step) {
    Scenario scenario =
        createExecutor(CORRECT, "steps: [{write: 1}, {catch_up: B}, " + step + ", {write: 1}]")
            .getScenarioFactory()
            .createScenario(Schedule.createFresh(0, 1));
    Set<CrashKey.Restart> restarts = new HashSet<>();

    Simulation.runScenario(
        CORRECT,
        scenario,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            if (point.address().node() == 1) {
              restarts.add(createKey(point).restart());
            }
          }
        });

    assertThat(restarts).hasSize(2);
  }

  private static CrashKey.Promises createKey(CrashPoint point) {
    return CrashKey.Promises.create(CapturedCrashPoint.capturePoint(point, new RunPosition(0, 0)));
  }
}
