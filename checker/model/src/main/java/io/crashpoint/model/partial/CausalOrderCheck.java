package io.crashpoint.model.partial;

import io.crashpoint.model.Violation;
import io.crashpoint.model.state.Model;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reads a trace once more for the rules that order two events by a chain of messages. */
public final class CausalOrderCheck implements EventSink {
  private final MessageGraph.Builder builder = new MessageGraph.Builder();
  private final CausalReadRules readRules = new CausalReadRules(builder);
  private final LostTailRules tailRules;

  /** {@code model} has checked the same events, and knows all saved entries. */
  public CausalOrderCheck(Model model) {
    tailRules = new LostTailRules(model, builder);
  }

  @Override
  public void accept(int node, int incarnation, long sequence, Event event) {
    builder.addEvent(node, event);
    readRules.recordEvent(node, incarnation, sequence, event);
    tailRules.recordEvent(node, incarnation, sequence, event);
  }

  /** Ends the read, and returns the violations, the earliest of each node first. */
  public List<Violation> findViolations() {
    MessageGraph graph = builder.buildGraph();
    List<Violation> violations = new ArrayList<>();
    tailRules.checkRecoveries(graph, violations::add);
    readRules.checkReads(graph, violations::add);
    violations.sort(
        Comparator.comparingInt(Violation::incarnation).thenComparingLong(Violation::sequence));
    return violations;
  }
}
