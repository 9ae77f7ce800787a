package io.crashpoint.scenario.seed;

/**
 * Keeps the first {@code stepCount} steps and changes what follows them.
 *
 * @param node the node that the new steps exercise
 * @param variant seeds the new steps
 */
public record Branch(Kind kind, int stepCount, int node, int variant) {
  /** How the later steps change. */
  public enum Kind {
    /** Replaces them with steps in which {@code node} uses what it recovered. */
    FOLLOW_UP,
    /** Inserts a few steps before them. */
    INSERTION,
    /** The generator of the seed's steps continues with other random numbers. */
    REDRAW
  }

  /** Creates a {@link Kind#FOLLOW_UP} branch. */
  public Branch(int stepCount, int node, int variant) {
    this(Kind.FOLLOW_UP, stepCount, node, variant);
  }
}
