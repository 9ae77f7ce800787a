package io.crashpoint.explorer.execution;

import static io.crashpoint.explorer.TestTargets.addStartHook;
import static io.crashpoint.explorer.TestTargets.createExecutor;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Severity;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.triage.finding.FindingGroup;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class FindingGroupTest {
  private static final String CONFIG =
      """
      runs: 6
      strategy: random
      profiles:
        - {name: long, steps: [{write: 30}, {crash: {nodes: B, kind: process-kill}}, {restart: B}]}
        - {name: short, steps: [{crash: {nodes: C, kind: process-kill}}, {restart: C}]}
      """;

  private static List<FindingGroup> listGroups(IOException failure) {
    RunExecutor executor =
        createExecutor(
            addStartHook(
                directory -> {
                  if (Files.exists(directory.resolve("marker"))) {
                    throw failure;
                  }
                  Files.createFile(directory.resolve("marker"));
                }),
            CONFIG);
    return new SearchTaskRunner(ConfigReader.parse("test", CONFIG), executor)
        .runSearch(new SearchTaskRunner.Host() {})
        .getFindingGroups();
  }

  @Test
  void groupsOneFailureAcrossSeedsNodesAndProfilesUnderItsShortestRun() {
    assertThat(listGroups(new IOException("stale marker")))
        .singleElement()
        .satisfies(
            group -> {
              assertThat(group.runCount()).isEqualTo(6);
              assertThat(group.firstRunId()).isZero();
              assertThat(group.profiles()).containsExactly("long", "short");
              assertThat(group.violation().node()).isEqualTo(2);
            });
  }

  @Test
  void anIdDependsOnTheTypeOfAFailureAndNotOnItsNumbers() {
    String id = listGroups(new IOException("stale marker 17")).get(0).id();
    assertThat(listGroups(new IOException("stale marker 4096")).get(0).id()).isEqualTo(id);
    assertThat(listGroups(new EOFException("stale marker 17")).get(0).id()).isNotEqualTo(id);
  }

  @Test
  void aGroupHasTheWorstSeverityOfItsRuns() {
    FindingGroup group = listGroups(new IOException("stale marker")).get(0);
    FindingGroup laterRuns =
        new FindingGroup(
            List.of(),
            7,
            1,
            group.profiles(),
            new TreeSet<>(List.of("durable-entry-lost-1a2b3c")),
            group.masks(),
            group.traits());

    assertThat(group.getSeverity()).isEqualTo(Severity.UNAVAILABILITY);
    assertThat(group.mergeGroup(laterRuns).getSeverity()).isEqualTo(Severity.DATA_LOSS);
  }
}
