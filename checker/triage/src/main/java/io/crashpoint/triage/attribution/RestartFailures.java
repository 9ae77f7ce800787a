package io.crashpoint.triage.attribution;

import io.crashpoint.model.Violation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.trace.Event;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a node whose recovery fails again and again. That breaks no rule while the node has
 * promised nothing, but it explains a stall.
 */
final class RestartFailures implements RunListener {
  private final SortedMap<Integer, Violation> firstFailuresByNode = new TreeMap<>();
  private final Set<Integer> recoveringNodes = new HashSet<>();
  private @Nullable TraceValidator validator;

  @Override
  public void onCrashPoint(CrashPoint point) {
    validator = point.validator();
  }

  @Override
  public void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {
    if (event instanceof Event.Started) {
      recoveringNodes.add(node);
    } else if (event instanceof Event.Recovered) {
      recoveringNodes.remove(node);
      firstFailuresByNode.remove(node);
    } else if (event instanceof Event.Failed failure
        && !failure.faultInjected()
        && validator != null
        && recoveringNodes.contains(node)
        && !firstFailuresByNode.containsKey(node)) {
      Violation violation =
          validator.createRecoveryFailure(validator.captureObligation(node), failure);
      firstFailuresByNode.put(
          node,
          new Violation(
              violation.rule(),
              node,
              incarnation,
              sequence,
              violation.message(),
              violation.cause(),
              violation.data(),
              violation.voters(),
              "",
              "",
              "",
              ""));
    }
  }

  /** Returns the first failed recovery of a node that has not recovered since. */
  Optional<Violation> findFailure() {
    return firstFailuresByNode.values().stream().findFirst();
  }
}
