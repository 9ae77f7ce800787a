package io.crashpoint.model;

import io.crashpoint.trace.NodeSet;

/** A broken rule that is not yet attributed to an event. */
record Defect(Rule rule, String cause, String message) {
  Violation createViolation(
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
