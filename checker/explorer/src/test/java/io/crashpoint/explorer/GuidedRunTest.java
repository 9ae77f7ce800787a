package io.crashpoint.explorer;

import static io.crashpoint.explorer.TestTargets.CORRECT;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A guided run replaces the later steps of its parent, and must repeat the trace up to them. */
class GuidedRunTest {
  /** The sized write fails, so the settle step tests whether the leader accepts its size. */
  private static final List<String> FIRST_STEPS =
      List.of(
          "{elect: A}",
          "{write: 1}",
          "{crash: {nodes: A, kind: enospc, at_call: 1}}",
          "{write_sized: {bytes: 4680, optional: true}}",
          "settle");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{reconfigure: {nodes: A, setting: max_batch_entries, value: 256}}",
        "{deliver_late: A}",
        "{redeliver: {nodes: A, count: 100}}"
      })
  void laterStepChangesNoEarlierEvent(String laterStep) {
    assertThat(listEventsBefore(laterStep)).isNotEmpty().isEqualTo(listEventsBefore("{write: 1}"));
  }

  private static List<String> listEventsBefore(String laterStep) {
    String script =
        "cluster: {voters: 1}\nsteps: [%s, %s]"
            .formatted(String.join(", ", FIRST_STEPS), laterStep);
    List<String> events = new ArrayList<>();
    Simulation.runScenario(
        CORRECT,
        createExecutor(CORRECT, script)
            .getScenarioFactory()
            .createScenario(Schedule.createFresh(0, 1)),
        new RunListener() {
          private int stepIndex;

          @Override
          public void onStep(int index, long timeMicros) {
            stepIndex = index;
          }

          @Override
          public void onEvent(
              long timeMicros, int node, int incarnation, long sequence, Event event) {
            if (stepIndex < FIRST_STEPS.size()) {
              events.add(timeMicros + " " + node + " " + event);
            }
          }
        });
    return events;
  }
}
