package io.crashpoint.triage.shrink;

/** A step, fault, mask, setting or preempted method of a {@link FailingRun}. */
public final class Factor {
  final Edit removal;

  Factor(Edit removal) {
    this.removal = removal;
  }

  public String getDescription() {
    return removal.subject().get();
  }
}
