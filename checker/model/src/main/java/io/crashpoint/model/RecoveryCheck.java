package io.crashpoint.model;

import org.jspecify.annotations.Nullable;

/**
 * The model's judgement of one recovered state.
 *
 * @param installedHistory whether the state starts from the snapshot that the node was installing
 *     or had installed last
 * @param shape a hash of the state relative to the obligation, free of raw indexes, terms, names
 *     and payloads
 */
public record RecoveryCheck(
    @Nullable Violation violation,
    Answer data,
    Answer voters,
    boolean installedHistory,
    long shape) {
  /** The judgement at a claim level without a read-back. */
  public static final RecoveryCheck UNREPORTED =
      new RecoveryCheck(null, Answer.UNKNOWN, Answer.UNKNOWN, false, 0);

  /** Returns this check with the answers for its replica and that of {@code other} together. */
  public RecoveryCheck combineAnswers(RecoveryCheck other) {
    return new RecoveryCheck(
        violation,
        data.combineWith(other.data),
        voters.combineWith(other.voters),
        installedHistory,
        shape);
  }
}
