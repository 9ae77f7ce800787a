package io.crashpoint.sandbox.sockets;

import io.crashpoint.sandbox.tcp.TcpSocket;

/** A channel that a {@link SimulatedSelector} accepts. */
interface Selectable {
  TcpSocket getTcpSocket();

  /** Returns the operations of {@link java.nio.channels.SelectionKey} that would not block. */
  int getReadyOperations();

  /** Returns whether {@code poll} reports {@code POLLHUP} or {@code POLLERR}. */
  default boolean isHungUp() {
    return false;
  }
}
