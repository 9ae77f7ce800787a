package io.crashpoint.model.partial;

import io.crashpoint.model.NodeCoverage;
import io.crashpoint.model.state.History;
import io.crashpoint.model.state.Model;
import io.crashpoint.model.state.NodeCounters;
import io.crashpoint.model.state.NodeState;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.List;

/** Decides whether a trace shows enough of a cluster to pass. */
public final class TraceCoverage {
  private final History history;
  private final Model recorded;
  private final List<NodeCoverage> nodes = new ArrayList<>();
  private final List<String> nodeShortfalls = new ArrayList<>();
  private long participants;

  /** The recorded events less the missing ones; a sum of sequence numbers can overflow a long. */
  private double recordedMinusMissingCount;

  /** {@code recorded} is the model of a pass that read no restored event. */
  public TraceCoverage(History history, Model recorded) {
    this.history = history;
    this.recorded = recorded;
  }

  public void addNode(NodeState node) {
    NodeCounters counters = node.counters;
    long receiptCount = recorded.receiptCountsBySender[node.id];
    boolean member = NodeSet.contains(history.getMembers(), node.id);
    if (counters.eventCount == 0 && receiptCount == 0 && !member) {
      return;
    }
    participants |= counters.participated ? NodeSet.createSingleton(node.id) : 0;
    recordedMinusMissingCount += counters.eventCount - counters.missingEventCount;
    nodes.add(
        new NodeCoverage(
            node.id,
            counters.eventCount,
            counters.missingEventCount,
            counters.lostTailCount,
            Math.max(0, counters.startCount - 1),
            counters.recoveryCount));
    String name = NodeSet.formatNode(node.id);
    if (counters.eventCount == 0 && (receiptCount > 0 || !recorded.complete)) {
      nodeShortfalls.add(
          "no file holds an event of " + name + ", which is a member or sent a message");
    } else if (!recorded.complete
        && !counters.recordingStopped
        && receiptCount > counters.eventCount) {
      nodeShortfalls.add(
          "peers received "
              + receiptCount
              + " messages from "
              + name
              + ", but the trace holds only "
              + counters.eventCount
              + " of its events");
    }
  }

  /** Returns what was observed of each node that the trace records or mentions. */
  public List<NodeCoverage> getNodes() {
    return List.copyOf(nodes);
  }

  /** Returns the ways in which the trace shows too little to pass. */
  public List<String> listShortfalls() {
    List<String> shortfalls = new ArrayList<>(nodeShortfalls);
    if (recordedMinusMissingCount <= 0) {
      shortfalls.add("the trace lacks at least half of its events");
    }
    if (history.saved.index == 0) {
      shortfalls.add("the trace shows no saved entry");
    } else if (!history.hasSavedMembership()) {
      shortfalls.add("no log or snapshot in the trace shows the voters at a saved entry");
    }
    if (!history.hasQuorum(participants)) {
      shortfalls.add("the trace shows no quorum of voters");
    }
    return shortfalls;
  }
}
