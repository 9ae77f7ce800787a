package io.crashpoint.sandbox.names;

import java.net.InetAddress;

/** A {@link io.crashpoint.sandbox.runtime.SandboxedProcess} among hosts whose addresses change. */
public interface NameResolver {
  /** Returns the present address of the host that first had {@code initial}, or {@code initial}. */
  InetAddress getCurrentAddress(InetAddress initial);
}
