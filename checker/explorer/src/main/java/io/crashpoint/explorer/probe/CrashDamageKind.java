package io.crashpoint.explorer.probe;

import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.step.FaultEffect;

/** What a crash leaves on a disk that a clean stop at some instant would not. */
public enum CrashDamageKind {
  NONE,
  /** Data or names that recovery can read but a power loss can still take. */
  UNSYNCED_STATE,
  /** Some of the unsynced operations or files, without the others. */
  PARTIAL_OPERATIONS,
  /** Part of a file's unsynced bytes, which may lie past the end of what recovery accepts. */
  TORN_DATA;

  public static CrashDamageKind classifyCrash(FaultEffect effect) {
    if (effect.kind() == FaultKind.PROCESS_KILL) {
      return UNSYNCED_STATE;
    }
    return switch (effect.loss().kind()) {
      case NONE, ALL, DATA, METADATA -> NONE;
      case JOURNAL_PREFIX,
          JOURNAL_PREFIX_WITHOUT_DATA,
          DROP_OPERATION,
          KEEP_OPERATION,
          DROP_FILE,
          KEEP_FILE ->
          PARTIAL_OPERATIONS;
      default -> TORN_DATA;
    };
  }
}
