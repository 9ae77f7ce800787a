package io.crashpoint.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.report.Tracking;
import io.crashpoint.scenario.config.ConfigException;
import io.crashpoint.scenario.config.Signatures;
import io.crashpoint.task.history.FindingFacts;
import io.crashpoint.task.history.History;
import io.crashpoint.task.history.NightFindings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryFileTest {
  /** The fields of release 0.4.0 that a history uses. */
  private static final String SUMMARY =
      """
      {"version": 1, "build": "0123456789abcdef", "runs": {"completed": 200}, "findings": [
        {"id": "unsynced-write-0000000000", "signature": "unsynced-write of node-A/log", "title": "Missing fsync",
         "severity": "data-loss", "run_count": 50, "profiles": ["small"]}]}
      """;

  @TempDir Path directory;

  private Tracking readTracking() throws IOException {
    return HistoryFile.readTracking(directory, List.of());
  }

  @Test
  void startsFromTheSummaryOfAnEarlierReleaseAndReadsWhatItWrites() throws IOException {
    Files.writeString(directory.resolve("summary.json"), SUMMARY);
    History converted = readTracking().history();
    String id = Signatures.computeId("unsynced-write of node-NODE/log");
    assertThat(converted.indexFindings().get(id).formatRate(converted.getLastNight()))
        .isEqualTo("25%");

    FindingFacts facts =
        new FindingFacts(
            "b", "s", "t", "data-loss", List.of("p"), List.of("a=1"), "owner", "ticket");
    History history =
        converted.addNight(
            new NightFindings(
                "2027-01-02",
                "build",
                9,
                List.of(new NightFindings.Occurrence(facts, "b", 3)),
                List.of(id)));
    List<Tracking.FixedFile> files = List.of(new Tracking.FixedFile(id, "steps: []\n"));
    Files.writeString(
        directory.resolve(HistoryFile.NAME), HistoryFile.formatHistory(history, files));

    assertThat(readTracking()).isEqualTo(new Tracking(history, files, List.of()));
  }

  private String formatTwoNights() {
    List<NightFindings.Occurrence> occurrences =
        Stream.of("a", "b")
            .map(id -> new FindingFacts(id, "s", "t", "data-loss", List.of("p"), null, "", ""))
            .map(facts -> new NightFindings.Occurrence(facts, facts.id(), 3))
            .toList();
    NightFindings night = new NightFindings("2027-01-02", "build", 9, occurrences, List.of());
    return HistoryFile.formatHistory(History.EMPTY.addNight(night).addNight(night), List.of());
  }

  @Test
  void readsAHistoryThatAnEditorSavedWithBomAndCrlf() throws IOException {
    Files.writeString(directory.resolve(HistoryFile.NAME), formatTwoNights());
    Tracking expected = readTracking();
    Files.writeString(
        directory.resolve(HistoryFile.NAME), "\ufeff" + formatTwoNights().replace(",", ",\r\n"));
    assertThat(readTracking()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "owner":""        | "owner":null
          "profiles":["p"]  | "profiles":[null]
          "settings":null   | "settings":[null]
          "1":3             | "1":null
          "findings":[      | "findings":[null,
          "fixed_files":[]  | "fixed_files":null
          "fixed_files":[]} | "fixed_files":[]}{"version":1}
          "fixed_files":[]  | "fixed_files":[],"findings":[]
          "id":"b"          | "id":"a"
          [{"number":1      | [{"number":5
          "last":{"number":2 | "last":{"number":7
          """)
  void refusesAWrongEdit(String original, String replacement) throws IOException {
    assertThat(formatTwoNights()).contains(original);
    refusesADamagedHistory(formatTwoNights().replace(original, replacement));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "{\"version\": 1, \"nights\": [", "{\"version\": 1}", "{\"version\": 2}"})
  void refusesADamagedHistory(String text) throws IOException {
    Files.writeString(directory.resolve(HistoryFile.NAME), text);
    assertThatThrownBy(this::readTracking)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(HistoryFile.NAME);
  }
}
