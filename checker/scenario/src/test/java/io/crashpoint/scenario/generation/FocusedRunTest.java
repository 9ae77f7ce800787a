package io.crashpoint.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.config.ScenarioWriter;
import io.crashpoint.scenario.distribution.Distribution;
import io.crashpoint.scenario.distribution.Generator;
import io.crashpoint.scenario.seed.Generation;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.FaultSettings;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import io.crashpoint.target.Capability;
import io.crashpoint.target.Target;
import java.util.EnumSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FocusedRunTest {
  private static final Target TARGET = new TestTarget(Capability.values());

  private static ScenarioFactory createFactory(String text, Target target) {
    return new ScenarioFactory(ConfigReader.parse("test.yaml", text), target, "build");
  }

  private static List<Scenario> listScenarios(String text, Target target) {
    ScenarioFactory factory = createFactory(text, target);
    return IntStream.range(0, 600)
        .mapToObj(seed -> factory.createScenario(TestSchedules.createFocused(seed)))
        .toList();
  }

  private static Stream<Step> streamSteps(String text, Target target) {
    return listScenarios(text, target).stream().flatMap(scenario -> scenario.steps().stream());
  }

  @Test
  void racesWaitForEveryKindOfEvent() {
    assertThat(
            streamSteps("seed: 1", TARGET)
                .filter(Step.WaitFor.class::isInstance)
                .map(step -> ((Step.WaitFor) step).event()))
        // Only a server with opaque streams waits for messages; see ConnectionResetsTest.
        .containsAll(EnumSet.complementOf(EnumSet.of(Trigger.MESSAGE)));
  }

  @Test
  void racesQueueSeparateWritesOnAStalledNode() {
    assertThat(listScenarios("seed: 1", TARGET))
        .anyMatch(
            scenario ->
                hasAdjacentSteps(
                    scenario,
                    Step.StallDisk.class::isInstance,
                    step -> step.equals(new Step.Write(160))));
  }

  @Test
  void racesReconnectADeposedLeaderBeforeItsFollowers() {
    assertThat(listScenarios("seed: 1", TARGET))
        .anyMatch(
            scenario ->
                hasAdjacentSteps(
                    scenario,
                    Step.Block.class::isInstance,
                    step ->
                        step instanceof Step.WaitFor wait
                            && wait.event() == Trigger.LEADERSHIP_START
                            && wait.nodes().countNamed() == 3));
  }

  @Test
  void racesFailASecondNodeDuringAnElection() {
    // A minority of three voters is one node, so only a failover leaves two of them away.
    assertThat(streamSteps("cluster: {voters: 3, spares: 0}", TARGET))
        .anyMatch(
            step ->
                step instanceof Step.SettleMajority settle && settle.without().countNamed() == 2);
  }

  @Test
  void repeatedRacesInterruptSeveralInstallsBeforeOneCatchUp() {
    assertThat(listActions(Generator.REPEATED_RACES))
        .anyMatch(
            text ->
                text.matches(
                    ".*(chunk(?:(?!catch_up|settle).)*?crash(?:(?!catch_up|settle).)*?){4}.*"));
  }

  @Test
  void repeatedRacesCrashANodeBeforeTheFirstLeader() {
    assertThat(listActions(Generator.REPEATED_RACES))
        .anyMatch(text -> text.matches("[a-z-]+ crash heal elect .*"));
  }

  @Test
  void racesCutOffANodeInAVoterChangeThatTheOthersRepeat() {
    assertThat(listActions(Generator.RACES))
        .anyMatch(
            text ->
                text.matches(
                    ".*change_voters configuration isolate elect (burst )?write change_voters change_voters (commit )?snapshot .*"));
  }

  @Test
  void racesSendRequestsThroughoutAHandover() {
    assertThat(listActions(Generator.RACES))
        .anyMatch(text -> text.contains("transfer" + " burst wait".repeat(8)));
  }

  @Test
  void racesRelyOnANewVoterThatWasCutOff() {
    assertThat(listActions(Generator.RACES))
        .anyMatch(
            text -> text.contains("change_voters message block commit isolate settle_majority"));
  }

  /** Returns the actions of each scenario as words, with the event in place of a wait for it. */
  private static Stream<String> listActions(Generator generator) {
    ScenarioFactory factory = createFactory("seed: 1", TARGET);
    return IntStream.range(0, 2_000)
        .mapToObj(
            seed ->
                factory.createScenario(
                    Schedule.createFresh(0, seed, new Generation(generator, false, 0))))
        .map(
            scenario ->
                scenario.steps().stream()
                    .map(
                        step ->
                            step instanceof Step.WaitFor wait
                                ? ValueType.formatName(wait.event())
                                : Action.findAction(step).getKey())
                    .collect(Collectors.joining(" ")));
  }

  private static boolean hasAdjacentSteps(
      Scenario scenario, Predicate<Step> first, Predicate<Step> second) {
    List<Step> steps = scenario.steps();
    return IntStream.range(1, steps.size())
        .anyMatch(index -> first.test(steps.get(index - 1)) && second.test(steps.get(index)));
  }

  @Test
  void theDistributionHasARowForEachGeneratorInput() {
    assertThat(Settings.listSettings())
        .filteredOn(
            setting -> setting.isGeneratorInput() && !setting.equals(ClusterSettings.FULL_SIZE))
        .noneMatch(
            setting ->
                Distribution.listChoices(setting, Generator.RACES).isEmpty()
                    && Distribution.listExtremes(setting).isEmpty());
  }

  @Test
  void oneRunCombinesSeveralRareFeatures() {
    assertThat(listScenarios("seed: 1", TARGET))
        .map(scenario -> scenario.steps().stream().map(Action::findAction).toList())
        .anyMatch(
            actions ->
                actions.containsAll(
                    List.of(Action.CHANGE_LEARNERS, Action.STOP, Action.ROLL_BACK_DISK)));
  }

  @Test
  void racesUseNoFaultThatTheTargetDoesNotSupport() {
    assertThat(streamSteps("seed: 1", new TestTarget()))
        .noneMatch(step -> step instanceof Step.Lifecycle)
        .noneMatch(step -> step instanceof Step.Crash crash && crash.kind().getIoFault() != null)
        .map(Action::findAction)
        .contains(Action.CRASH)
        .doesNotContain(Action.LOSE_DISK, Action.ROLL_BACK_DISK, Action.FAIL_STATE_MACHINE);
  }

  @Test
  void racesUseNoFaultThatTheProfileForbids() {
    String text =
        """
        network: {reorder_percent: 0}
        faults: {crashes: 0, io_errors: 0, slow_calls: 0, leader_changes: 0, voter_changes: 0, cycle_percent: 0, idle_percent: 0}
        """;
    assertThat(streamSteps(text, new TestTarget()).map(Action::findAction))
        .contains(Action.WAIT_FOR)
        .doesNotContain(Action.CRASH, Action.CHANGE_VOTERS, Action.DELIVER_LATE);
    assertThat(streamSteps("faults: {random_steps: 0}", TARGET).map(Action::findAction))
        .doesNotContain(Action.WAIT_FOR);
  }

  @Test
  void aTimingVariantDiffersOnlyInItsSeed() {
    ScenarioFactory factory = createFactory("seed: 1", TARGET);
    Schedule schedule = Schedule.createFresh(0, 5, new Generation(Generator.MIXED, true, 0));
    Scenario original = factory.createScenario(schedule);
    Scenario variant = factory.createScenario(schedule.createTimingVariant(3));
    assertThat(variant.steps()).isEqualTo(original.steps());
    assertThat(variant.library()).isEqualTo(original.library());
    assertThat(variant.seed()).isNotEqualTo(original.seed());
  }

  @Test
  void givenSettingsAreKept() {
    assertThat(listScenarios("cluster: {voters: 7}\nfaults: {installs: 2}", TARGET))
        .allMatch(scenario -> scenario.settings().getLong(ClusterSettings.VOTERS) == 7)
        .allMatch(scenario -> scenario.settings().getLong(FaultSettings.INSTALLS) == 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"seed: 1", "cluster: {voters: [1, 2], spares: [0, 1]}"})
  void stepsSurviveAFindingFile(String text) {
    for (Scenario scenario : listScenarios(text, TARGET).subList(0, 40)) {
      String file = ScenarioWriter.formatScenario("test", scenario, new TreeMap<>());
      assertThat(createFactory(file, TARGET).createScenario(Schedule.createFresh(0, 1)).steps())
          .isEqualTo(scenario.steps());
    }
  }
}
