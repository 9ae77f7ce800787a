package io.crashpoint.report;

import io.crashpoint.scenario.setting.ValueType;

/** How a finding compares with the baseline and the saved findings. */
public enum FindingStatus {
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
    return ValueType.formatName(this).replace('-', ' ');
  }
}
