package io.crashpoint.sandbox.names;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** A {@link io.crashpoint.sandbox.runtime.SandboxedProcess} among hosts whose addresses change. */
public interface NameResolver {
  /** Returns the present address of the host that first had {@code initial}, or {@code initial}. */
  InetAddress getCurrentAddress(InetAddress initial);

  /** Returns the address of this process's host, or null unless its sockets are simulated. */
  @Nullable InetAddress findOwnAddress();
}
