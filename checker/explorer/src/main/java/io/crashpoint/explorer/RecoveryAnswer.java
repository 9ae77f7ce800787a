package io.crashpoint.explorer;

import io.crashpoint.model.Answer;

/**
 * The judgement of the first finished recovery after a run's first addressed fault.
 *
 * @param installedHistory whether the node returned with the history of the snapshot that it was
 *     installing
 * @param configuration the recovered voters, as text
 */
public record RecoveryAnswer(
    Answer data, Answer voters, boolean installedHistory, String configuration) {
  /** The node recovered, but its claim level has no read-back. */
  public static final RecoveryAnswer UNREPORTED =
      new RecoveryAnswer(Answer.UNKNOWN, Answer.UNKNOWN, false, "unknown");

  /** The node was restarted, but failed before any recovery finished. */
  public static final RecoveryAnswer START_REFUSED =
      new RecoveryAnswer(Answer.UNKNOWN, Answer.UNKNOWN, false, "none (start refused)");

  /**
   * A step replaced the disk before any recovery finished, and recovery alone from that disk fails
   * or breaks a promise.
   */
  public static final RecoveryAnswer DISK_REPLACED =
      new RecoveryAnswer(Answer.UNKNOWN, Answer.UNKNOWN, false, "unknown (disk replaced)");

  /**
   * A step replaced the disk before any recovery finished, and recovery alone cannot check the
   * state of the target's workload.
   */
  public static final RecoveryAnswer WORKLOAD_UNCHECKED =
      new RecoveryAnswer(Answer.UNKNOWN, Answer.UNKNOWN, false, "unknown (workload unchecked)");

  /** Returns this answer with those for a further recovery of its run. */
  public RecoveryAnswer combineAnswers(Answer otherData, Answer otherVoters) {
    return new RecoveryAnswer(
        data.combineWith(otherData),
        voters.combineWith(otherVoters),
        installedHistory,
        configuration);
  }
}
