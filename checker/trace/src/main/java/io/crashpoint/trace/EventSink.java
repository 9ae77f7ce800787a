package io.crashpoint.trace;

/** Consumes events; those of one node arrive in sequence order. */
@FunctionalInterface
public interface EventSink {
  /**
   * A recorder that has lost its count of starts continues from a clock, at or above this number.
   */
  int MIN_CLOCK_INCARNATION = 100_000_000;

  /**
   * Accepts one event.
   *
   * @param incarnation counts the node's starts, from 1
   * @param sequence counts the incarnation's events, from 0; a skipped number is a gap
   */
  void accept(int node, int incarnation, long sequence, Event event);
}
