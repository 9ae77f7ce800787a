package io.crashpoint.model.state;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Violation;
import io.crashpoint.trace.NodeSet;

/** A broken rule that is not yet attributed to an event. */
public record Defect(Rule rule, String cause, String message) {
  public Violation createViolation(
      int node, int incarnation, long sequence, Comparison data, Comparison voters) {
    return new Violation(
        rule,
        node,
        incarnation,
        sequence,
        NodeSet.formatNode(node) + " " + message,
        cause,
        data.answer(),
        voters.answer(),
        data.expected(),
        data.actual(),
        voters.expected(),
        voters.actual());
  }
}
