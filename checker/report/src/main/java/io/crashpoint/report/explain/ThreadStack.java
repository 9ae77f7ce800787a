package io.crashpoint.report.explain;

import io.crashpoint.report.evidence.SourceLine;
import io.crashpoint.trace.NodeSet;
import java.util.List;

/** The library's frames of one thread of {@code node}, innermost first. */
public record ThreadStack(int node, String threadName, boolean isRunning, List<SourceLine> frames) {
  public String formatTitle() {
    return "%s, thread '%s' (%s)"
        .formatted(NodeSet.formatNode(node), threadName, isRunning ? "running" : "waiting");
  }
}
