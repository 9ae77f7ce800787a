package io.crashpoint.simulator.node;

import io.crashpoint.scenario.setting.SwitchFilter;
import io.crashpoint.trace.NodeSet;

/**
 * One preemption of a thread.
 *
 * @param id names this switch in a {@link SwitchFilter}
 * @param methodId names all switches in its method
 * @param site the instruction before which the thread stopped, such as "Log.append(Log.java:12)"
 * @param delayMicros how long it stopped; with 0, only the runnable threads went first
 */
public record ThreadSwitch(
    int id, int methodId, int node, String threadName, String site, long delayMicros) {
  public String formatSwitch() {
    return "%s, thread '%s' %s at %s"
        .formatted(
            NodeSet.formatNode(node),
            threadName,
            delayMicros == 0 ? "yields" : "stops for " + delayMicros + " us",
            site);
  }
}
