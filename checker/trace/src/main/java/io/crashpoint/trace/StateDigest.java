package io.crashpoint.trace;

/**
 * The harness's own observation of a state machine.
 *
 * @param lastCommandIndex the log index of the last command in the state; 0 for none
 * @param digest {@link Digests#extendState} folded over every command in the state, from {@link
 *     Digests#EMPTY_STATE}
 * @param intact false if the state was restored from bytes that no state machine wrote, such as a
 *     truncated snapshot or a mix of two
 */
public record StateDigest(long lastCommandIndex, long digest, boolean intact) {
  /** The state before the first command. */
  public static final StateDigest EMPTY = new StateDigest(0, Digests.EMPTY_STATE, true);
}
