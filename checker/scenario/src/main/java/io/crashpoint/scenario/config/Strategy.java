package io.crashpoint.scenario.config;

/** How a campaign chooses crash points. */
public enum Strategy {
  /** Probes rare crash contexts, and gives each new recovered state a run. */
  RECOVERED_STATE,
  /** Runs only fresh seeds, whose crash points are drawn uniformly; no probes. */
  RANDOM,
  /** Gives every crash point and class of loss a run. */
  EXHAUSTIVE
}
