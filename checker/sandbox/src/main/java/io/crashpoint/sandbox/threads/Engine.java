package io.crashpoint.sandbox.threads;

/** Gives each thread of one scheduler a stack. Both engines run threads in the same order. */
interface Engine {
  /** Runs the threads that the scheduler selects, until it selects none. */
  void runThreads();

  /** Suspends the running {@code thread} until the scheduler selects it again. */
  void suspendThread(ScheduledThread thread);

  /** Frees the stack of a suspended {@code thread} whose node has ended. */
  void discardStack(ScheduledThread thread);
}
