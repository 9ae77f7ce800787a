package io.crashpoint.sandbox.coverage;

/**
 * An instruction of the library whose execution is recorded.
 *
 * @param hash identifies the site in every process that loads the same build
 * @param line the source line, or 0 if the class has none
 * @param detail the called method of a storage call, or the exception class of a handler
 * @param takenOutcomes for a branch, a bit for each outcome at which it jumps
 */
public record CoverageSite(
    Kind kind,
    long hash,
    String className,
    String methodName,
    int line,
    String detail,
    int takenOutcomes) {
  /** What the instruction does. */
  public enum Kind {
    /** The start of a method. */
    ENTRY,
    /** A conditional jump. */
    BRANCH,
    /** The start of a catch clause. */
    HANDLER,
    /** A call that changes or syncs a file. */
    STORAGE_CALL
  }

  /** Returns whether the branch jumps at {@code outcome}. */
  public boolean isTaken(int outcome) {
    return (takenOutcomes >>> outcome & 1) != 0;
  }
}
