package io.crashpoint.cli;

import static io.crashpoint.cli.ScriptRuns.runScript;
import static io.crashpoint.cli.WorkloadExample.assertPass;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A check must not take a quiet interval for the end of a correct node's work. */
@Tag("long")
class PendingWorkIT {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void backlogOfAStallingDiskIsNoLeak(int seed) {
    assertPass(
        runScript(
            """
            scenario_seed: %s, cluster: {voters: 3, spares: 0}, snapshot: {interval: 4}, traffic: {clients: 16},
            disk: {latency: 2ms, stall_percent: 10, stall: 400ms},
            library: {segment_bytes: 65536, max_batch_entries: 256, pipeline_depth: 32},
            steps: [{write: 1}, {reconfigure: {nodes: B, setting: segment_bytes, value: 128}}, {crash: B},
              {write: 3}, {elect: B}, start_cycle, {write: 48}, {repeat_cycle: {count: 4, compact: false}}]
            """
                .formatted(seed)));
  }

  /** The leader contacts D only after C has its snapshot, and then abandons each slow transfer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void uncontactedVoterHasNotCaughtUp(int seed) {
    assertPass(
        runScript(
            """
            scenario_seed: %s, cluster: {voters: 3, spares: 1}, snapshot: {chunk_bytes: 1KiB, interval: 7},
            clock: {skew_percent: 25}, network: {delay: 8ms},
            library: {catch_up_election_timeouts: 3, retained_entries: 0},
            steps: [{elect: A}, {write: 1}, {isolate: C}, {write_sized: 800KB}, {write: 2}, {snapshot: [A, B]},
              {crash: all}, {heal: all}, {elect: [A, B]}, {change_voters: {to: [A, B, D], until: requested}},
              {wait: 500ms}, {change_voters: {to: [A, B, D], optional: true}}]
            """
                .formatted(seed)));
  }
}
