package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImpliedGoalsTest {
  @Test
  void largeCampaignReportsEachMissingGoal() {
    assertThat(
            ImpliedGoals.listMissingGoals(
                ConfigReader.parse("test", "seed: 1"), index -> 1000, goal -> 0))
        .extracting(message -> message.substring("no run reached ".length(), message.indexOf(',')))
        .containsExactly("power-loss or process-kill", "snapshot", "install", "voters-changed");
  }

  @Test
  void thresholdCountsOnlyTheRunsThatAsk() {
    String text = "cluster: {voters: 3}\nfaults: {installs: [0, 1]}";

    assertThat(listWithoutInstalls(text, 399)).isEmpty();
    assertThat(listWithoutInstalls(text, 400)).hasSize(1);
  }

  @Test
  void percentageThatRoundsToZeroIsNoExemption() {
    assertThat(listWithoutInstalls("require: {situations: {all: 0.01%}}", 1000)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "faults: {installs: 0}",
        "cluster: {voters: [1, 2]}",
        "steps: [{write: 1}]",
        "require: {situations: {install: 0}}"
      })
  void campaignThatAsksForNoInstallNeedsNone(String text) {
    assertThat(listWithoutInstalls(text, 100_000)).isEmpty();
  }

  private static List<String> listWithoutInstalls(String text, long freshRunCount) {
    return ImpliedGoals.listMissingGoals(
        ConfigReader.parse("test", text),
        index -> freshRunCount,
        goal -> goal == CoverageGoal.INSTALL ? 0 : 1);
  }
}
