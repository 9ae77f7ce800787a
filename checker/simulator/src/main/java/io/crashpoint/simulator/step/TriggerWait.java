package io.crashpoint.simulator.step;

import io.crashpoint.scenario.setting.Durations;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.Trigger;
import io.crashpoint.simulator.recording.GroupTrace;
import io.crashpoint.simulator.run.EventQueue;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Step.WaitFor}. It ends after the task in which the last expected event occurs.
 */
final class TriggerWait implements GroupTrace.EventObserver {
  private final Step.WaitFor step;
  private final long nodes;
  private long eventCount;

  /** Counts the events of the {@link NodeSet} {@code nodes}. */
  TriggerWait(Step.WaitFor step, long nodes) {
    this.step = step;
    this.nodes = nodes;
  }

  /** Returns why the step is incomplete, or null. */
  @Nullable String waitForEvents(GroupTrace trace, EventQueue queue) {
    trace.addObserver(this);
    boolean complete =
        queue.runUntil(() -> eventCount >= step.count(), Durations.toMicros(step.timeout()));
    trace.removeObserver(this);
    return complete
        ? null
        : "only " + eventCount + " of " + step.count() + " events occurred before the timeout";
  }

  @Override
  public void observeEvent(int node, Event event) {
    boolean isReceiver =
        step.event() == Trigger.MESSAGE
            && event instanceof Event.MessageSent sent
            && NodeSet.contains(nodes, sent.receiver());
    if ((isReceiver || NodeSet.contains(nodes, node)) && step.event().matchesEvent(event)) {
      eventCount++;
    }
  }
}
