package io.crashpoint.report;

import io.crashpoint.model.Severity;
import io.crashpoint.scenario.config.KnownBug;
import io.crashpoint.triage.grouping.Grouper;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The findings that probably have one bug. At least one of the lists has an element.
 *
 * @param findings those of this campaign, the most frequent first
 * @param absentFindings the earlier ones that this campaign does not show
 * @param givenTitle that of the {@link KnownBug} that has made this group; else empty
 */
public record ReportedGroup(
    FindingStatus status,
    List<ReportedFinding> findings,
    List<EarlierFinding> absentFindings,
    String givenTitle) {
  /**
   * Returns the groups of {@code report}: those with findings, most severe first, and then the
   * others.
   */
  static List<ReportedGroup> listGroups(CampaignReport report) {
    Map<String, List<EarlierFinding>> absentByGroup =
        report.listAbsentFindings().stream()
            .collect(
                Collectors.groupingBy(
                    EarlierFinding::group, LinkedHashMap::new, Collectors.toList()));
    List<ReportedGroup> groups = new ArrayList<>();
    for (List<ReportedFinding> findings : partitionFindings(report)) {
      List<EarlierFinding> earlier =
          findings.stream().flatMap(finding -> report.findEarlier(finding).stream()).toList();
      List<EarlierFinding> absent = new ArrayList<>();
      earlier.forEach(
          finding ->
              absent.addAll(
                  Objects.requireNonNullElse(absentByGroup.remove(finding.group()), List.of())));
      groups.add(
          new ReportedGroup(
              computeStatus(report, findings),
              findings,
              absent,
              findGivenTitle(report, findings.get(0))));
    }
    // A gate's reader needs what the change has introduced before any old bug.
    groups.sort(
        Comparator.comparing(
                (ReportedGroup group) -> report.gate() == null ? FindingStatus.NEW : group.status())
            .thenComparing(ReportedGroup::getSeverity));
    absentByGroup
        .values()
        .forEach(
            absent ->
                groups.add(new ReportedGroup(computeAbsentStatus(absent), List.of(), absent, "")));
    return groups;
  }

  private static List<List<ReportedFinding>> partitionFindings(CampaignReport report) {
    Map<String, List<ReportedFinding>> findingsByTitle =
        report.findings().stream()
            .sorted(Comparator.comparingLong(ReportedFinding::getRunCount).reversed())
            .collect(
                Collectors.groupingBy(
                    finding -> findGivenTitle(report, finding), TreeMap::new, Collectors.toList()));
    List<ReportedFinding> untitled =
        Objects.requireNonNullElse(findingsByTitle.remove(""), List.of());
    return Stream.concat(
            findingsByTitle.values().stream(),
            Grouper.groupFindings(untitled, ReportedFinding::getGroupingFeatures).stream())
        .toList();
  }

  private static String findGivenTitle(CampaignReport report, ReportedFinding finding) {
    return report.tracking().findBug(finding).map(KnownBug::title).orElse("");
  }

  /** A group is a guess, so its known findings must not make a new bug look like a known one. */
  private static FindingStatus computeStatus(
      CampaignReport report, List<ReportedFinding> findings) {
    return Collections.min(findings.stream().map(report::getStatus).toList());
  }

  /** A fix of one finding says nothing about another, unless it has removed that one's fault. */
  private static FindingStatus computeAbsentStatus(List<EarlierFinding> absent) {
    FindingStatus status = Collections.min(absent.stream().map(EarlierFinding::status).toList());
    return status == FindingStatus.FIXED
            && absent.stream()
                .anyMatch(
                    earlier -> earlier.status() != FindingStatus.FIXED && !earlier.faultMissed())
        ? FindingStatus.NOT_REPRODUCED
        : status;
  }

  /** Returns the id of the first finding. */
  public String getId() {
    return findings.isEmpty() ? absentFindings.get(0).group() : findings.get(0).getId();
  }

  public String getTitle() {
    if (!givenTitle.isEmpty()) {
      return givenTitle;
    }
    return findings.isEmpty()
        ? absentFindings.stream()
            .filter(earlier -> earlier.id().equals(getId()))
            .findFirst()
            .orElse(absentFindings.get(0))
            .title()
        : findings.get(0).finding().cause().title();
  }

  /** Returns the highest severity of {@code findings}, which must not be empty. */
  public Severity getSeverity() {
    return Collections.min(findings.stream().map(ReportedFinding::getSeverity).toList());
  }
}
