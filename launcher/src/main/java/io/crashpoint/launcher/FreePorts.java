package io.crashpoint.launcher;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.security.SecureRandom;
import java.util.List;

/** Chooses loopback ports for processes that bind them later. */
public final class FreePorts {
  /** Below the ephemeral range, so that no outgoing connection takes a port during a restart. */
  private static final int FIRST_PORT = 20_000;

  private static final int END_PORT = 32_000;

  private FreePorts() {}

  /** Returns {@code portCount} distinct ports that are free now. */
  public static List<Integer> findPorts(int portCount) {
    return new SecureRandom()
        .ints(FIRST_PORT, END_PORT)
        .distinct()
        .filter(FreePorts::isFree)
        .limit(portCount)
        .boxed()
        .toList();
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (BindException exception) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
