package io.crashpoint.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.crashpoint.explorer.verification.CheckResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.targets.raft.RaftTarget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.opentest4j.TestAbortedException;

@CrashpointTarget(adapter = RaftTarget.class, library = RaftNode.class)
class CrashpointTest {
  private static final String ONE_WRITE = "runs: 1\nstrategy: random\nsteps: [{write: 1}]\n";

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
  void findingThatDoesNotRecurOnItsOwnBuildIsUndecided(Crashpoint crashpoint) throws IOException {
    CrashpointTarget annotation = CrashpointTest.class.getAnnotation(CrashpointTarget.class);
    try (ClassPathBundle classPath = new ClassPathBundle(annotation, CrashpointTest.class)) {
      String buildId = classPath.getBundle().computeBuildId();
      Path file = writeFile("finding: {build: '" + buildId + "'}\nsteps: [settle]");
      assertThatThrownBy(() -> crashpoint.replayFinding(file))
          .hasMessageContaining("did not recur");
    }
  }

  /** The test's class path holds jars that read the JDK's version, but the target uses none. */
  @Test
  void findingOfAnotherJdkPassesOnALibraryWithoutProbes(Crashpoint crashpoint) throws IOException {
    Path file =
        writeFile(
            "simulation_version: %d\nfinding: {jdk: '%d'}\nscenario_seed: 1\nsteps: [settle]"
                .formatted(SeedToken.VERSION, Runtime.version().feature() + 1));

    assertThat(crashpoint.replayFinding(file).verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void verifiesACorrectAdapter(Crashpoint crashpoint) {
    assertThat(crashpoint.verifyTarget())
        .filteredOn(result -> result.status() != CheckResult.Status.UNUSED)
        .hasSize(17)
        .allMatch(result -> result.status() == CheckResult.Status.PASSED);
  }

  @Test
  void passesACorrectLibrary(Crashpoint crashpoint) throws Exception {
    assertThat(crashpoint.checkCampaign(writeFile("runs: 10")).getRunCount(Verdict.PASS))
        .isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "require: {situations: [power-loss]} | power-loss was reached in 0 runs",
        "require: {full_size: 1} | 0 full-size runs, 1 required",
        "include: idle.yaml | workload of idle.yaml: no crash point was tested"
      })
  void failsAnUnmetRequirement(String line, String message, Crashpoint crashpoint)
      throws IOException {
    Files.writeString(directory.resolve("idle.yaml"), "runs: 1\nstrategy: random\nsteps: [settle]");
    Path file = writeFile(ONE_WRITE + line);
    assertThatThrownBy(() -> crashpoint.checkCampaign(file))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "saved_findings: absent | absent: no such file",
        "include: absent.yaml | absent.yaml: no such file",
        "require: {canary: absent.jar} | require.canary: none of",
        "require: {canary: ack-before-log-sync} | require.canary: expected the path of a jar"
      })
  void refusesAMissingInput(String line, String message, Crashpoint crashpoint) throws IOException {
    Path file = writeFile(ONE_WRITE + line);
    assertThatThrownBy(() -> crashpoint.checkCampaign(file))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  @Test
  void failsIfTheCanaryIsNotCaught(Crashpoint crashpoint) throws Exception {
    // A jar of the correct library, which no campaign can catch.
    try (ClassPathBundle classPath =
        new ClassPathBundle(
            CrashpointTest.class.getAnnotation(CrashpointTarget.class), CrashpointTest.class)) {
      Files.copy(classPath.getBundle().libraryJars().get(0), directory.resolve("correct.jar"));
    }
    Path file = writeFile(ONE_WRITE + "require: {canary: correct.jar}");
    assertThatThrownBy(() -> crashpoint.checkCampaign(file))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("correct.jar was not caught");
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
  @CrashpointTarget(adapter = FaultyAdapters.LostVote.class, library = RaftNode.class)
  class WithLostVote {
    /** Whether B votes before its crash depends on the seed. */
    private static final String STEPS = "steps: [{wait: 300ms}, {crash: B}]\n";

    @Test
    void aScriptShowsTheViolationOfAnotherSeed(Crashpoint crashpoint) throws IOException {
      int seed = 0;
      Path pinned;
      do {
        assertThat(++seed).as("seeds until one run passes").isLessThan(50);
        pinned = writeFile(STEPS + "scenario_seed: " + seed);
      } while (hasViolation(crashpoint, pinned));

      assertThat(hasViolation(crashpoint, writeFile(STEPS + "seed: " + seed))).isTrue();
    }

    private boolean hasViolation(Crashpoint crashpoint, Path file) {
      return catchThrowableOfType(ViolationError.class, () -> crashpoint.replayFinding(file))
          != null;
    }
  }

  @Nested
  @CrashpointTarget(adapter = FaultyAdapters.FailedStart.class, library = RaftNode.class)
  class WithFailedStart {
    @Test
    void namesTheExceptionInsteadOfAMissingClaim(Crashpoint crashpoint) {
      assertFailure(crashpoint, "replication: (node-failed|cannot-restart): .*no serializer");
    }
  }

  @Nested
  @CrashpointTarget(adapter = FaultyAdapters.NoDurabilityNotice.class, library = RaftNode.class)
  class WithoutDurabilityNotices {
    @Test
    void namesTheMissingClaim(Crashpoint crashpoint) {
      assertFailure(crashpoint, "replication: no LogDurable event");
    }

    @Test
    void abortsTheTestIfEveryFindingIsMuted(Crashpoint crashpoint) throws Exception {
      Path config = writeFile(ONE_WRITE);
      Path finding =
          catchThrowableOfType(ViolationError.class, () -> crashpoint.checkCampaign(config))
              .getFindingFile();
      String id = finding.getFileName().toString().replace(".yaml", "");
      String muted = ONE_WRITE + "muted: [{id: " + id + ", reason: known, until: 2999-01-01}]\n";
      assertThatThrownBy(() -> crashpoint.checkCampaign(writeFile(muted)))
          .isInstanceOf(TestAbortedException.class)
          .hasMessageStartingWith("known-violations");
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
  @CrashpointTarget(adapter = FaultyAdapters.Blocking.class, library = RaftNode.class)
  class WithABlockingCall {
    private static final String STACK_PATTERN = "(?s)is blocked.*Blocking.startNode";

    @Test
    void verificationNamesTheCall(Crashpoint crashpoint) {
      assertFailure(crashpoint, "replication: .*" + STACK_PATTERN);
    }

    @Test
    void theCampaignNamesTheSeedAndTheCall(Crashpoint crashpoint) {
      assertThatThrownBy(() -> crashpoint.checkCampaign(1_000))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageFindingMatch("the run of seed \\S+ " + STACK_PATTERN);
    }

    @Test
    void aReplayNamesTheCall(Crashpoint crashpoint) throws IOException {
      Path file = writeFile("scenario_seed: 1\nsteps: [{write: 1}]");
      assertThatThrownBy(() -> crashpoint.replayFinding(file))
          .isInstanceOf(IllegalStateException.class)
          .hasMessageFindingMatch(STACK_PATTERN);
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
