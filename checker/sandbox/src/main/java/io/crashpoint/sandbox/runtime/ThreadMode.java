package io.crashpoint.sandbox.runtime;

/** How a target uses threads, as its interception policy declares. */
public enum ThreadMode {
  /** Every task runs to its end without interruption. */
  NONE,

  /** The library starts no thread, but the tasks of different executors may run concurrently. */
  EXECUTORS,

  /** The library starts threads and blocks. */
  SIMULATED
}
