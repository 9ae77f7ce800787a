package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.scenario.setting.JvmSettings;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Script;
import io.crashpoint.scenario.step.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ConfigReaderTest {
  private static final String CLEAN =
      """
      runs: 2000
      snapshot:
        chunk_bytes: 4KiB
      require:
        situations: {five-voters: 50%, all: 1}
      muted:
        - {id: double-vote-0a1b2c, reason: known, until: 2027-02-01}
      steps:
        - change_voters: [A, B, D]
        - crash: {nodes: B, kind: process-kill}
      """;

  static Stream<String> listSpellings() {
    return Stream.of(
        CLEAN.replace("\n", "\r\n"),
        "\ufeff" + CLEAN,
        "---\n\n" + CLEAN.replace("\n", "  \n\n"),
        CLEAN.toUpperCase(Locale.ROOT).replace("KNOWN", "known"),
        CLEAN.replace("chunk_bytes", "chunk-bytes").replace("process-kill", "process_kill"),
        CLEAN.replace("2000", "2_000").replace("4KiB", "4 KiB").replace("50%", "'50.0 %'"));
  }

  @ParameterizedTest
  @MethodSource("listSpellings")
  void spellingDoesNotChangeTheConfiguration(String text, @TempDir Path directory)
      throws IOException {
    assertThat(ConfigReader.read(Files.writeString(directory.resolve("campaign.yaml"), text)))
        .usingRecursiveComparison()
        .ignoringFields("text")
        .isEqualTo(ConfigReader.parse("clean.yaml", CLEAN));
  }

  @Test
  void minimumIsARunCountOrAShareRoundedDown() {
    Policy policy = ConfigReader.parse("clean.yaml", CLEAN).policy();
    assertThat(policy.goals().get(CoverageGoal.FIVE_VOTERS).computeRunCount(9)).isEqualTo(4);
    assertThat(policy.goals().get(CoverageGoal.INSTALL).computeRunCount(9)).isEqualTo(1);
  }

  @Test
  void muteLastsThroughItsDate() {
    Policy policy = ConfigReader.parse("clean.yaml", CLEAN).policy();
    assertThat(policy.isMuted("double-vote-0a1b2c", "", LocalDate.of(2027, 2, 1))).isTrue();
    assertThat(policy.isMuted("double-vote-0a1b2c", "", LocalDate.of(2027, 2, 2))).isFalse();
    assertThat(policy.isMuted("double-vote-ffffff", "", LocalDate.of(2027, 2, 1))).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "runs: 2000 | runs: 2,00 | 1: runs: expected an integer",
        "runs: 2000 | version: 2 | 1: version: this release reads version 1",
        "chunk_bytes | chunk_size | 3: snapshot.chunk_size: unknown key",
        "50% | 150% | 5: five_voters: expected a percentage",
        "2027-02-01 | 01/02/2027 | 7: until: expected a date as YYYY-MM-DD",
        "reason: known | reason: \"\" | 7: reason: expected a value",
        "nodes: B | nodes: Z | 10: nodes: no node Z"
      })
  void errorNamesLineAndCause(String original, String replacement, String message) {
    assertThatThrownBy(() -> ConfigReader.parse("bad.yaml", CLEAN.replace(original, replacement)))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith("bad.yaml:" + message);
  }

  @Test
  void findingFileKeepsAnyMessage() {
    String message = "a \"quoted\" \\ <b>\n\u001b[31m \u0085 \u2028 \u007f \ud83d\ude00: #end";
    Scenario scenario =
        new Scenario(
            7,
            Settings.SIMPLEST,
            new TreeMap<>(),
            List.of(new Step.Settle()),
            Script.NONE,
            List.of());
    String text =
        ScenarioWriter.formatScenario("raft", scenario, new TreeMap<>(Map.of("message", message)));
    assertThat(ConfigReader.parse("finding.yaml", text).finding())
        .containsEntry("message", message);
  }

  @Test
  void onlyEarlierFindingRunsWithoutAssertions() {
    String finding = "finding: {id: a, signature: b}\nend_of_finding: true\n";
    assertThat(readAssertionChoices(finding)).containsExactly(false);
    assertThat(readAssertionChoices(finding + "jvm: {assertions: true}\n")).containsExactly(true);
    assertThat(readAssertionChoices("")).containsExactly(true);
  }

  private static List<Boolean> readAssertionChoices(String text) {
    return ConfigReader.parse("scenario.yaml", "steps: [elect]\n" + text)
        .profiles()
        .get(0)
        .getChoices(JvmSettings.ASSERTIONS);
  }

  @Test
  void rejectsAFindingFileThatEndsBeforeItsFaults() {
    String text = "finding: {id: a, signature: b}\nsteps: [elect]\n";
    assertThatThrownBy(() -> ConfigReader.parse("cut.yaml", text))
        .hasMessageContaining("truncated");
    assertThat(ConfigReader.parse("whole.yaml", text + "end_of_finding: true").isSingleScenario())
        .isTrue();
  }

  @Test
  void aLibrarySettingMayHaveADottedKey() {
    CampaignConfig config =
        ConfigReader.parse("test", "{library.cache: 4, profiles: [{library.segment: [1, 2]}]}");

    assertThat(config.profiles().get(0).libraryChoices())
        .isEqualTo(Map.of("cache", List.of("4"), "segment", List.of("1", "2")));
    assertThatThrownBy(() -> ConfigReader.parse("test", "{library.cache: 4, library: {cache: 5}}"))
        .hasMessageContaining("duplicate key");
  }
}
