package io.crashpoint.report;

/**
 * A finding of the baseline, or a saved one, after it was rerun on this build.
 *
 * @param status never {@link FindingStatus#NEW}
 * @param detail the reason for {@code status}
 */
public record EarlierFinding(String id, String message, FindingStatus status, String detail) {
  public EarlierFinding withStatus(FindingStatus otherStatus, String otherDetail) {
    return new EarlierFinding(id, message, otherStatus, otherDetail);
  }
}
