package io.crashpoint.target.internal;

/** Implemented by the class loader of a target; adapters do not implement it. */
public interface SocketInterception {
  /** Returns whether the adapter's interception.properties says {@code sockets=simulated}. */
  boolean simulatesSockets();
}
