package io.crashpoint.model.validation;

import io.crashpoint.model.ValidationResult;
import io.crashpoint.model.Verdict;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.codec.TraceDirectoryReader;
import io.crashpoint.trace.codec.TraceManifest;
import java.io.IOException;

/**
 * Decides whether a trace without steps needs no unrecorded event. That is so if its events have a
 * causal order that the rules for complete traces accept, since those make no allowance for a gap.
 * The order is one of many, so a rejection proves no violation (journal/partial-pass.md).
 */
public final class CompletenessCheck {
  private CompletenessCheck() {}

  /** Returns {@code unordered}, with a pass for its partial pass if the trace is complete. */
  public static ValidationResult refineVerdict(
      ValidationResult unordered, TraceDirectoryReader reader) throws IOException {
    boolean complete =
        unordered.verdict() == Verdict.PARTIAL_PASS
            && unordered.coverage().stream()
                .allMatch(node -> node.missingEventCount() == 0 && node.lostTailCount() == 0)
            && passesInCausalOrder(reader);
    return complete
        ? new ValidationResult(
            Verdict.PASS,
            unordered.violations(),
            unordered.coverage(),
            unordered.undecidedReasons())
        : unordered;
  }

  private static boolean passesInCausalOrder(TraceDirectoryReader reader) throws IOException {
    TraceManifest manifest = reader.getManifest();
    var validator = new TraceValidator(manifest.profile(), manifest.initialConfiguration(), true);
    return reader.readInCausalOrder(
            (node, incarnation, sequence, event) ->
                validator.accept(node, incarnation, sequence, maskReadCall(event)))
        && validator.finishTrace().verdict() == Verdict.PASS;
  }

  /**
   * Replaces the call of a read with an event that no rule reads. The order is not that of real
   * time, so a reply that precedes the call in it does not bound the read.
   */
  private static Event maskReadCall(Event event) {
    return event instanceof Event.ClientCalled call && call.commandHash() == 0
        ? new Event.TimerFired()
        : event;
  }
}
