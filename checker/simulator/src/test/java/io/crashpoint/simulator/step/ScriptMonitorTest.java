package io.crashpoint.simulator.step;

import static io.crashpoint.simulator.fake.FakeRuns.createFactory;
import static io.crashpoint.simulator.fake.FakeRuns.createScenario;
import static io.crashpoint.simulator.fake.FakeRuns.runScenario;
import static io.crashpoint.simulator.fake.FakeRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Verdict;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.generation.ScenarioFactory;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.trace.Event;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptMonitorTest {
  private static final String DOWN = "{crash: {nodes: A, downtime: 1h}}, ";

  /** The write needs retries, and the fake library ignores the voter change. */
  private static final String SCRIPT =
      "steps: [{crash: {nodes: A, downtime: 5s}}, {write: 2}, {change_voters: [A, B]}]";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {change_voters: [A, B]}                           | the saved configuration was still
          {change_voters: {to: [A, B], until: first-appended}} | the saved configuration was still
          {snapshot: A}                                     | A saved no snapshot
          {snapshot: all}                                   | A saved no snapshot
          {elect: B}                                        | none of B won an election
          {elect: all}                                      | won an election
          {transfer: B}                                     | B is a spare
          {catch_up: B}                                     | B is a spare
          {restart: B}                                      | B is a spare
          {crash: [A, B]}                                   | B is a spare
          {isolate: none}                                   | it names no node
          {block: {from: A, to: leader}}                    | it names no link
          {redeliver: A}                                    | no message to deliver again
          {deliver_late: A}                                 | no message had been dropped
          {wait_for: install-start}                         | only 0 of 1 events occurred
          {stall_disk: A}                                   | no background executor
          """)
  void stepWithoutEffectIsInconclusive(String step, String cause) {
    assertInconclusive(runScript("steps: [{write: 1}, " + step + "]"), cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {write: 3}                                  | only 0 of 3 operations succeeded
          {write: {count: 3, wait: false}}            | no operation was sent
          {burst: {count: 3, nodes: A}}               | A was not running
          {pause: all}                                | no node was running
          {catch_up: A}                               | A was not running
          {isolate: leader}                           | no node was leader
          {block: {from: leader, to: B}}              | no node was leader
          {snapshot: {nodes: A, wait: false}}         | A was not running
          {change_voters: {to: A, until: requested}}  | no node was leader
          {crash: A}                                  | none of its nodes was running
          """)
  void stepOnAStoppedClusterIsInconclusive(String step, String cause) {
    assertInconclusive(runScript("steps: [" + DOWN + step + "]"), cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{write: 2}, {elect: A}, {catch_up: all}, {pause: leader}, {change_voters: A}",
        "{isolate: B}, {heal: B}, {restart: A}, {write: {count: 2, wait: false}}, {wait: 1s}",
        "{crash: {nodes: A, downtime: 5s}}, {write: 2}",
        "{crash: {nodes: A, downtime: 5s}}, {crash: leader}",
        "{crash: {nodes: A, at_call: 2}}, {write: 2}",
        "{snapshot: {nodes: A, optional: true}}, {elect: {nodes: B, optional: true}}",
        DOWN + "{write: {count: 2, optional: true}}, {catch_up: {nodes: A, optional: true}}"
      })
  void completeOrOptionalStepsPass(String steps) {
    RunOutcome outcome = runScript("steps: [" + steps + "]");

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @Test
  void violationOutranksAnIncompleteStep() {
    RunOutcome outcome =
        runScript(
            "steps: [{write: 1}]",
            environment -> environment.getObserver().reportClaim(new Event.SteppedDown()));

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
  }

  @Test
  void addedFaultExemptsAScriptButItsOwnAddressedFaultDoesNot() {
    Scenario own =
        createScenario(
            SCRIPT
                + "\naddressed_faults: [{node: A, incarnation: 2, phase: leader, role: state.tmp, call: sync}]");
    List<Fault> faults = own.faults();
    Scenario swept =
        createFactory(SCRIPT).createScenario(Schedule.createFresh(0, 1).withFaults(faults));

    assertThat(runScenario(own).message()).startsWith("step 3 (change_voters");
    assertThat(runScenario(swept).verdict()).isEqualTo(Verdict.PASS);
    assertThat(runScenario(swept).traceDigest()).isEqualTo(runScenario(own).traceDigest());
  }

  @Test
  void reductionAndFilesKeepTheRetriesOfAScript() {
    ScenarioFactory factory = createFactory(SCRIPT);
    Schedule schedule = Schedule.createFresh(0, 1);
    Scenario scenario = factory.createScenario(schedule);
    Scenario reduced =
        factory.createScenario(schedule.withReduction(Reduction.createIdentity(scenario)));
    RunOutcome printed = runFile(scenario, Map.of());

    assertThat(printed.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(printed.traceDigest()).isEqualTo(runScenario(scenario).traceDigest());
    for (RunOutcome outcome :
        List.of(
            runScenario(reduced),
            runFile(reduced, Map.of()),
            runFile(reduced, Map.of("id", "x")),
            runFile(scenario, Map.of("id", "x")))) {
      assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
      assertThat(outcome.traceDigest()).isEqualTo(printed.traceDigest());
    }
  }

  @Test
  void findingWithoutScriptedStepsAttemptsEachStepOnce() {
    RunOutcome outcome = runScript("finding: {id: x}\n" + SCRIPT);

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
    assertThat(outcome.traceDigest())
        .isEqualTo(runScript("scripted_steps: 0\n" + SCRIPT).traceDigest())
        .isNotEqualTo(runScript(SCRIPT).traceDigest());
  }

  private static RunOutcome runFile(Scenario scenario, Map<String, String> finding) {
    String text = ScenarioWriter.formatScenario("fake", scenario, new TreeMap<>(finding));
    return runScenario(
        new ScenarioFactory(ConfigReader.parse("file.yaml", text), FakeRuns.TARGET.getTarget(), "0")
            .createScenario(Schedule.createFresh(0, 0)));
  }

  private static void assertInconclusive(RunOutcome outcome, String cause) {
    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).startsWith("step 2 (").contains(cause);
  }

  @Test
  void callInRecoveryNeedsARestart() {
    assertThat(FakeRuns.runScript("steps: [{call_in_recovery: A}]").message())
        .endsWith("none of its nodes restarted afterwards");
    assertThat(FakeRuns.runScript("steps: [{call_in_recovery: A}, {crash: A}]").verdict())
        .isEqualTo(Verdict.PASS);
  }
}
