package io.crashpoint.explorer;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowTransmissionTest {
  private static final String INSTALL =
      "network: {bandwidth: 100KB}\nsnapshot: {bytes: 2MB, chunk_bytes: 100KiB}\nsteps: [{elect: A}, {isolate: B}, {write: 3}, {snapshot: [A, C]}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSTALL + "]",
        INSTALL + ", settle_under_load]",
        "{network: {bandwidth: 100KB}, traffic: {value_bytes: 100KB}, steps: [{write: 3}]}",
        "{network: {bandwidth: 400}, steps: [{wait: 300s}]}",
        "{network: {bandwidth: 100}, steps: [{write: 1}]}"
      })
  void stallBehindAMessageThatOutlastsAnElectionTimeoutIsInconclusive(String config) {
    RunResult result =
        TestTargets.executeFirstRun(TestTargets.createExecutor(TestTargets.CORRECT, config));

    assertThat(result.verdict()).as(result.message()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.message()).contains("network.bandwidth", "snapshot.chunk_bytes");
  }
}
