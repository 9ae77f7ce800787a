package io.crashpoint.report;

import io.crashpoint.scenario.config.Mute;
import java.util.ArrayList;
import java.util.List;

/**
 * The findings that one mute matches.
 *
 * @param active false if {@code mute} has expired
 * @param carriedFindings the earlier findings that are neither fixed nor among {@code findings}
 */
public record MuteMatch(
    Mute mute,
    boolean active,
    List<ReportedFinding> findings,
    List<EarlierFinding> carriedFindings) {
  /** Returns a phrase such as "matches no-progress-0123456789 (3 runs)". */
  public String describeMatch() {
    List<String> phrases = new ArrayList<>();
    for (ReportedFinding finding : findings) {
      phrases.add(finding.getId() + " (" + Formats.formatCount(finding.getRunCount(), "run") + ")");
    }
    for (EarlierFinding earlier : carriedFindings) {
      phrases.add(earlier.id() + " (" + earlier.status().getLabel() + ")");
    }
    return (active ? "" : "has expired; ")
        + "matches "
        + (phrases.isEmpty() ? "no finding" : String.join(", ", phrases));
  }
}
