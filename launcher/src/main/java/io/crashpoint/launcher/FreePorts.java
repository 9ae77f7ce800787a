package io.crashpoint.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Reserves loopback TCP ports for processes that bind them later. */
public final class FreePorts {
  /** Below the ephemeral range, so that no outgoing connection takes a port during a restart. */
  private static final int FIRST_PORT = 20_000;

  private static final int END_PORT = 32_000;

  /**
   * A TCP port is unbound while its process starts or restarts. The UDP port of the same number is
   * the lock that keeps other launchers from choosing it then.
   */
  private static final List<DatagramSocket> LOCKS = new CopyOnWriteArrayList<>();

  private FreePorts() {}

  /** Returns {@code portCount} free ports, which no launcher gets again until this JVM exits. */
  public static List<Integer> reservePorts(int portCount) {
    return new SecureRandom()
        .ints(FIRST_PORT, END_PORT)
        .filter(FreePorts::reservePort)
        .limit(portCount)
        .boxed()
        .toList();
  }

  static boolean reservePort(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return LOCKS.add(new DatagramSocket(socket.getLocalSocketAddress()));
    } catch (BindException exception) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
