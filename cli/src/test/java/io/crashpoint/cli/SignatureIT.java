package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A signature describes behaviour, so signatures and bugs do not correspond one to one. */
class SignatureIT {
  @TempDir Path directory;

  @Test
  void twoBugsHaveTwoSignatures() throws IOException {
    String first = findSignature("ack-before-log-sync", BaselineChainIT.LOG_CRASH);
    String second =
        findSignature(
            "public-reports/raft-1/full-segment-not-synced-at-rollover",
            "library: {segment_bytes: 128}\nsteps: [{elect: A}, {burst: {count: 20, nodes: A}}, {wait: 1s}, {crash: B}]");

    ExpectedFailure.expectFailure(
        "mute-hides-second-bug", "not to be equal", () -> assertThat(second).isNotEqualTo(first));
  }

  @Test
  void oneBugHasOneSignature() throws IOException {
    String first =
        findSignature(
            "snapshot-published-unsynced",
            "steps: [{write: 2}, {snapshot: B}, {write: 4}, {crash: B}]");
    String second =
        findSignature(
            "snapshot-published-unsynced",
            "library: {retained_entries: 0, segment_bytes: 128}\nsteps: [{elect: A}, {isolate: B}, {write: 20}, {snapshot: A}, heal, {catch_up: B}, {crash: B}]");

    ExpectedFailure.expectFailure(
        "muted-bug-returns-as-new", "snapshot.received", () -> assertThat(second).isEqualTo(first));
  }

  private String findSignature(String mutant, String scenario) throws IOException {
    Launcher launcher = new Launcher(directory);
    return launcher
        .runCommand(
            "replay",
            launcher.writeFile("scenario.yaml", scenario),
            "--json",
            "--library",
            Launcher.buildMutant(mutant))
        .assertStatus(1)
        .parseOutput()
        .get("signature")
        .asText();
  }
}
