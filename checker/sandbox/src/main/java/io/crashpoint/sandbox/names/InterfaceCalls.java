package io.crashpoint.sandbox.names;

import io.crashpoint.sandbox.memory.UnsafeAccess;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.net.InetAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each node the interface {@code lo}, and {@code eth0} if its sockets are simulated. The
 * methods that would ask the kernel are replaced.
 */
public final class InterfaceCalls {
  private static final short PREFIX_BITS = 8;
  private static final int LOOPBACK_INDEX = 1;
  private static final int ETHERNET_INDEX = 2;

  private InterfaceCalls() {}

  /** The JDK's classes are final, and have no public constructor. */
  private static NetworkInterface createInterface(String name, int index, InetAddress address) {
    Map<String, Object> fields =
        new HashMap<>(Map.of("address", address, "maskLength", PREFIX_BITS));
    if (index != LOOPBACK_INDEX) {
      try {
        fields.put(
            "broadcast",
            InetAddress.getByAddress(new byte[] {address.getAddress()[0], -1, -1, -1}));
      } catch (UnknownHostException exception) {
        throw new IllegalStateException("four bytes are an address", exception);
      }
    }
    InterfaceAddress binding = UnsafeAccess.createInstance(InterfaceAddress.class, fields);
    return UnsafeAccess.createInstance(
        NetworkInterface.class,
        Map.of(
            "name",
            name,
            "displayName",
            name,
            "index",
            index,
            "addrs",
            new InetAddress[] {address},
            "bindings",
            new InterfaceAddress[] {binding},
            "childs",
            new NetworkInterface[0]));
  }

  private static @Nullable NetworkInterface findInterface(Predicate<NetworkInterface> filter) {
    return networkInterfaces().filter(filter).findFirst().orElse(null);
  }

  @Replaces(NetworkInterface.class)
  public static Stream<NetworkInterface> networkInterfaces() {
    InetAddress ownAddress =
        Sandbox.getCurrent().getEnvironment() instanceof NameResolver resolver
            ? resolver.findOwnAddress()
            : null;
    return Stream.concat(
        Stream.ofNullable(ownAddress)
            .map(address -> createInterface("eth0", ETHERNET_INDEX, address)),
        Stream.of(createInterface("lo", LOOPBACK_INDEX, NameCalls.getLoopbackAddress())));
  }

  @Replaces(NetworkInterface.class)
  public static Enumeration<NetworkInterface> getNetworkInterfaces() {
    return Collections.enumeration(networkInterfaces().toList());
  }

  @Replaces(NetworkInterface.class)
  public static @Nullable NetworkInterface getByName(String name) {
    return findInterface(candidate -> name.equals(candidate.getName()));
  }

  @Replaces(NetworkInterface.class)
  public static @Nullable NetworkInterface getByIndex(int index) {
    return findInterface(candidate -> candidate.getIndex() == index);
  }

  @Replaces(NetworkInterface.class)
  public static @Nullable NetworkInterface getByInetAddress(InetAddress address) {
    return findInterface(candidate -> candidate.inetAddresses().anyMatch(address::equals));
  }

  @Replaces(NetworkInterface.class)
  public static boolean isLoopback(NetworkInterface device) {
    return device.getIndex() == LOOPBACK_INDEX;
  }

  @Replaces(NetworkInterface.class)
  public static int getMTU(NetworkInterface device) {
    return isLoopback(device) ? 65_536 : 1_500;
  }

  @Replaces(NetworkInterface.class)
  public static boolean isUp(NetworkInterface device) {
    return true;
  }

  @Replaces(NetworkInterface.class)
  public static boolean isPointToPoint(NetworkInterface device) {
    return false;
  }

  @Replaces(NetworkInterface.class)
  public static boolean supportsMulticast(NetworkInterface device) {
    return !isLoopback(device);
  }

  /** Returns a locally administered address that ends with the node's IP address. */
  @Replaces(NetworkInterface.class)
  public static byte @Nullable [] getHardwareAddress(NetworkInterface device) {
    byte[] bytes = device.getInetAddresses().nextElement().getAddress();
    return isLoopback(device) ? null : new byte[] {2, 0x42, bytes[0], bytes[1], bytes[2], bytes[3]};
  }
}
