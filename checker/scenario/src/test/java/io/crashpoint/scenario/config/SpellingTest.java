package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.scenario.setting.EnvironmentSettings;
import io.crashpoint.scenario.setting.ValueType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpellingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          runs: 50,000                           | runs: 50000
          runs: 1,250,000                        | runs: 1250000
          runs: 50k                              | runs: 50000
          runs: 1e6                              | runs: 1000000
          runs: 1.0e+6                           | runs: 1000000
          runs: 50000.0                          | runs: 50000
          full_size: yes                         | full_size: true
          full_size: Off                         | full_size: false
          version: 1.0                           | version: 1
          muted:                                 | version: 1
          require:                               | version: 1
          require: {situations: }                | version: 1
          library:                               | version: 1
          include:                               | version: 1
          profiles:                              | version: 1
          traffic: ~                             | version: 1
          saved_findings: null                   | version: 1
          steps: [{settle: }]                    | steps: [settle]
          snapshot: {bytes: 20M}                 | snapshot: {bytes: 20000000}
          snapshot: {bytes: 20Mi}                | snapshot: {bytes: 20971520}
          snapshot: {bytes: '1,500 KB'}          | snapshot: {bytes: 1500000}
          traffic: {value_bytes: [16,128,1024]}  | traffic: {value_bytes: [16, 128, 1024]}
          traffic: {value_bytes: [16, '4,096']}  | traffic: {value_bytes: [16, 4096]}
          traffic: {read_percent: 30%}           | traffic: {read_percent: 30}
          network: {loss_percent: 0.5 %}         | network: {loss_percent: .5}
          network: {delay: 500µs}                | network: {delay: 500us}
          network: {delay: 500μs}                | network: {delay: 500us}
          clock: {offset: 10min}                 | clock: {offset: 600s}
          clock: {offset: 1m30s}                 | clock: {offset: 90s}
          clock: {offset: 1 minute 30 seconds}   | clock: {offset: 90s}
          clock: {offset: 1.125s}                | clock: {offset: 1125ms}
          muted: [{id: a, reason: b, until: 2027-2-1}] | muted: [{id: a, reason: b, until: 2027-02-01}]
          muted: [{id: a, reason: b, until: 2027-02-01T00:00:00Z}] | muted: [{id: a, reason: b, until: 2027-02-01}]
          """)
  void readsOrdinarySpellings(String text, String canonicalText) {
    CampaignConfig actual = ConfigReader.parse("test.yaml", text);
    CampaignConfig expected = ConfigReader.parse("test.yaml", canonicalText);

    assertThat(actual.profiles()).isEqualTo(expected.profiles());
    assertThat(actual.policy()).isEqualTo(expected.policy());
    assertThat(actual.getLong(Option.RUNS)).isEqualTo(expected.getLong(Option.RUNS));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          runs: 50.000                           | '50.000' is ambiguous; write 50000 or 50
          runs: 1.000.000                        | expected an integer
          runs: 5,00                             | expected an integer
          runs: 50 000                           | expected an integer
          runs: 1m                               | the valid units are none, k
          snapshot: {bytes: 1.500KB}             | write 1500KB or 1.5KB
          snapshot: {bytes: 2,3GB}               | '2,3GB' is ambiguous
          snapshot: {bytes: 20TB}                | the valid units are GB, GiB, MB
          traffic: {keys: 1,000}                 | '1,000' is ambiguous
          traffic: {keys: [1,000]}               | '1,000' is ambiguous
          traffic: {value_bytes: [16, 4,096]}    | value_bytes: '4,096' is ambiguous
          traffic: {value_bytes: [16,384]}       | or two items as '16, 384'
          traffic: {read_percent: 0.3}           | expected an integer percentage
          network: {delay: 10}                   | the valid units are h, m, s, ms, us, d
          clock: {offset: 30s1m}                 | expected a duration
          clock: {offset: 1m30}                  | the valid units are
          clock: {offset: 1m-30s}                | expected a duration
          require: {full_size: 0.98}             | a percentage such as 98%
          require: {canary: null}                | canary: expected a value
          target: ~                              | target: expected a value
          steps: [{crash: }]                     | crash:
          muted: [{id: a, reason: b, until: 2027-2-30}] | expected a date
          """)
  void refusesAmbiguousSpellings(String text, String message) {
    assertThatThrownBy(() -> ConfigReader.parse("test.yaml", text))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  @Test
  void readsAThousandsSeparatorBeforeAnotherLine() {
    assertThat(ConfigReader.parse("test.yaml", "runs: 2,000\nseed: 3").getLong(Option.RUNS))
        .isEqualTo(2_000);
  }

  @Test
  void keepsAFractionOfAPercent() {
    ValueType<Long> type = EnvironmentSettings.LOSS_PPM.getType();

    assertThat(type.parse("0.5")).isEqualTo(5_000);
    assertThat(type.format(5_000L)).isEqualTo("0.5");
    assertThat(type.format(type.parse("10"))).isEqualTo("10");
    assertThat(type.parse(type.format(11_250L))).isEqualTo(11_250);
  }
}
