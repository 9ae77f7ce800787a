package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.scenario.config.CampaignConfig;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Step;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Delays under load that are no defect of the library. */
class ProgressUnderLoadIT {
  /** The leader sends its snapshot in each interval, and the transport retransmits every copy. */
  @Test
  void queuedCopiesOfOneSnapshotCountAsOneInstall() {
    String script =
        """
        scenario_seed: 1,
        steps: [{elect: A}, {write: 1}, {block: {from: A, to: C}}, {write: 5}, {snapshot: A}, {wait: 1s},
          settle_under_load]
        """;
    try (Build build = ScriptRuns.loadBuild("jgroups-raft")) {
      WorkloadExample.assertPass(ScriptRuns.runScript(build, script));
    }
  }

  @Test
  void differentSnapshotsQueuedDuringAFaultCountAsOneInstall() {
    String script =
        "scenario_seed: 1, steps: [{elect: A}, {write: 1}, {block: {from: A, to: C}}, %s settle_under_load]"
            .formatted("{write: 3}, {snapshot: A}, {wait: 120ms}, ".repeat(12));
    try (Build build = ScriptRuns.loadBuild("jgroups-raft")) {
      WorkloadExample.assertPass(ScriptRuns.runScript(build, script));
    }
  }

  @Test
  void sofaJraftRunsUnderLoadHaveTheDefaultCatchUpMargin() {
    try (Build build = ScriptRuns.loadBuild("sofajraft")) {
      CampaignConfig config = ConfigReader.parse("load.yaml", "traffic: {load_percent: 100}");
      ScenarioFactory factory = new ScenarioFactory(config, build.target().getTarget(), "0");

      assertThat(
              IntStream.range(0, 50)
                  .mapToObj(seed -> factory.createScenario(Schedule.createFresh(0, seed))))
          .filteredOn(run -> run.steps().stream().anyMatch(Step.SettleUnderLoad.class::isInstance))
          .extracting(run -> run.library().get("catchup_margin"))
          .containsOnly("1000");
    }
  }
}
