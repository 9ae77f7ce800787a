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

  /** Reserves {@code port} until this JVM exits; returns false if it is reserved or in use. */
  public static boolean reservePort(int port) {
    InetAddress address = InetAddress.getLoopbackAddress();
    try {
      // The lock comes first: a probe of the TCP port would fail its owner's concurrent bind.
      LOCKS.add(new DatagramSocket(port, address));
      new ServerSocket(port, 1, address).close();
      return true;
    } catch (BindException exception) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
