package io.crashpoint.scenario.seed;

/**
 * Keeps the first {@code stepCount} steps and replaces the rest with steps that use a recovered
 * {@code node}.
 *
 * @param variant seeds those steps
 */
public record Branch(int stepCount, int node, int variant) {
  /** Returns whether this disturbs the node in place of a follow-up. */
  public boolean isSplit() {
    return variant < 0;
  }
}
