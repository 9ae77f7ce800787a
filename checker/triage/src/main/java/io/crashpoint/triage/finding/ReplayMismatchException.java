package io.crashpoint.triage.finding;

import io.crashpoint.simulator.RunOutcome;
import java.util.HexFormat;
import java.util.Objects;

/** A replay gave another trace than its run. The message names the usual cause and its remedy. */
public final class ReplayMismatchException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public ReplayMismatchException(String mismatch) {
    super(
        mismatch
            + "; the run depends on state outside the simulation. All runs share the static fields of dependencies, so check that"
            + " every jar of the library is in library/, or in the library element of @CrashpointTarget");
  }

  /** Throws unless {@code replay} has the trace of the violating run {@code original}. */
  public static void checkReplay(RunOutcome original, RunOutcome replay) {
    if (replay.traceDigest() != original.traceDigest()) {
      throw new ReplayMismatchException(
          "a run that broke %s had trace digest %s, and its replay %s"
              .formatted(
                  Objects.requireNonNull(original.violation()).rule().getId(),
                  HexFormat.of().toHexDigits(original.traceDigest()),
                  HexFormat.of().toHexDigits(replay.traceDigest())));
    }
  }
}
