package io.crashpoint.report;

import java.util.List;

/**
 * A finding of the baseline, or a saved one, after it was rerun on this build.
 *
 * @param status never {@link FindingStatus#NEW}
 * @param detail the reason for {@code status}
 * @param findingIds the findings of this build that are this one: {@code id}, or if that names a
 *     symptom, the causes of that symptom in the finding's own scenario
 */
public record EarlierFinding(
    String id, String message, FindingStatus status, String detail, List<String> findingIds) {
  public EarlierFinding withStatus(FindingStatus otherStatus, String otherDetail) {
    return new EarlierFinding(id, message, otherStatus, otherDetail, findingIds);
  }

  public EarlierFinding withFindingIds(List<String> otherIds) {
    return new EarlierFinding(id, message, status, detail, otherIds);
  }
}
