package io.crashpoint.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.crashpoint.campaign.library.SavedBuilds;
import io.crashpoint.raft.RaftNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.opentest4j.TestAbortedException;

/** Compares two builds of an adapter. */
@CrashpointTarget(adapter = FaultyAdapters.LostVote.class, library = RaftNode.class)
class GateTest {
  @TempDir Path directory;

  private Path writeCampaign() throws IOException {
    return Files.writeString(
        directory.resolve("campaign.yaml"),
        "runs: 2\nstrategy: random\nsteps: [{elect: B}, {crash: B}, {restart: B}]\n");
  }

  /** Returns a target directory with the adapter of {@code testClass}. */
  private Path writeTarget(Class<?> testClass) throws IOException {
    try (ClassPathBundle classPath =
        new ClassPathBundle(testClass.getAnnotation(CrashpointTarget.class), testClass)) {
      for (Map.Entry<String, Path> jar : SavedBuilds.listJars(classPath.getBundle()).entrySet()) {
        Path copy = directory.resolve(jar.getKey());
        Files.createDirectories(copy.getParent());
        Files.copy(jar.getValue(), copy);
      }
      return directory.resolve(SavedBuilds.formatDirectory(classPath.getBundle().computeBuildId()));
    }
  }

  @Test
  void aLaterFindingWithTheSameIdKeepsTheEarlierFile(Crashpoint crashpoint) throws IOException {
    Path campaign = writeCampaign();
    ViolationError first =
        catchThrowableOfType(ViolationError.class, () -> crashpoint.checkCampaign(campaign));
    Files.writeString(campaign, Files.readString(campaign) + "seed: 77\n");
    ViolationError second =
        catchThrowableOfType(ViolationError.class, () -> crashpoint.checkCampaign(campaign));

    assertThat(second.getFindingFile().getFileName())
        .isEqualTo(first.getFindingFile().getFileName());
    assertThat(second.getViolation().message()).isNotEqualTo(first.getViolation().message());
    assertThatThrownBy(() -> crashpoint.replayFinding(first.getFindingFile()))
        .hasMessage(first.getMessage());
  }

  @Test
  void anIntroducedFindingFails(Crashpoint crashpoint) {
    assertThatThrownBy(
            () -> crashpoint.checkAgainst(writeCampaign(), writeTarget(CrashpointTest.class)))
        .isInstanceOf(ViolationError.class);
  }

  @Test
  void aBaselineOfAnotherTargetNameRevealsARevertedFix(Crashpoint crashpoint) throws Exception {
    Path oldBuild = writeTarget(CrashpointTest.class);
    ViolationError error =
        catchThrowableOfType(ViolationError.class, () -> crashpoint.checkCampaign(writeCampaign()));
    Path night = directory.resolve("night");
    Path findings = Files.createDirectories(night.resolve("findings"));
    Files.copy(error.getFindingFile(), findings.resolve("earlier.yaml"));
    Files.writeString(
        night.resolve("summary.json"),
        "{\"version\": 1, \"target\": \"bundle\", \"findings\": [{\"id\": \"earlier\"}]}");
    // This campaign cannot find the bug itself.
    Path idle =
        Files.writeString(
            directory.resolve("idle.yaml"), "runs: 1\nstrategy: random\nsteps: [{write: 1}]\n");

    crashpoint.checkAgainst(idle, oldBuild);
    assertThatThrownBy(() -> crashpoint.checkAgainstWithBaseline(idle, night, oldBuild))
        .isInstanceOf(ViolationError.class);
  }

  @Test
  void aPreExistingFindingAborts(Crashpoint crashpoint) {
    assertThatThrownBy(
            () ->
                crashpoint.checkAgainst(
                    writeCampaign(), writeTarget(GateTest.class).resolve("library")))
        .isInstanceOf(TestAbortedException.class)
        .hasMessageContaining("1 pre-existing");
  }
}
