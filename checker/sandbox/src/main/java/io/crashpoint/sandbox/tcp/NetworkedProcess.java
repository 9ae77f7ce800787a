package io.crashpoint.sandbox.tcp;

/** A {@link io.crashpoint.sandbox.runtime.SandboxedProcess} that can open sockets. */
public interface NetworkedProcess {
  TcpHost getTcpHost();
}
