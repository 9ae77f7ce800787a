package io.crashpoint.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.explorer.verification.CheckResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.targets.raft.RaftTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@CrashpointTarget(adapter = RaftTarget.class, library = RaftNode.class)
class CrashpointTest {
  @TempDir Path directory;

  private Path writeFile(String body) throws IOException {
    return Files.writeString(directory.resolve("config.yaml"), "version: 1\n" + body);
  }

  private static void assertFailure(Crashpoint crashpoint, String pattern) {
    assertThatThrownBy(crashpoint::verifyTarget)
        .isInstanceOf(AssertionError.class)
        .hasMessageFindingMatch("(?m)^failed +" + pattern);
  }

  @Test
  void verifiesACorrectAdapter(Crashpoint crashpoint) {
    assertThat(crashpoint.verifyTarget())
        .hasSize(11)
        .allMatch(result -> result.status() == CheckResult.Status.PASSED);
  }

  @Test
  void passesACorrectLibrary(Crashpoint crashpoint) throws Exception {
    assertThat(crashpoint.checkCampaign(writeFile("runs: 10")).getRunCount(Verdict.PASS))
        .isEqualTo(10);
  }

  @Test
  void refusesToReplayACampaign(Crashpoint crashpoint) throws IOException {
    Path file = writeFile("runs: 10");
    assertThatThrownBy(() -> crashpoint.replayFinding(file))
        .hasMessageContaining("holds a campaign");
  }

  @Test
  void failsAnUndecidedReplay(Crashpoint crashpoint) throws IOException {
    Path file =
        writeFile(
            "steps: [settle]\naddressed_faults: [{node: A, incarnation: 9, phase: leader, role: none, call: write, occurrence: 1, kind: process-kill}]");
    assertThatThrownBy(() -> crashpoint.replayFinding(file))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("undecided");
  }

  @Nested
  @CrashpointTarget(adapter = FaultyAdapters.NoDurabilityNotice.class, library = RaftNode.class)
  class WithoutDurabilityNotices {
    @Test
    void namesTheMissingClaim(Crashpoint crashpoint) {
      assertFailure(crashpoint, "replication: no LogDurable event");
    }

    @Test
    void writesAFindingThatReplays(Crashpoint crashpoint) {
      assertThatThrownBy(() -> crashpoint.checkCampaign(10))
          .isInstanceOfSatisfying(
              ViolationError.class,
              found ->
                  assertThatThrownBy(() -> crashpoint.replayFinding(found.getFindingFile()))
                      .hasMessage(found.getMessage()));
    }
  }

  @Nested
  @CrashpointTarget(adapter = FaultyAdapters.NoSnapshotNotice.class, library = RaftNode.class)
  class WithoutSnapshotNotices {
    @Test
    void namesAClaimThatNoRuleMisses(Crashpoint crashpoint) {
      assertFailure(crashpoint, "snapshot: no SnapshotSaved event");
    }
  }

  @Nested
  @CrashpointTarget(adapter = FaultyAdapters.UnknownDiskModel.class, library = RaftNode.class)
  class WithAnUnknownDiskModel {
    @Test
    void namesTheValue(Crashpoint crashpoint) {
      assertFailure(crashpoint, "declarations: .*zfs");
    }
  }

  @Nested
  @CrashpointTarget(adapter = FaultyAdapters.OwnThread.class, library = RaftNode.class)
  class WithAThread {
    @Test
    void namesTheCallSite(Crashpoint crashpoint) {
      assertFailure(crashpoint, "replication: .*OwnThread.startNode");
    }

    @Test
    void failsTheCampaignWithoutAnAlarm(Crashpoint crashpoint) {
      assertThatThrownBy(() -> crashpoint.checkCampaign(2))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageContaining("escape");
    }
  }

  @Nested
  @CrashpointTarget(adapter = FaultyAdapters.StaticCounter.class, library = RaftNode.class)
  class WithStateBetweenRuns {
    @Test
    void namesTheFirstDifference(Crashpoint crashpoint) {
      assertFailure(crashpoint, "determinism: two runs of seed \\S+ differ at event");
    }
  }

  @Nested
  @CrashpointTarget(adapter = FaultyAdapters.VoteOutsideDisk.class, library = RaftNode.class)
  class WithStateOutsideTheDisk {
    @Test
    void namesBothRecoveries(Crashpoint crashpoint) {
      assertFailure(
          crashpoint,
          "recovery from the disk alone: node . recovered .* but the same disk alone gave");
    }
  }
}
