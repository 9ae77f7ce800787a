package io.crashpoint.model;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.List;

/** A correct recovered state of a {@link Script} node, which a test may alter. */
final class Recovery {
  long term;
  int votedFor;
  SnapshotMetadata snapshot;
  long logStartIndex;
  List<LogEntry> entries;
  long lastIndex;
  long lastTerm;
  long commitIndex;
  Configuration configuration;
  StateDigest state;

  private final List<LogEntry> history;

  Recovery(Script script, int node) {
    ScriptNode source = script.nodes[node];
    history = source.log;
    term = source.term;
    votedFor = source.votedFor;
    snapshot =
        source.snapshotIndex == 0
            ? null
            : script.getMetadata(history.subList(0, source.snapshotIndex));
    retainLogFrom(source.snapshotIndex + 1);
    lastIndex = history.size();
    lastTerm = Script.getTerm(history, history.size());
    configuration = script.getConfiguration(history);
    state = script.getState(node, source.snapshotIndex);
  }

  Recovery retainLogFrom(int index) {
    logStartIndex = index;
    entries = new ArrayList<>(history.subList(index - 1, history.size()));
    return this;
  }

  RecoveredState createState() {
    return new RecoveredState(
        term,
        votedFor,
        snapshot,
        logStartIndex,
        entries,
        lastIndex,
        lastTerm,
        commitIndex,
        configuration,
        state);
  }
}
