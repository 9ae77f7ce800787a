package io.crashpoint.campaign.reference;

import io.crashpoint.model.Violation;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.TraceDigest;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the events of a run before the position of a violation, and records the type of the event
 * there.
 */
public final class PrefixDigest implements RunListener {
  private final Violation violation;
  private final TraceDigest digest = new TraceDigest();
  private @Nullable Class<?> eventType;

  public PrefixDigest(Violation violation) {
    this.violation = violation;
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    if (node == violation.node()
        && incarnation == violation.incarnation()
        && sequence == violation.sequence()) {
      eventType = event.getClass();
    } else if (eventType == null) {
      digest.accept(node, incarnation, sequence, event);
    }
  }

  /**
   * Returns whether both runs reached the position, after equal events and with one type of event.
   */
  public boolean isEqualTo(PrefixDigest other) {
    return eventType != null
        && eventType == other.eventType
        && digest.getDigest() == other.digest.getDigest();
  }
}
