package io.crashpoint.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A finding of the baseline, or a saved one, after it was rerun on this build.
 *
 * @param group the id of its group in the baseline; else {@code id}
 * @param status never {@link FindingStatus#NEW}
 * @param detail the reason for {@code status}
 * @param findingIds the findings of this build that are this one: {@code id}, or those that its own
 *     scenario shows instead
 * @param baselineText the content of its file in the baseline; null if it is only a saved finding
 * @param faultMissed whether it is not reproduced only because its scenario misses a fault or step
 */
public record EarlierFinding(
    String id,
    String group,
    String title,
    String signature,
    FindingStatus status,
    String detail,
    List<String> findingIds,
    @Nullable String baselineText,
    boolean faultMissed) {

  public EarlierFinding withStatus(FindingStatus otherStatus, String otherDetail) {
    return new EarlierFinding(
        id,
        group,
        title,
        signature,
        otherStatus,
        otherDetail,
        findingIds,
        baselineText,
        /* faultMissed= */ false);
  }

  public EarlierFinding withMissedFault() {
    return new EarlierFinding(
        id,
        group,
        title,
        signature,
        status,
        detail,
        findingIds,
        baselineText,
        /* faultMissed= */ true);
  }

  public EarlierFinding withFindingIds(List<String> otherIds) {
    return new EarlierFinding(
        id, group, title, signature, status, detail, otherIds, baselineText, faultMissed);
  }

  public EarlierFinding withBaselineText(String otherText) {
    return new EarlierFinding(
        id, group, title, signature, status, detail, findingIds, otherText, faultMissed);
  }

  /** Two files may hold one id; it is fixed only if both are. */
  private EarlierFinding mergeRerun(EarlierFinding later) {
    return status == FindingStatus.FIXED || later.status == FindingStatus.ONGOING
        ? withStatus(later.status, later.detail).withFindingIds(later.findingIds)
        : this;
  }

  /**
   * Returns one element for each id in {@code reruns}, which has those of the baseline first; those
   * in {@code observedIds}, the findings that any run has shown, are ongoing.
   */
  public static List<EarlierFinding> mergeReruns(
      List<EarlierFinding> reruns, List<String> observedIds) {
    Map<String, EarlierFinding> rerunsById = new LinkedHashMap<>();
    for (EarlierFinding rerun : reruns) {
      rerunsById.merge(rerun.id, rerun, EarlierFinding::mergeRerun);
    }
    return rerunsById.values().stream()
        .map(
            rerun ->
                observedIds.contains(rerun.id) && rerun.status != FindingStatus.ONGOING
                    ? rerun.withStatus(
                        FindingStatus.ONGOING,
                        "another run has the same signature, although " + rerun.detail)
                    : rerun)
        .toList();
  }
}
