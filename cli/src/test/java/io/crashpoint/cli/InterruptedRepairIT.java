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
import java.util.stream.IntStream;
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
        - {node: B, incarnation: 1, phase: follower, role: "log/N.log.tmp", call: write, occurrence: 1,
           kind: process-kill}
        - {node: B, incarnation: 2, phase: recovery, role: "#1426", call: data-sync, occurrence: 1,
           kind: power-loss, loss: "garbage-tail:%1$d"}
        - {node: B, incarnation: 3, phase: recovery, role: "#1426", call: %2$s, occurrence: 1,
           kind: power-loss, loss: garbage-tail}
      """;

  /** The short write changes no byte of its slot, so recovery cannot see that it is unsynced. */
  private static final String UNSYNCED_SLOT_SCRIPT =
      """
      cluster: {voters: 1}
      traffic: {clients: 1, read_percent: 0}
      disk: {model: torn}
      library: {segment_bytes: 65536}
      steps: [{elect: A}, {write: 5}, {wait: 2s}]
      addressed_faults:
        - {node: A, incarnation: 1, phase: leader, role: acknowledged-index, call: write,
           occurrence: 3, kind: short-write}
        - {node: A, incarnation: 1, phase: leader, role: acknowledged-index, call: write,
           occurrence: 4, kind: process-kill}
        - {node: A, incarnation: 2, phase: recovery, role: "#1426", call: data-sync, occurrence: 1,
           kind: power-loss, loss: "random:%d"}
      """;

  @Test
  void restartsAfterTwoTornRepairs() {
    List<String> scripts = new ArrayList<>();
    for (int seed = 0; seed < 40; seed++) {
      for (String call : List.of("truncate", "data-sync")) {
        scripts.add(SCRIPT.formatted(seed, call));
      }
    }

    assertNoViolation(scripts);
  }

  @Test
  void restartsAfterTornRepairBesideUnsyncedSlot() {
    assertNoViolation(IntStream.range(0, 500).mapToObj(UNSYNCED_SLOT_SCRIPT::formatted).toList());
  }

  private static void assertNoViolation(List<String> scripts) {
    List<RunOutcome> outcomes = new ArrayList<>();
    try (Build build = Build.loadBuild(TargetBundle.locate(Main.getHome(), "raft", List.of()))) {
      for (String script : scripts) {
        Scenario scenario = build.createScenario(ConfigReader.parse("script.yaml", script));
        outcomes.add(Simulation.runScenario(build.target(), scenario, RunListener.NONE));
      }
    }

    assertThat(outcomes).extracting(RunOutcome::violation).containsOnlyNulls();
    assertThat(outcomes).extracting(RunOutcome::unreachedFaultCount).contains(0);
  }
}
