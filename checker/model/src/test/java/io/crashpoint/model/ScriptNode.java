package io.crashpoint.model;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.NodeSet;
import java.util.List;

/** A node of a {@link Script}. Its log keeps the entries that its snapshot covers. */
final class ScriptNode {
  int incarnation;
  long sequence;
  long term;
  int votedFor = NodeSet.NO_NODE;
  boolean leader;
  List<LogEntry> log = List.of();
  int commitIndex;
  int appliedIndex;
  int snapshotIndex;
  Configuration configuration;

  /** The history of the snapshot being installed, or null. */
  List<LogEntry> install;

  ScriptNode copyNode() {
    var copy = new ScriptNode();
    copy.incarnation = incarnation;
    copy.sequence = sequence;
    copy.term = term;
    copy.votedFor = votedFor;
    copy.leader = leader;
    copy.log = log;
    copy.commitIndex = commitIndex;
    copy.appliedIndex = appliedIndex;
    copy.snapshotIndex = snapshotIndex;
    copy.configuration = configuration;
    copy.install = install;
    return copy;
  }
}
