package io.crashpoint.trace;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** The hash functions that are part of the trace format. */
public final class Digests {
  /** The digest of a state machine that has applied no command. */
  public static final long EMPTY_STATE = 0;

  /** The ASCII command that empties a state machine. */
  public static final String CLEAR_COMMAND = "crashpoint:clear";

  /** The hash of {@link #CLEAR_COMMAND}. */
  public static final long CLEAR_COMMAND_HASH =
      hashCommand(CLEAR_COMMAND.getBytes(StandardCharsets.US_ASCII));

  private Digests() {}

  /**
   * Returns a nonzero hash of {@code command}: its length plus 1 in the high half, its CRC-32C in
   * the low half.
   */
  public static long hashCommand(byte[] command) {
    CRC32C checksum = new CRC32C();
    checksum.update(command);
    return (command.length + 1L) << 32 | checksum.getValue();
  }

  /**
   * Returns the digest of {@code stateDigest} after one more command. The result depends on the
   * order of the commands since the last {@link #CLEAR_COMMAND}.
   */
  public static long extendState(long stateDigest, long commandHash) {
    return commandHash == CLEAR_COMMAND_HASH ? EMPTY_STATE : combine(stateDigest, commandHash);
  }

  /** Folds {@code value} into {@code hash} with the SplitMix64 finalizer. */
  public static long combine(long hash, long value) {
    long mixed = (hash + 1) * 0x9e3779b97f4a7c15L + value;
    mixed = (mixed ^ mixed >>> 30) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
    return mixed ^ mixed >>> 31;
  }
}
