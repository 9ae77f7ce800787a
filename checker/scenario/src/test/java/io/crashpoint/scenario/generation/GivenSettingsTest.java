package io.crashpoint.scenario.generation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.ConfigReader;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.JvmSettings;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.target.Capability;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the generator draws must suit the settings that a profile gives. */
class GivenSettingsTest {
  private static final Target TARGET =
      new TestTarget(Capability.values()) {
        @Override
        public SizeLimits getSizeLimits() {
          return new SizeLimits(1 << 24, Long.MAX_VALUE, 1 << 24, 3_000);
        }

        @Override
        public Map<String, String> getLoadSettings() {
          return Map.of("depth", "100");
        }
      };

  @Test
  void noMessageTakesLongerThanAHeartbeatInterval() {
    assertThat(listScenarios("network: {bandwidth: 20KB}\ntraffic: {large_size_percent: 50}"))
        .extracting(Scenario::settings)
        .allMatch(
            settings ->
                settings.getLong(ClusterSettings.SNAPSHOT_CHUNK_BYTES) <= 1_000
                    && settings.getLong(TrafficSettings.VALUE_BYTES) <= 1_000
                    && settings.getLong(ClusterSettings.SNAPSHOT_BYTES) < 1 << 25);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "100, true"})
  void loadCheckNeedsTheLoadSettings(int depth, boolean expected) {
    assertThat(
            listSteps("library: {depth: " + depth + "}")
                .anyMatch(Step.SettleUnderLoad.class::isInstance))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"'{}', 1, 60", "'jvm: {salted_recovery: false}', 0, 0"})
  void fewRunsHaveSaltedRecoveryUnlessItIsOff(String text, long minimum, long maximum) {
    ScenarioFactory factory =
        new ScenarioFactory(ConfigReader.parse("test.yaml", text), TARGET, "build");
    assertThat(
            LongStream.range(0, 4_000)
                .mapToObj(seed -> factory.createScenario(Schedule.createFresh(0, seed)).settings())
                .filter(settings -> settings.getValue(JvmSettings.SALTED_RECOVERY))
                .count())
        .isBetween(minimum, maximum);
  }

  @Test
  void noStepIsACleanStopIfTheirCountIsZero() {
    assertThat(listSteps("faults: {clean_stops: 0}").filter(Step.Stop.class::isInstance).count())
        .isZero();
  }

  @Test
  void noStepHasAFaultWhoseCountIsZero() {
    assertThat(
            listSteps("faults: {crashes: 0, io_errors: 0, slow_calls: 0}")
                .filter(Step.Crash.class::isInstance)
                .count())
        .isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{library: {depth: 4}, traffic: {load_percent: 5}} | only with library setting 'depth' at 100",
        "network: {bandwidth: 1KB} | must transmit 256 bytes",
        "{network: {bandwidth: 1MB}, traffic: {value_bytes: 1MB}} | must transmit traffic.value_bytes",
        "{sweep: {nodes: B}, disk: {model: [linux, process]}} | only one value of disk.model",
        "{sweep: {nodes: B}, profiles: [{library: {depth: [1, 4]}}]} | only one value of library.depth",
        "{runs: 5, min_runs: 9} | min_runs: has no effect beside runs",
        "{sweep: {nodes: B}, search: {swarm_percent: 5}} | has no effect beside sweep",
        "{steps: [heal], search: {enlarged_percent: 5}} | has no effect without a generated profile",
        "steps: [{crash: {nodes: B, loss: flip-bit}}] | unless disk.model is corrupt",
        "{runs: 300, scenario_seed: 5, strategy: random} | runs: has no effect",
        "scripted_steps: 1 | has no effect without steps"
      })
  void refusesKeysThatNoRunCanSatisfy(String text, String message) {
    assertThatThrownBy(() -> listScenarios(text))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  private static Stream<Step> listSteps(String text) {
    return listScenarios(text).stream().flatMap(scenario -> scenario.steps().stream());
  }

  private static List<Scenario> listScenarios(String text) {
    ScenarioFactory factory =
        new ScenarioFactory(ConfigReader.parse("test.yaml", text), TARGET, "build");
    return LongStream.range(0, 300)
        .boxed()
        .flatMap(
            seed -> Stream.of(Schedule.createFresh(0, seed), TestSchedules.createFocused(seed)))
        .map(factory::createScenario)
        .toList();
  }

  @Test
  void installCrashesNeedNoUniformCrashes() {
    assertThat(
            listSteps(
                    "faults: {crashes: 0, io_errors: 0, slow_calls: 0, install_crash_percent: 100}")
                .filter(Step.Crash.class::isInstance)
                .map(step -> ((Step.Crash) step).phase()))
        .containsOnly(PhaseFilter.INSTALL);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "steps: [settle_under_load] | 100",
        "{steps: [settle_under_load], library: {depth: 4}} | 4"
      })
  void scriptedLoadCheckDefaultsToTheLoadSettings(String text, String expectedDepth) {
    assertThat(listScenarios(text).get(0).library()).containsEntry("depth", expectedDepth);
  }
}
