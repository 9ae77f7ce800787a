package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.Enumeration;
import java.util.regex.Pattern;

/** Replaces the queries of the machine's addresses and network interfaces with constants. */
public final class MachineCalls {

  private static final InetAddress LOOPBACK_ADDRESS = InetAddress.getLoopbackAddress();
  private static final String OCTET = "(25[0-5]|2[0-4][0-9]|1?[0-9]?[0-9])";
  private static final Pattern LITERAL_ADDRESS =
      Pattern.compile("(" + OCTET + "\\.){3}" + OCTET + "|\\p{XDigit}*:[:\\p{XDigit}]*");

  private MachineCalls() {}

  @Replaces(InetAddress.class)
  public static InetAddress getLocalHost() {
    return LOOPBACK_ADDRESS;
  }

  /** The JDK's method enters a monitor, for which parallel runs would wait. */
  @Replaces(InetAddress.class)
  public static InetAddress getLoopbackAddress() {
    return LOOPBACK_ADDRESS;
  }

  /** Parses a literal address, which needs no lookup. A host name is an escape. */
  @Replaces(InetAddress.class)
  public static InetAddress[] getAllByName(String host) throws UnknownHostException {
    if (!LITERAL_ADDRESS.matcher(String.valueOf(host)).matches()) {
      throw Escapes.blockEscape("lookup of the host name " + host);
    }
    return InetAddress.getAllByName(host);
  }

  @Replaces(NetworkInterface.class)
  public static Enumeration<NetworkInterface> getNetworkInterfaces() {
    return Collections.emptyEnumeration();
  }
}
