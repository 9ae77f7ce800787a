package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.CampaignRequest;
import io.crashpoint.campaign.InputReader;
import io.crashpoint.campaign.library.Build;
import io.crashpoint.campaign.local.LocalCampaign;
import io.crashpoint.report.CampaignReport;
import io.crashpoint.report.ReplayCommands;
import io.crashpoint.sandbox.TargetBundle;
import io.crashpoint.scenario.config.ConfigReader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a finding that would fail the campaign, and that the canary itself causes, catches it. */
class CanaryIT {
  private static final String CRASH =
      "runs: 1\nstrategy: random\nscenario_seed: 1\nsteps: [{write: 2}, {snapshot: B}, {write: 4}, {crash: B}, {wait: 1s}]\n";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true | cluster: {upgrade_from: 0} | was caught",
        "true | muted: [{signature: '*', reason: known, until: 2999-01-01}] | was not caught",
        "false | cluster: {upgrade_from: 1} | was not caught"
      })
  void ignoresMutedFindingsAndTheBugsOfAnEarlierBuild(
      boolean isFaulty, String line, String expectedDetail) throws Exception {
    Path mutant = Launcher.buildMutant("snapshot-published-unsynced");
    TargetBundle bundle =
        TargetBundle.locate(Main.getHome(), "raft", List.of()).withEarlierJars(List.of(mutant));
    String text =
        CRASH
            + line
            + "\nrequire: {canary: "
            + (isFaulty ? mutant : bundle.libraryJars().get(0))
            + "}";
    var request =
        new CampaignRequest(
            ConfigReader.parse("test", text),
            new ReplayCommands("crashpoint", null, List.of()),
            null,
            null,
            Path.of("findings"),
            1,
            null,
            false);

    try (Build build = Build.loadBuild(bundle)) {
      CampaignReport report =
          new LocalCampaign(
                  build, InputReader.readInputs(build, request), 1, progress -> {}, lines -> {})
              .runCampaign(null);

      assertThat(report.checks())
          .filteredOn(check -> check.name().equals("canary"))
          .singleElement()
          .satisfies(check -> assertThat(check.detail()).contains(expectedDetail));
    }
  }
}
