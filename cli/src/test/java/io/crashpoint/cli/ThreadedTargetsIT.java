package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.Build;
import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Option;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.recording.RunListener;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the bundled releases of SOFAJRaft and jgroups-raft. No test depends on one seed. */
class ThreadedTargetsIT {
  private static final Map<String, Build> BUILDS = new HashMap<>();

  @AfterAll
  static void closeBuilds() {
    BUILDS.values().forEach(Build::close);
  }

  @ParameterizedTest
  @CsvSource({
    "sofajraft, s1-truncated-voter-change-returns, recovered the voters joint",
    "jgroups-raft, j1-vote-not-synced, with no vote",
    "jgroups-raft, j2-snapshot-not-synced, PersistentState.readFrom",
    "jgroups-raft, j3-commands-applied-twice, with a snapshot at index 0",
    "jgroups-raft, j4-first-snapshot-written-in-place, PersistentState.readFrom",
    "jgroups-raft, j5-install-leaves-empty-log, recovered a history through index 0",
    "jgroups-raft, j6-term-overwritten, recovered term 1"
  })
  void reproducesAFinding(String target, String name, String text) {
    Build build =
        BUILDS.computeIfAbsent(
            target, key -> Build.loadBuild(TargetBundle.locate(Main.getHome(), key, List.of())));
    CampaignConfig config =
        ConfigReader.read(
            Launcher.ROOT.resolve("examples/findings/" + target + "-" + name + ".yaml"));
    assertThat(
            LongStream.rangeClosed(1, 10)
                .mapToObj(seed -> build.createScenario(config.withOption(Option.SEED, seed)))
                .map(
                    scenario ->
                        Simulation.runScenario(build.target(), scenario, RunListener.NONE)
                            .violation())
                .filter(Objects::nonNull)
                .map(Violation::message)
                .anyMatch(message -> message.contains(text)))
        .isTrue();
  }
}
