package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.ThreadMode;

/** Gives each thread of one scheduler a stack. Both engines run threads in the same order. */
interface Engine {
  boolean HAS_CONTINUATIONS = ContinuationEngine.isAvailable();

  static Engine create(ThreadScheduler scheduler, ThreadMode mode) {
    return new LargeStack.ForwardingEngine(
        HAS_CONTINUATIONS
            ? new ContinuationEngine(scheduler)
            : new PlatformEngine(
                scheduler, mode == ThreadMode.SIMULATED || PlatformEngine.isLongLived()));
  }

  /** Runs the threads that the scheduler selects, until it selects none. */
  void runThreads();

  /** Suspends the running {@code thread} until the scheduler selects it again. */
  void suspendThread(ScheduledThread thread);

  /** Frees the stack of a suspended {@code thread} whose node has ended. */
  void discardStack(ScheduledThread thread);
}
