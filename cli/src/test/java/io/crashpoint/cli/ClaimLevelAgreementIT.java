package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.cli.LevelComparison.CheckPair;
import io.crashpoint.model.Answer;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.trace.ClaimLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lower claim level may answer unknown, but never correct where LOG answers incorrect. */
class ClaimLevelAgreementIT {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ack-before-log-sync",
        "durable-index-not-lowered-on-truncate",
        "overlap-truncated-then-rewritten",
        "serves-before-recovery-finishes"
      })
  void noLowerLevelPassesAWrongRecoveryOfAMutantsScript(String mutant) {
    List<CheckPair> pairs =
        compareLevels(
            ConfigReader.read(Launcher.ROOT.resolve("mutants/scenarios/" + mutant + ".yaml")),
            Launcher.buildMutant(mutant));

    assertThat(pairs).anyMatch(pair -> pair.log().data() == Answer.INCORRECT);
    assertThat(pairs.stream().filter(CheckPair::isFalsePass).limit(1)).isEmpty();
  }

  @Test
  void goodLibraryRaisesNoAlarmAndHasDecidedAnswersAtEachLevel() {
    List<CheckPair> pairs = compareLevels(ConfigReader.read(Launcher.DECIDING_CASE));

    assertThat(pairs).allMatch(pair -> pair.lower().violation() == null);
    Predicate<CheckPair> decided = pair -> pair.lower().data() == Answer.CORRECT;
    for (ClaimLevel level : LevelComparison.LOWER_LEVELS) {
      assertThat(pairs).anyMatch(decided.and(pair -> pair.level() == level));
    }
  }

  /** Between the rename of a snapshot and the sync of its directory, either history can return. */
  @ParameterizedTest
  @CsvSource({"'A, B, C', correct", "'A, B, D', unknown"})
  void sweepAnswersUnknownOnlyIfACrashCanLoseAWrittenInstall(
      String voters, String expectedVotersAnswer, @TempDir Path directory) throws IOException {
    Launcher launcher = new Launcher(directory);
    Path file =
        launcher.writeFile(
            "install.yaml",
            """
            sweep: {nodes: B, phase: install}
            disk: {model: portable}
            library: {retained_entries: 0}
            steps: [{elect: A}, {write: 2}, {isolate: B}, {wait: 1s}, {change_voters: [%s]},
              {write: 9}, {snapshot: A}, {wait: 10s}, {heal: B}, {catch_up: B}]
            """
                .formatted(voters));
    Path bundle =
        RaftVariantBundle.createBundle(directory, ReducedClaimsTarget.MessagesLevel.class);

    String output =
        launcher
            .runCommand("check", file, "--threads", 2, "--target", bundle)
            .assertStatus(0)
            .output();

    assertThat(output)
        .containsPattern("correct +correct +old +A")
        .containsPattern("correct +correct +new ")
        .containsPattern("unknown +" + expectedVotersAnswer + " +old or new ")
        .doesNotContainPattern("correct +correct +old or new ");
  }

  /** The entry of one group is unsynced, and the other group has recovered all. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void sweepOfAHostAnswersUnknownIfAnyGroupDoes(int groupNumber, @TempDir Path directory)
      throws IOException {
    Launcher launcher = new Launcher(directory);
    Path file =
        launcher.writeFile(
            "groups.yaml",
            """
            sweep: {nodes: B, phase: follower}
            cluster: {groups: 2}
            steps: [{select_groups: all}, {elect: A}, {wait: 1s}, {select_groups: %s}, {write: 1}]
            """
                .formatted(groupNumber));
    Path bundle =
        RaftVariantBundle.createBundle(directory, ReducedClaimsTarget.MessagesLevel.class);

    String output =
        launcher
            .runCommand("check", file, "--threads", 2, "--target", bundle)
            .assertStatus(0)
            .output();

    assertThat(output.lines().filter(line -> line.matches(".*data-sync .*[.]log #.*")))
        .isNotEmpty()
        .allMatch(line -> line.contains("unknown"));
  }

  private static List<CheckPair> compareLevels(CampaignConfig config, Path... libraryJars) {
    List<CheckPair> pairs = new ArrayList<>();
    try (Build build = ScriptRuns.loadBuild("raft", libraryJars)) {
      LevelComparison.compareLevels(
          build.target(),
          build.createFactory(config).createScenario(Schedule.createFresh(0, 1)),
          /* pointInterval= */ 1,
          pairs::add);
    }
    return pairs;
  }
}
