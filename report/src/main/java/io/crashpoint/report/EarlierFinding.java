package io.crashpoint.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A finding of the baseline, or a saved one, after it was rerun on this build.
 *
 * @param group the id of its group in the baseline; else {@code id}
 * @param status never {@link FindingStatus#NEW}
 * @param detail the reason for {@code status}
 * @param findingIds the findings of this build that are this one: {@code id}, or those that its own
 *     scenario shows instead
 */
public record EarlierFinding(
    String id,
    String group,
    String title,
    FindingStatus status,
    String detail,
    List<String> findingIds) {
  public EarlierFinding withStatus(FindingStatus otherStatus, String otherDetail) {
    return new EarlierFinding(id, group, title, otherStatus, otherDetail, findingIds);
  }

  public EarlierFinding withFindingIds(List<String> otherIds) {
    return new EarlierFinding(id, group, title, status, detail, otherIds);
  }

  /**
   * Returns one element for each id in {@code reruns}; those in {@code reportedIds} are ongoing.
   */
  static List<EarlierFinding> mergeReruns(List<EarlierFinding> reruns, List<String> reportedIds) {
    Map<String, EarlierFinding> rerunsById = new LinkedHashMap<>();
    for (EarlierFinding rerun : reruns) {
      // Two files may hold one id; it is fixed only if both are.
      rerunsById.merge(
          rerun.id,
          rerun,
          (first, second) ->
              first.status == FindingStatus.FIXED || second.status == FindingStatus.ONGOING
                  ? second
                  : first);
    }
    return rerunsById.values().stream()
        .map(
            rerun ->
                reportedIds.contains(rerun.id) && rerun.status != FindingStatus.ONGOING
                    ? rerun.withStatus(
                        FindingStatus.ONGOING,
                        "another run has the same signature, although " + rerun.detail)
                    : rerun)
        .toList();
  }
}
