package io.crashpoint.triage.attribution;

import io.crashpoint.model.Violation;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.recording.RunListener;
import org.jspecify.annotations.Nullable;

/**
 * Records one node in a run that is expected to violate there, which saves the attribution's
 * replay.
 */
public final class NodeRecording {
  private final NodeHistory history;

  public NodeRecording(LoadedTarget target, Scenario scenario, int node) {
    history = new NodeHistory(target, scenario, NodeHistory.End.createAtFirstViolation(node));
  }

  /** Returns the listener that must receive every callback of the run. */
  public RunListener getListener() {
    return history;
  }

  /** Returns the history, if it ends at the event of {@code violation}. */
  @Nullable NodeHistory findHistory(Violation violation) {
    return history.getEnd().equals(NodeHistory.End.createAt(violation)) ? history : null;
  }
}
