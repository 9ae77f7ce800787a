package io.crashpoint.cli;

import static io.crashpoint.cli.ScriptRuns.runScript;
import static io.crashpoint.cli.WorkloadExample.assertPass;
import static io.crashpoint.cli.WorkloadExample.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.Rule;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.simulator.RunOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checks see the results that a library's clients receive. */
class ClientResultIT {
  @TempDir Path directory;

  @Test
  void reportsCachedQueryResult() {
    String script = "traffic: {read_percent: 50}, steps: [{write: 40}]";

    assertPass(runScript(script));
    assertViolation(
        runScript(script, Launcher.buildMutant("check-examples/query-cache")),
        Rule.STALE_READ,
        "expected a state that includes");
  }

  @Test
  void deliversResultsOfCommandsThatAreAcknowledgedBeforeTheirApply() throws IOException {
    Path bundle =
        RaftVariantBundle.createBundle(directory.resolve("early"), EarlyReplyTarget.class);
    Files.copy(
        buildService().resolve("adapter/service-workload.jar"),
        bundle.resolve("adapter/service.jar"));

    try (Build build = ScriptRuns.loadBuild(bundle.toString())) {
      RunOutcome outcome =
          runScript(
              build,
              "traffic: {read_percent: 40}, " + WorkloadExample.formatScript("{write: 200}"));

      assertPass(outcome);
      assertThat(outcome.statistics().getPreconditions())
          .extracting(Precondition::getId)
          .contains("workload-query", "workload-client-result");
    }
  }

  @Test
  void clientIdsAreUniqueAmongGroups() throws IOException {
    Path bundle =
        buildService(
            new WorkloadExample.Edit(
                "return new StockClient(clientId);",
                """
                  if (!clientIds.add(clientId)) throw new IllegalStateException("repeated " + clientId);
                  return new StockClient(clientId);
                }
                final java.util.Set<Long> clientIds = new java.util.HashSet<>();
                {
                """));

    try (Build build = ScriptRuns.loadBuild(bundle.toString())) {
      assertPass(
          runScript(
              build, "cluster: {groups: 2}, steps: [{write: 5}, {select_groups: 1}, {write: 5}]"));
    }
  }

  private Path buildService(WorkloadExample.Edit... edits) throws IOException {
    return new WorkloadExample("service-workload", "stock/StockWorkload.java")
        .buildTarget(directory, "raft", edits);
  }
}
