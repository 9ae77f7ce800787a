package io.crashpoint.simulator.node;

/**
 * Unwinds a task whose incarnation has crashed. The incarnation is fenced first, so catching this
 * changes nothing.
 */
final class CrashSignal extends Error {
  private static final long serialVersionUID = 1;

  CrashSignal() {
    super("simulated crash", null, false, false);
  }
}
