package io.crashpoint.task.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private History history = History.EMPTY;

  private static NightFindings.Occurrence createOccurrence(
      String id, String earlierId, long runCount, String profile, String... settings) {
    return new NightFindings.Occurrence(
        new FindingFacts(id, id, id, "data-loss", List.of(profile), List.of(settings), "", ""),
        earlierId,
        runCount);
  }

  private void addNight(List<String> fixedIds, NightFindings.Occurrence... occurrences) {
    long number = history.nights().isEmpty() ? 1 : history.getLastNight().number() + 1;
    history =
        history.addNight(
            new NightFindings(
                "date " + number, "build " + number, 3_000, List.of(occurrences), fixedIds));
  }

  @Test
  void keepsTheFirstNightAcrossAFixAndAReturn() {
    addNight(List.of());
    addNight(List.of(), createOccurrence("a", "a", 1, "small"));
    addNight(List.of("a"));
    addNight(List.of());
    assertThat(history.findings().get(0).fixed().build()).isEqualTo("build 3");
    assertThat(history.nights())
        .map(history.findings().get(0)::formatRate)
        .containsExactly("–", "0.033%", "fixed", "–");

    addNight(List.of(), createOccurrence("a", "a", 0, "large", "cache=off"));

    FindingHistory finding = history.findings().get(0);
    assertThat(List.of(finding.first().build(), finding.last().build()))
        .containsExactly("build 2", "build 5");
    assertThat(finding.isFixed()).isFalse();
    assertThat(finding.formatRate(history.getLastNight())).isEqualTo("rerun");
    assertThat(finding.facts().profiles()).containsExactly("large", "small");
    assertThat(finding.facts().occursWithDefaults()).isTrue();
  }

  @Test
  void followsARenamedFinding() {
    addNight(List.of(), createOccurrence("old", "old", 1, "small"));
    addNight(List.of(), createOccurrence("new", "old", 1, "small"));
    assertThat(history.findings())
        .map(finding -> finding.facts().id() + " " + finding.first().date())
        .containsExactly("new date 1");
  }

  @Test
  void dropsOldRatesAndTheLongestAbsentFindingsButNoFirstDate() {
    for (int night = 0; night < 120; night++) {
      String prefix = night + "-";
      Stream<NightFindings.Occurrence> rare =
          IntStream.range(0, 100)
              .mapToObj(index -> createOccurrence(prefix + index, prefix + index, 1, "small"));
      addNight(
          List.of(),
          Stream.concat(rare, Stream.of(createOccurrence("a", "a", 1, "small")))
              .toArray(NightFindings.Occurrence[]::new));
    }
    assertThat(history.nights()).hasSize(History.MAX_NIGHT_COUNT);
    assertThat(history.findings()).hasSize(History.MAX_FINDING_COUNT);
    Map<String, FindingHistory> findingsById = history.indexFindings();
    assertThat(findingsById.keySet()).contains("21-0").doesNotContain("19-0");
    assertThat(findingsById.get("21-0").runCounts()).isEmpty();
    assertThat(findingsById.get("a").runCounts()).hasSize(History.MAX_NIGHT_COUNT);
    assertThat(findingsById.get("a").first().date()).isEqualTo("date 1");
  }

  @Test
  void aReturnedFindingIsNewOnceAndKeepsTheNightOfItsFix() {
    addNight(List.of(), createOccurrence("a", "a", 3, "small"));
    addNight(List.of("a"));
    addNight(List.of(), createOccurrence("a", "a", 3, "small"));

    assertThat(history.findings().get(0).isNewOnLastNight()).isTrue();
    assertThat(history.nights())
        .map(history.findings().get(0)::formatRate)
        .containsExactly("0.1%", "fixed", "0.1%");

    addNight(List.of(), createOccurrence("a", "a", 3, "small"));
    assertThat(history.findings().get(0).isNewOnLastNight()).isFalse();

    addNight(List.of("a"));
    assertThat(history.findings().get(0).fixed().build()).isEqualTo("build 5");
  }

  @Test
  void aFindingOfALocalBaselineIsNotNewOnAFleet() {
    FindingFacts facts = createOccurrence("a", "a", 1, "small").facts();

    addNight(
        List.of(),
        new NightFindings.Occurrence(facts, "a", 1, new Night(1, "date", "local build", 5)));

    assertThat(history.findings().get(0).isNewOnLastNight()).isFalse();
    assertThat(history.findings().get(0).first().build()).isEqualTo("local build");
  }
}
