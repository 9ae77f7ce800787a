package io.crashpoint.sandbox.loops.prometheus;

/** Its package marks it as a class of a metrics library. */
public final class SharedCounter {
  public long count;
}
