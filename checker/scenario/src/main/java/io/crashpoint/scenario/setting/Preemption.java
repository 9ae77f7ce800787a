package io.crashpoint.scenario.setting;

/** How a run chooses the points at which a running thread is suspended. */
public enum Preemption {
  /** A thread runs until it blocks. */
  NONE,

  /** Points are drawn at random, and those that a run reaches rarely are preferred. */
  RANDOM,

  /** Threads have random priorities, of which a few drop during the run. */
  PCT,

  /** One thread of each node is suspended again and again. */
  STARVE
}
