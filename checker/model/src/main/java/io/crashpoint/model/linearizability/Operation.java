package io.crashpoint.model.linearizability;

import org.jspecify.annotations.Nullable;

/**
 * One client operation that did or may have taken effect. Every written value is unique, and null
 * stands for an absent key.
 *
 * @param expected the precondition of a compare-and-set
 * @param value what the operation wrote or found
 * @param endNanos {@link #NO_RESPONSE} if the outcome is unknown
 */
public record Operation(
    Kind kind,
    String key,
    @Nullable String expected,
    @Nullable String value,
    long startNanos,
    long endNanos)
    implements TimedOperation {
  /** What the client asked for and was told. */
  public enum Kind {
    READ,
    /** A put, or a delete if the value is null. */
    WRITE,
    COMPARE_AND_SET,
    /** A compare-and-set that found another value. */
    MISMATCH
  }

  public boolean isWrite() {
    return kind == Kind.WRITE || kind == Kind.COMPARE_AND_SET;
  }

  /** Returns whether the operation takes effect only while the key holds {@link #getPriorValue}. */
  public boolean isConditional() {
    return kind != Kind.WRITE;
  }

  @Nullable String getPriorValue() {
    return kind == Kind.COMPARE_AND_SET ? expected : value;
  }
}
