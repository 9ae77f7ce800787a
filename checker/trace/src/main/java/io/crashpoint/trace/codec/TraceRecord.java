package io.crashpoint.trace.codec;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;

/**
 * One line of a trace file.
 *
 * @param step the event's position in the whole trace, from 0; {@link #NO_STEP} unless the recorder
 *     saw all nodes in one order
 */
public record TraceRecord(int node, int incarnation, long sequence, long step, Event event) {
  public static final long NO_STEP = -1;

  public void sendTo(EventSink sink) {
    sink.accept(node, incarnation, sequence, event);
  }
}
