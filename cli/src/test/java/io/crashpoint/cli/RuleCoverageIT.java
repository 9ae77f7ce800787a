package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.campaign.library.Build;
import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.simulator.coverage.CoverageTable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every check that a bundled adapter turns on can reach the point at which it would fail. */
class RuleCoverageIT {
  /** A target skips the steps that it does not support, and a bug of its library ends a script. */
  private static final List<String> SCRIPTS =
      List.of(
          """
          traffic: {read_percent: 30},
          steps: [{elect: A}, {write: 20}, {burst: {count: 2, nodes: B}}, {catch_up: all}, {snapshot: all},
            {write: 5}, {catch_up: all}, {call_in_recovery: {nodes: B, count: 10}},
            {crash: {nodes: all, kind: process-kill}}, {write: 5}]
          """,
          """
          steps: [{elect: A}, {write: 5}, {isolate: A}, {burst: {count: 3, nodes: A}}, {elect: B}, {write: 5},
            {heal: A}, {catch_up: all}, {stop: {nodes: A, linger: 1s}}]
          """,
          """
          steps: [{elect: A}, {write: 5}, {isolate: C}, {write: 200}, {snapshot: [A, B]}, {wait: 10s},
            {write: 5}, {snapshot: [A, B]}, {heal: C}, {catch_up: C}]
          """,
          """
          cluster: {voters: 4, spares: 1},
          steps: [{elect: A}, {write: 5}, {change_learners: [A, E]}, {change_voters: [A, B, C]}, {write: 5},
            {catch_up: all}, {crash: {nodes: B, kind: process-kill}}, {write: 5}]
          """,
          """
          steps: [{elect: A}, {write: 5}, {change_voters: [A, B, C, D]}, {write: 5}, {catch_up: all},
            {crash: {nodes: B, kind: process-kill}}, {write: 5}]
          """,
          """
          steps: [{elect: A}, {write: 5}, {catch_up: all}, {lose_disk: B}, {write: 5}, {catch_up: B},
            {wait: 2s}, {elect: C}]
          """,
          """
          steps: [{elect: A}, {write: 5}, {isolate: A}, {elect: B}, {write: 5}, {crash: {nodes: B, downtime: 10s}},
            {heal: A}, {wait: 10s}]
          """,
          "snapshot: {interval: 10}, steps: [{elect: A}, {write: 5}, {write_sized: {bytes: 10KB}}, check_steady_state]",
          "cluster: {voters: 4}, steps: [{elect: A}, {write: 5}, check_steady_state]",
          "steps: [{elect: A}, {write: 5}, {snapshot: A}, {isolate: C}, {settle_majority: C}, {settle_successor: B}]",
          "steps: [{elect: A}, {write: 5}, {isolate: C}, {write: 5}, {settle_under_load: [A, B, C, D]}]",
          """
          steps: [{elect: A}, {write: 5}, {catch_up: all}, {wait: 1s},
            {crash: {nodes: B, kind: process-kill, at_call: 2, downtime: 1s}}, {write: 1}, {wait: 200ms},
            {limit_disk: {nodes: B, duration: 1s}}, {wait: 3s}]
          """,
          """
          steps: [{elect: A}, {write: 5}, back_up, {crash: all}, {elect: B}, {write: 3},
            {restore: {survivors: all}}, {wait: 50ms}, deliver_old, {write: 3}, {return_old_disk: B}]
          """,
          "steps: [{elect: A}, {write: 5}, back_up, restore]",
          "steps: [{elect: A}, start_cycle, {write: 5}, repeat_cycle]",
          "snapshot: {interval: 10}, steps: [{elect: A}, start_cycle, {write: 5}, {repeat_cycle: {compact: false}}]");

  private static final String LOAD_WITHOUT_LAG_SCRIPT =
      "steps: [{elect: A}, {write: 5}, {catch_up: all}, {settle_under_load: [A, B]}]";

  private static final String GROUP_SCRIPT =
      "cluster: {groups: 2}, steps: [{write: 1}, {delete_group: 1}, {crash: {nodes: A, kind: process-kill}}]";

  @ParameterizedTest
  @ValueSource(strings = {"raft", "microraft", "kafka", "ratis", "sofajraft", "jgroups-raft"})
  void reachesEveryDeclaredCheck(String target) {
    // These libraries recover inside startNode, at one instant, so no input can arrive meanwhile.
    List<String> expectedIds =
        Set.of("kafka", "jgroups-raft").contains(target) ? List.of("input-in-recovery") : List.of();
    List<String> scripts = new ArrayList<>(SCRIPTS);
    if (target.equals("jgroups-raft")) {
      // Its lagging node stalls under load (J26), which is no coverage.
      scripts.add(LOAD_WITHOUT_LAG_SCRIPT);
    }

    assertThat(listRows(target, scripts))
        .filteredOn(row -> row.state() == CoverageTable.State.NOT_COVERED)
        .extracting(CoverageTable.Row::id)
        .isEqualTo(expectedIds);
  }

  @Test
  void tellsUnreachedChecksFromUndeclaredOnes() {
    List<CoverageTable.Row> rows =
        listRows("microraft", List.of("steps: [{elect: A}, {write: 3}]"));

    assertThat(findRow(rows, "leader-commit").state()).isEqualTo(CoverageTable.State.COVERED);
    assertThat(findRow(rows, "truncation").state()).isEqualTo(CoverageTable.State.NOT_COVERED);
    assertThat(findRow(rows, "truncation").subCases())
        .contains("saved-entry-lost/truncation-below-commit");
    assertThat(findRow(rows, "closed-files-at-stop").missingDeclarations())
        .containsExactly("STOP_CLOSES_FILES");
  }

  private static CoverageTable.Row findRow(List<CoverageTable.Row> rows, String id) {
    return rows.stream().filter(row -> row.id().equals(id)).findFirst().orElseThrow();
  }

  private static List<CoverageTable.Row> listRows(String target, List<String> scripts) {
    try (Build build = ScriptRuns.loadBuild(target)) {
      Set<Precondition> reached = EnumSet.noneOf(Precondition.class);
      for (String script : scripts) {
        reached.addAll(ScriptRuns.runScript(build, script).statistics().getPreconditions());
      }
      if (build.target().getTarget().hostsGroups()) {
        reached.addAll(ScriptRuns.runScript(build, GROUP_SCRIPT).statistics().getPreconditions());
      }
      return CoverageTable.listRows(
          build.target(), precondition -> reached.contains(precondition) ? 1 : 0);
    }
  }
}
