package io.crashpoint.model.state;

import io.crashpoint.model.Violation;
import io.crashpoint.model.coverage.SubCase;
import io.crashpoint.trace.NodeSet;

/** A broken rule that is not yet attributed to an event. */
public record Defect(SubCase subCase, String message) {
  /** Attributes this defect to the current event of {@code node}. */
  public Violation createViolation(NodeState node, Comparison data, Comparison voters) {
    return createViolation(node.id, node.incarnation, node.sequence, data, voters);
  }

  /** Attributes this defect to the event at which {@code obligation} was captured. */
  public Violation createViolation(
      RecoveryObligation obligation, Comparison data, Comparison voters) {
    return createViolation(
        obligation.node, obligation.incarnation, obligation.sequence, data, voters);
  }

  public Violation createViolation(
      int node, int incarnation, long sequence, Comparison data, Comparison voters) {
    return new Violation(
        subCase.getRule(),
        node,
        incarnation,
        sequence,
        NodeSet.formatNode(node) + " " + message,
        subCase.getId(),
        data.answer(),
        voters.answer(),
        data.expected().toString(),
        data.actual().toString(),
        voters.expected().toString(),
        voters.actual().toString());
  }
}
