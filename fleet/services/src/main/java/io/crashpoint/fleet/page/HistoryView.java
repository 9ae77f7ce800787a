package io.crashpoint.fleet.page;

import io.crashpoint.task.history.FindingFacts;
import io.crashpoint.task.history.FindingHistory;
import io.crashpoint.task.history.History;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The findings of one series that pass the filters of a request. An empty filter passes all.
 *
 * @param text part of the id, signature, title, owner, ticket or a profile, in any letter case
 * @param severity one of {@link #SEVERITIES}
 * @param state one of {@link #STATES}
 * @param defaultsOnly whether a finding must occur with the library's default settings
 */
public record HistoryView(
    List<String> allSeries,
    String series,
    History history,
    String text,
    String severity,
    String state,
    boolean defaultsOnly) {
  public static final List<String> SEVERITIES =
      List.of("data-loss", "inconsistency", "unsafe-protocol", "unavailability");
  public static final List<String> STATES = List.of("new", "ongoing", "absent", "fixed");
  public static final int MAX_LISTED_COUNT = 500;

  /** Returns the findings of the last campaign first, and each part by severity. */
  public List<FindingHistory> listFindings() {
    return history.findings().stream()
        .filter(finding -> state.isEmpty() || state.equals(getState(finding)))
        .filter(finding -> matchesFacts(finding.facts()))
        .sorted(
            Comparator.comparing(
                    (FindingHistory finding) -> !finding.last().equals(history.getLastNight()))
                .thenComparing(finding -> SEVERITIES.indexOf(finding.facts().severity())))
        .toList();
  }

  private boolean matchesFacts(FindingFacts facts) {
    String part = text.toLowerCase(Locale.ROOT);
    return (severity.isEmpty() || severity.equals(facts.severity()))
        && (!defaultsOnly || facts.occursWithDefaults())
        && Stream.concat(
                Stream.of(
                    facts.id(), facts.signature(), facts.title(), facts.owner(), facts.ticket()),
                facts.profiles().stream())
            .anyMatch(field -> field.toLowerCase(Locale.ROOT).contains(part));
  }

  /** Only a campaign with a baseline can show that an absent finding is fixed. */
  public String getState(FindingHistory finding) {
    if (finding.last().equals(history.getLastNight())) {
      return finding.isNewOnLastNight() ? "new" : "ongoing";
    }
    return finding.isFixed() ? "fixed" : "absent";
  }
}
