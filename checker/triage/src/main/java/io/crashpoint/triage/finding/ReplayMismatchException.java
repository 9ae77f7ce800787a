package io.crashpoint.triage.finding;

/** A replay gave another trace than its run. The message names the usual cause and its remedy. */
public final class ReplayMismatchException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public ReplayMismatchException(String mismatch) {
    super(
        mismatch
            + "; the run depends on state outside the simulation. All runs share the static fields of dependencies, so check that"
            + " every jar of the library is in library/, or in the library element of @CrashpointTarget");
  }
}
