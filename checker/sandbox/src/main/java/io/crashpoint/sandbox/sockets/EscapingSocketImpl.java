package io.crashpoint.sandbox.sockets;

import io.crashpoint.sandbox.runtime.EscapeError;
import io.crashpoint.sandbox.runtime.Escapes;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.net.SocketImpl;

/** Makes each socket method that is not overridden an escape, so that no real socket is opened. */
final class EscapingSocketImpl extends SocketImpl {
  private static EscapeError createEscape() {
    return Escapes.blockEscape("a socket call that the simulated network does not support");
  }

  @Override
  protected void create(boolean stream) {
    throw createEscape();
  }

  @Override
  protected void connect(String hostName, int port) {
    throw createEscape();
  }

  @Override
  protected void connect(InetAddress address, int port) {
    throw createEscape();
  }

  @Override
  protected void connect(SocketAddress address, int timeoutMillis) {
    throw createEscape();
  }

  @Override
  protected void bind(InetAddress address, int port) {
    throw createEscape();
  }

  @Override
  protected void listen(int backlog) {
    throw createEscape();
  }

  @Override
  protected void accept(SocketImpl socket) {
    throw createEscape();
  }

  @Override
  protected InputStream getInputStream() {
    throw createEscape();
  }

  @Override
  protected OutputStream getOutputStream() {
    throw createEscape();
  }

  @Override
  protected int available() {
    throw createEscape();
  }

  @Override
  protected void close() {
    throw createEscape();
  }

  @Override
  protected void sendUrgentData(int data) {
    throw createEscape();
  }

  @Override
  public void setOption(int option, Object value) {
    throw createEscape();
  }

  @Override
  public Object getOption(int option) {
    throw createEscape();
  }
}
