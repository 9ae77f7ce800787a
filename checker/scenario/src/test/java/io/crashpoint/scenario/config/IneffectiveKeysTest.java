package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class IneffectiveKeysTest {
  static Stream<String> listGeneratorKeys() {
    return Settings.listSettings().stream()
        .filter(setting -> setting.isGeneratorInput() && !setting.equals(ClusterSettings.FULL_SIZE))
        .map(Setting::getKey);
  }

  @ParameterizedTest
  @MethodSource("listGeneratorKeys")
  void refusesEveryGeneratorKeyBesideSteps(String key) {
    assertThatThrownBy(
            () ->
                ConfigReader.parse(
                    "test.yaml", "steps: [{write: 2}]\n" + key.replace(".", ": {") + ": 1}"))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("test.yaml:2: " + key + ": has no effect beside steps");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{steps: [heal], faults: {crashes: 5, pauses: 1}} | faults.crashes: has no effect beside steps, nor does faults.pauses;",
        "{faults: {crashes: [0, 1]}, profiles: [{steps: [heal]}]} | faults.crashes: has no effect",
        "{steps: [heal], profiles: [{faults: {crashes: 1}}]} | faults.crashes: has no effect",
        "profiles: [{name: a}, {name: b, steps: [heal], faults: {pauses: 1}}] | faults.pauses: has no effect",
        "{sweep: {nodes: none, recovery: true}} | sweep.recovery: has no effect without a node",
        "{sweep: {phase: install}} | sweep.phase: has no effect without a node",
        "{sweep: {nodes: B}, strategy: random} | strategy: has no effect beside sweep",
        "{sweep: {nodes: B}, search: {probes: 9}} | search.probes: has no effect beside sweep",
        "{strategy: random, search: {chosen_faults: true}} | search.chosen_faults: has no effect with strategy random",
        "search: {signature: logical} | search.signature: was removed"
      })
  void refusesAKeyOfAFileButOpensAStoredCampaign(String text, String message) {
    assertThatThrownBy(() -> ConfigReader.parse("test.yaml", text))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("test.yaml:1: " + message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "steps: [{crash: {kind: process-kill, loss: journal-prefix}}] | loss: journal-prefix has no effect on a fault of kind process-kill",
        "steps: [{crash: {kind: eio, at_call: 1, peers: B}}] | peers: B has no effect on a fault of kind eio",
        "addressed_faults: [{node: A, phase: leader, role: log, call: write, kind: enospc, peers: all}] | peers: all has no effect"
      })
  void refusesAParameterThatTheFaultIgnoresExceptInAFinding(String text, String message) {
    assertThatThrownBy(() -> ConfigReader.parse("test.yaml", text)).hasMessageContaining(message);
    assertThat(ConfigReader.parse("test.yaml", "finding: {id: a}\n" + text).profiles()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{steps: [heal], faults: {crashes: 0, io_errors: 0, slow_calls: 0}, full_size: true}",
        "{faults: {crashes: 5}, profiles: [{name: a}, {name: b, steps: [heal]}]}",
        "{strategy: random, search: {swarm_percent: 20}}",
        "{strategy: exhaustive, sweep: {nodes: B}}"
      })
  void acceptsAKeyThatTakesEffect(String text) {
    assertThat(ConfigReader.parse("test.yaml", text).profiles()).isNotEmpty();
  }
}
