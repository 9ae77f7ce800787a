package io.crashpoint.explorer;

/** Something that a run has shown, and that later runs of the campaign need not show again. */
public record Feature(Kind kind, long hash) {
  /** What {@code hash} describes. */
  public enum Kind {
    /** A crash point that was probed, at one level of detail. */
    CRASH_CONTEXT,
    /** A point of a probe's recovery at which the node was crashed again. */
    RECOVERY_CONTEXT,
    /** A storage call at which an I/O error was injected. */
    IO_ERROR_SITE,
    /** A storage call after whose I/O error the library continued. */
    SURVIVED_IO_ERROR,
    /** A {@link Signature#stateHash}. */
    SIGNATURE,
    /** The id of a finding. */
    FINDING
  }

  /** Returns the 64-bit form in which results, rounds and the {@link CoverageMap} hold this. */
  public long toKey() {
    return hash;
  }
}
