package io.crashpoint.triage.probe;

/** A listener throws this at an event to abandon its run. The simulation halts, and rethrows it. */
public final class EventLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public EventLimitException() {
    super("the run exceeded its listener's event limit", null, false, false);
  }
}
