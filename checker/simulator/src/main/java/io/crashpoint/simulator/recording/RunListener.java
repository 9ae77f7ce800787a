package io.crashpoint.simulator.recording;

import io.crashpoint.model.RecoveryCheck;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.InjectedFault;
import io.crashpoint.simulator.fault.RestoredDisk;
import io.crashpoint.simulator.node.FailureCause;
import io.crashpoint.simulator.node.ThreadSwitch;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.RecoveredState;

/** Receives the events of a run, and cannot change it. */
public interface RunListener {
  RunListener NONE = new RunListener() {};

  /** Returns whether {@link #onLog} needs the whole log, which is expensive to format. */
  default boolean readsLog() {
    return false;
  }

  /** Called with any part of what the library logs, if {@link #readsLog} holds. */
  default void onLog(long timeMicros, int node, String text) {}

  default void onStep(int stepIndex, long timeMicros) {}

  /** Called after the validator has consumed the event. */
  default void onEvent(long timeMicros, int node, int incarnation, long sequence, Event event) {}

  /**
   * Called in a run with several groups for each trace that gets an event, before {@link #onEvent}.
   * A trace numbers its incarnations and events itself, and has no storage calls or timers.
   */
  default void onGroupEvent(
      GroupTrace trace, int node, int incarnation, long sequence, Event event) {}

  default void onCrashPoint(CrashPoint point) {}

  default void onFault(InjectedFault fault) {}

  /**
   * Called for each fault that interrupts a backup tool, and for the power loss after each tool
   * that has returned. Its disk is the operator's for a backup, and a new voter's for a restore.
   */
  default void onToolFault(InjectedFault fault) {}

  default void onRestoredDisk(RestoredDisk disk) {}

  /** Called on the preempted thread, before it stops. */
  default void onThreadSwitch(long timeMicros, ThreadSwitch threadSwitch) {}

  /** Called for each handler that catches {@code exception}, and if it ends a thread. */
  default void onException(long timeMicros, int node, Throwable exception) {}

  /** Called when an incarnation stops by itself, before its event. */
  default void onFailure(int node, FailureCause cause) {}

  /**
   * Called with the model's judgement of a finished recovery, before its event. Of a host's
   * recoveries, that is the last or a wrong one.
   */
  default void onRecovery(int node, RecoveredState state, RecoveryCheck check) {}
}
