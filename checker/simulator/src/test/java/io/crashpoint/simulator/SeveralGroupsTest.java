package io.crashpoint.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.model.Answer;
import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.model.Violation;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.Profile;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.groups.GroupSupport;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.fake.FakeHostTarget;
import io.crashpoint.simulator.fake.FakeHostTarget.Defect;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.HostObligation;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Target;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs with several groups on a fake host, which is correct or has one defect. */
class SeveralGroupsTest {
  private static final String LIFE_CYCLE =
      """
      steps:
        - wait: 1s
        - crash: A
        - select_groups: all
        - write: 2
        - delete_group: 1
        - crash: A
        - wait: 1s
        - create_group: 1
        - write: 2
        - stop: A
        - write: 1
      """;

  @ParameterizedTest
  @CsvSource({"NONE", "OPENS_IN_BACKGROUND", "DEFERS_FILE_REMOVAL"})
  void correctHostPasses(Defect design) {
    assertThat(runScenario(design, LIFE_CYCLE, RunListener.NONE).verdict()).isEqualTo(Verdict.PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "UNSYNCED_DELETION, GROUP_RETURNED, group-1",
    "DELETES_EMPTY_REPLICAS, GROUP_LOST, group-0",
    "OPENS_NO_REPLICA, GROUP_LOST, group-0",
    "KEEPS_DELETED_FILES, RESOURCE_LEAK, ''",
    "EXCEEDS_FILE_LIMIT, RESOURCE_LEAK, ''",
    "REUSES_DELETED_DATA, GROUP_RETURNED, group-1.1",
    "DELETES_NEIGHBOR, DURABLE_ENTRY_LOST, group-2",
    "MISROUTES_CALLS, UNSAVED_WRITE_ACKNOWLEDGED, group-2",
    "NEVER_COMPLETES_DELETION, NO_PROGRESS, group-1",
    "THROWS_WITHOUT_REPLICAS, CANNOT_RESTART, ''"
  })
  void defectOfTheHostBreaksARuleInItsGroup(
      Defect defect, Rule expectedRule, String expectedGroup) {
    Violation violation = runScenario(defect, LIFE_CYCLE, RunListener.NONE).violation();

    assertThat(violation.rule()).isEqualTo(expectedRule);
    assertThat(violation.groupName()).isEqualTo(expectedGroup);
    assertThat(violation.message()).contains(expectedGroup);
  }

  @ParameterizedTest
  @CsvSource({"power-loss", "process-kill"})
  void correctHostPassesACrashAtEachCallOfADeletionAndACreation(String kind) {
    for (int call = 1; call <= 16; call++) {
      String script =
          """
          steps:
            - select_groups: 1
            - write: 2
            - crash: {nodes: A, kind: %s, at_call: %d}
            - delete_group: 1
            - create_group: 1
            - write: 2
            - crash: A
          """
              .formatted(kind, call);

      assertThat(runScenario(Defect.NONE, script, RunListener.NONE).verdict())
          .as("call %d", call)
          .isEqualTo(Verdict.PASS);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1"})
  void stallNamesTheOldestPendingRequest(int firstNumber, int secondNumber) {
    String script =
        "steps: [{write: 1}, {delete_group: {group: %d, wait: false}}, {delete_group: {group: %d, wait: false}}]"
            .formatted(firstNumber, secondNumber);

    RunOutcome outcome = runScenario(Defect.NEVER_COMPLETES_DELETION, script, RunListener.NONE);

    assertThat(outcome.violation().groupName()).isEqualTo("group-" + firstNumber);
  }

  @Test
  void nodeThatWasDownDeletesTheOldReplicaBeforeItCreatesTheNewOne() {
    List<String> starts = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onGroupEvent(
              GroupTrace trace, int node, int number, long sequence, Event event) {
            if (event instanceof Event.Started && trace.getName().startsWith("group-1")) {
              starts.add(trace.getName() + "/" + number);
            }
          }
        };
    String script =
        """
        steps:
          - write: 1
          - crash: {nodes: A, downtime: 1h}
          - delete_group: 1
          - create_group: 1
          - restart: A
        """;

    assertThat(runScenario(Defect.NONE, script, listener).verdict()).isEqualTo(Verdict.PASS);
    assertThat(starts).containsExactly("group-1/1", "group-1.1/1");
  }

  @Test
  void hostMayStopBeforeItHasOpenedItsReplicas() {
    String script =
        "steps: [{write: 1}, {crash: {nodes: A, downtime: 1h}}, {restart: A}, {wait: 10ms}, {stop: A}]";

    assertThat(runScenario(Defect.OPENS_IN_BACKGROUND, script, RunListener.NONE).verdict())
        .isEqualTo(Verdict.PASS);
  }

  @Test
  void hostMayOmitAReplicaThatItCouldNotRead() {
    String script =
        "steps: [{write: 1}, {crash: {nodes: A, downtime: 1s}}, {crash: {nodes: A, kind: eio, at_call: %d, phase: recovery}}, {wait: 2s}]";

    for (int call = 1; call <= 8; call++) {
      assertThat(
              runScenario(
                      Defect.SKIPS_UNREADABLE_REPLICAS, script.formatted(call), RunListener.NONE)
                  .verdict())
          .as("call %d", call)
          .isEqualTo(Verdict.PASS);
    }
  }

  @Test
  void probeJudgesEveryGroup() {
    List<HostObligation> obligations = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            obligations.add(point.host().get());
          }
        };
    runScenario(Defect.NONE, "steps: [{select_groups: all}, {write: 2}]", listener);
    HostObligation last = obligations.get(obligations.size() - 1);
    RecoveredState empty =
        new RecoveredState(
            1, 0, null, 1, List.of(), 0, 0, 0, new Configuration(1, 0, 0), StateDigest.EMPTY);

    assertThat(last.replicas()).hasSize(3);
    for (int number = 0; number < 3; number++) {
      assertThat(last.checkRecovery(Map.of(number, empty)).violation().rule())
          .isEqualTo(Rule.DURABLE_ENTRY_LOST);
    }
  }

  @Test
  void listenerGetsOneAnswerForARestartWhichIsTheWrongOne() {
    List<RecoveryCheck> checks = new ArrayList<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onStep(int stepIndex, long timeMicros) {
            if (stepIndex == 3) {
              checks.clear();
            }
          }

          @Override
          public void onRecovery(int node, RecoveredState state, RecoveryCheck check) {
            checks.add(check);
          }
        };

    runScenario(
        Defect.DELETES_NEIGHBOR,
        "steps: [{select_groups: all}, {write: 2}, {delete_group: 1}, {crash: A}]",
        listener);

    assertThat(checks).singleElement().extracting(RecoveryCheck::data).isEqualTo(Answer.INCORRECT);
  }

  @Test
  void firstGroupsGetMostOfTheTraffic() {
    Map<String, Integer> writeCounts = new TreeMap<>();
    RunListener listener =
        new RunListener() {
          @Override
          public void onGroupEvent(
              GroupTrace trace, int node, int number, long sequence, Event event) {
            writeCounts.merge(
                trace.getName(), event instanceof Event.WriteAcknowledged ? 1 : 0, Integer::sum);
          }
        };

    runScenario(Defect.NONE, "steps: [{write: 100}, {wait: 5s}]", listener);

    assertThat(writeCounts.get("group-0"))
        .isGreaterThan(writeCounts.get("group-1") + writeCounts.get("group-2"));
    assertThat(writeCounts.get("group-1")).isGreaterThan(writeCounts.get("group-2"));
    assertThat(writeCounts.get("group-2")).isGreaterThan(10);
  }

  @Test
  void stepInAGroupThatDoesNotExistIsInconclusive() {
    RunOutcome outcome =
        runScenario(
            Defect.NONE,
            "steps: [{select_groups: 1}, {delete_group: 1}, {write: 1}]",
            RunListener.NONE);

    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("step 3", "a selected group does not exist");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "steps: [{lose_file: A}] | the step 'lose_file: A' needs cluster.groups: 1",
        "faults: {restore_percent: 10} | faults.restore_percent needs cluster.groups: 1",
        "disk: {model: corrupt} | disk.model: corrupt needs cluster.groups: 1",
        "steps: [{delete_group: 0}] | from 1 to 31"
      })
  void refusesWhatSeveralGroupsExclude(String yaml, String expectedMessage) {
    assertThatThrownBy(() -> createScenario(new FakeHostTarget(Defect.NONE), yaml))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }

  /** A finding's file has this form. */
  @Test
  void skipsGeneratedStepThatSeveralGroupsExclude() {
    RunOutcome outcome =
        runScenario(
            Defect.NONE,
            "scripted_steps: 0\nsteps: [check_steady_state, {write: 1}]",
            RunListener.NONE);

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @Test
  void listsFileLimitsAsExcludedOnlyWithoutTheOwnersOfFiles() {
    List<Profile> profiles =
        ConfigReader.parse("test.yaml", "cluster: {groups: [1, 2]}").profiles();

    assertThat(GroupSupport.listExclusions(profiles, new FakeHostTarget(Defect.NONE)))
        .contains("file limits", "the full-disk check", "faults.restore_percent");
    assertThat(
            GroupSupport.listExclusions(profiles, new FakeHostTarget(Defect.DEFERS_FILE_REMOVAL)))
        .contains("the full-disk check")
        .doesNotContain("file limits");
  }

  @Test
  void refusesATargetWithoutAHost() {
    assertThatThrownBy(() -> createScenario(new FakeTarget(), ""))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("must implement hostsGroups and startHost");
  }

  @Test
  void refusesAGroupStepWithOneGroup() {
    assertThatThrownBy(() -> FakeRuns.createScenario("steps: [{create_group: 1}]"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("needs cluster.groups above 1");
  }

  private static RunOutcome runScenario(Defect defect, String yaml, RunListener listener) {
    Target target = new FakeHostTarget(defect);
    return Simulation.runScenario(
        FakeRuns.TARGET.withTarget(target), createScenario(target, yaml), listener);
  }

  private static Scenario createScenario(Target target, String yaml) {
    String cluster =
        "cluster: {voters: 1, spares: 1, groups: 3}\n"
            + (yaml.startsWith("disk") ? "" : "disk: {model: portable}\n");
    return new ScenarioFactory(ConfigReader.parse("test.yaml", cluster + yaml), target, "0")
        .createScenario(Schedule.createFresh(0, 1));
  }
}
