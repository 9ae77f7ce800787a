package io.crashpoint.report;

import io.crashpoint.scenario.setting.ValueType;

/** How a finding compares with the baseline and the saved findings, or with an old build. */
public enum FindingStatus {
  /** It recurs on this build, and never on the old one. */
  INTRODUCED,
  /** No run of the old build shows it, but that may be chance. */
  UNDECIDED,
  /** A run of the old build shows it. */
  PRE_EXISTING,
  /** Seen now, and not before. */
  NEW,
  /** Seen now and before. */
  ONGOING,
  /**
   * Its scenario reached every crash point and passed, and no neighbouring crash point or variant
   * shows it.
   */
  FIXED,
  /** Not seen now, but its scenario missed a crash point or ended early, which proves nothing. */
  NOT_REPRODUCED;

  public String getLabel() {
    return this == NOT_REPRODUCED ? "not reproduced" : ValueType.formatName(this);
  }
}
