package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YamlValueTest {
  private static List<Profile> parseProfiles(String text) {
    return ConfigReader.parse("test.yaml", text).profiles();
  }

  @Test
  void mergeKeysEqualTheExpandedFile() {
    assertThat(
            parseProfiles(
                """
        profiles:
          - &base {name: a, weight: 2, disk: &disk {latency: 2ms, model: portable}}
          - &traffic {name: b, weight: 5, traffic: {clients: 3}}
          - <<: [*base, *traffic]
            name: c
            disk: {<<: *disk, latency: 3ms}
            steps:
              - crash: &crash {nodes: B, kind: process-kill}
              - crash: {<<: *crash, nodes: C}
        """))
        .isEqualTo(
            parseProfiles(
                """
        profiles:
          - {name: a, weight: 2, disk: {latency: 2ms, model: portable}}
          - {name: b, weight: 5, traffic: {clients: 3}}
          - name: c
            weight: 2
            traffic: {clients: 3}
            disk: {latency: 3ms, model: portable}
            steps:
              - crash: {nodes: B, kind: process-kill}
              - crash: {nodes: C, kind: process-kill}
        """));
  }

  @Test
  void ownKeyOverridesAMergedKeyInAnotherSpelling() {
    assertThat(parseProfiles("{<<: {Scenario-Seed: 1}, scenario_seed: 2}").get(0).scenarioSeed())
        .isEqualTo(2);
  }

  @Test
  void mappingThatMergesItselfIsReadOnce() {
    assertThat(parseProfiles("&self {<<: *self, weight: 2}").get(0).weight()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{target: } | target: expected a value",
        "runs:\u00a05 | line 1 has a no-break space",
        "{<<: 5} | <<: expected a mapping",
        "{<<: {seed: 1}, runs: 1, runs: 2} | runs: duplicate key",
        "{<<: {rnus: 1}} | rnus: unknown key",
        "{disk.model: linux, disk: {model: torn}} | disk.model: duplicate key"
      })
  void refusesAnInvalidMapping(String text, String message) {
    assertThatThrownBy(() -> parseProfiles(text))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }
}
