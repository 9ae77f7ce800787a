package io.crashpoint.simulator.node;

import io.crashpoint.simulator.application.Observation;
import io.crashpoint.target.StateMachineCall;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;

/**
 * Connects a {@link Replica} to its consensus group, or to nothing in a probe. No method is called
 * after the replica's incarnation ended.
 */
public interface ReplicaHost {
  void recordEvent(Event event);

  /** Runs before a call of the state machine, and throws to make that call fail. */
  default void interceptStateMachineCall(StateMachineCall call) {}

  /** Sends a message that leaves at {@code departureMicros}. */
  default void sendMessage(int receiver, Object payload, Message message, long departureMicros) {}

  /** Sees the state of the target's workload after an operation. */
  default void observeWorkload(Observation observation) {}
}
