package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The bundled library restarts after power losses during the repair of its log. */
class InterruptedRepairIT {
  /** The kill leaves the acknowledged index below two synced batches, which recovery rewrites. */
  private static final String SCRIPT =
      """
      seed: %1$d
      traffic: {clients: 1, value_bytes: 2500, read_percent: 0, delete_percent: 0}
      disk: {model: torn, latency: 10ms}
      library: {segment_bytes: 65536, max_batch_entries: 256}
      steps: [{elect: B}, {write: 2}, {isolate: B}, {burst: {count: 9, nodes: B}},
        {elect: A}, {write: 1}, {heal: all}, {wait: 5s}]
      addressed_faults:
        - {node: B, incarnation: 1, phase: follower, role: "#1426", call: truncate, occurrence: 1,
           kind: process-kill}
        - {node: B, incarnation: 2, phase: recovery, role: "#1426", call: data-sync, occurrence: 1,
           kind: power-loss, loss: "garbage-tail:%1$d"}
        - {node: B, incarnation: 3, phase: recovery, role: "#1426", call: %2$s, occurrence: 1,
           kind: power-loss, loss: garbage-tail}
      """;

  @Test
  void restartsAfterTwoTornRepairs() {
    List<RunOutcome> outcomes = new ArrayList<>();
    try (Build build = Build.loadBuild(TargetBundle.locate(Main.getHome(), "raft", List.of()))) {
      for (int seed = 0; seed < 40; seed++) {
        for (String call : List.of("truncate", "data-sync")) {
          Scenario scenario =
              build.createScenario(ConfigReader.parse("script.yaml", SCRIPT.formatted(seed, call)));
          outcomes.add(Simulation.runScenario(build.target(), scenario, RunListener.NONE));
        }
      }
    }

    assertThat(outcomes).extracting(RunOutcome::violation).containsOnlyNulls();
    assertThat(outcomes).extracting(RunOutcome::unreachedFaultCount).contains(0);
  }
}
