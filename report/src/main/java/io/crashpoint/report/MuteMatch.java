package io.crashpoint.report;

import io.crashpoint.scenario.config.Mute;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The findings that one mute matches.
 *
 * @param active false if {@code mute} has expired
 */
public record MuteMatch(Mute mute, boolean active, List<ReportedFinding> findings) {
  /** Returns a phrase such as "matches no-progress-0123456789 (3 runs)". */
  public String describeMatch() {
    return (active ? "" : "has expired; ")
        + "matches "
        + (findings.isEmpty()
            ? "no finding"
            : findings.stream()
                .map(
                    finding ->
                        finding.getId()
                            + " ("
                            + Formats.formatCount(finding.getRunCount(), "run")
                            + ")")
                .collect(Collectors.joining(", ")));
  }
}
