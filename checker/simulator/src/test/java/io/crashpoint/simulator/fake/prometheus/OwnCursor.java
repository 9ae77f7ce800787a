package io.crashpoint.simulator.fake.prometheus;

/** A class of the library whose package has the name of a metrics framework. */
public final class OwnCursor {
  private long position;

  public boolean advancePosition() {
    return ++position > 0;
  }
}
