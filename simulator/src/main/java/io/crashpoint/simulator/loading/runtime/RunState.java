package io.crashpoint.simulator.loading.runtime;

import org.jspecify.annotations.Nullable;

/** The counters of one run, one probe or one static initializer. */
public final class RunState {
  final long seed;

  /** In a static initializer, the sandbox state to restore at its end; otherwise null. */
  @Nullable Object suspendedState;

  public RunState(long seed) {
    this.seed = seed;
  }
}
