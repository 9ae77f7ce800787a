package io.crashpoint.sandbox.names;

import io.crashpoint.sandbox.memory.UnsafeAccess;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.net.InetAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each node the interface {@code lo}, and {@code eth0} if its sockets are simulated. The
 * JDK's classes are final, so their instances have no state here, and every method is replaced.
 */
@SuppressWarnings("ReferenceEquality") // The JDK's equals compares the missing state.
public final class InterfaceCalls {
  private static final NetworkInterface LOOPBACK =
      UnsafeAccess.allocateInstance(NetworkInterface.class);
  private static final NetworkInterface ETHERNET =
      UnsafeAccess.allocateInstance(NetworkInterface.class);
  private static final InterfaceAddress LOOPBACK_BINDING =
      UnsafeAccess.allocateInstance(InterfaceAddress.class);
  private static final InterfaceAddress ETHERNET_BINDING =
      UnsafeAccess.allocateInstance(InterfaceAddress.class);
  private static final short PREFIX_BITS = 8;

  private InterfaceCalls() {}

  private static @Nullable InetAddress findOwnAddress() {
    return Sandbox.getCurrent().getEnvironment() instanceof NameResolver resolver
        ? resolver.findOwnAddress()
        : null;
  }

  private static @Nullable NetworkInterface findInterface(Predicate<NetworkInterface> filter) {
    return networkInterfaces().filter(filter).findFirst().orElse(null);
  }

  @Replaces(NetworkInterface.class)
  public static Stream<NetworkInterface> networkInterfaces() {
    return findOwnAddress() == null ? Stream.of(LOOPBACK) : Stream.of(ETHERNET, LOOPBACK);
  }

  @Replaces(NetworkInterface.class)
  public static Enumeration<NetworkInterface> getNetworkInterfaces() {
    return Collections.enumeration(networkInterfaces().toList());
  }

  @Replaces(NetworkInterface.class)
  public static @Nullable NetworkInterface getByName(String name) {
    Objects.requireNonNull(name);
    return findInterface(candidate -> getName(candidate).equals(name));
  }

  @Replaces(NetworkInterface.class)
  public static @Nullable NetworkInterface getByIndex(int index) {
    return findInterface(candidate -> getIndex(candidate) == index);
  }

  @Replaces(NetworkInterface.class)
  public static @Nullable NetworkInterface getByInetAddress(InetAddress address) {
    Objects.requireNonNull(address);
    return findInterface(candidate -> inetAddresses(candidate).anyMatch(address::equals));
  }

  @Replaces(NetworkInterface.class)
  public static boolean isLoopback(NetworkInterface device) {
    return Objects.requireNonNull(device) == LOOPBACK;
  }

  @Replaces(NetworkInterface.class)
  public static String getName(NetworkInterface device) {
    return isLoopback(device) ? "lo" : "eth0";
  }

  @Replaces(NetworkInterface.class)
  public static String getDisplayName(NetworkInterface device) {
    return getName(device);
  }

  @Replaces(NetworkInterface.class)
  public static int getIndex(NetworkInterface device) {
    return isLoopback(device) ? 1 : 2;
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
    if (isLoopback(device)) {
      return null;
    }
    byte[] bytes = getAddress(ETHERNET_BINDING).getAddress();
    return new byte[] {2, 0x42, bytes[0], bytes[1], bytes[2], bytes[3]};
  }

  @Replaces(NetworkInterface.class)
  public static List<InterfaceAddress> getInterfaceAddresses(NetworkInterface device) {
    return new ArrayList<>(List.of(isLoopback(device) ? LOOPBACK_BINDING : ETHERNET_BINDING));
  }

  @Replaces(NetworkInterface.class)
  public static Stream<InetAddress> inetAddresses(NetworkInterface device) {
    return getInterfaceAddresses(device).stream().map(InterfaceCalls::getAddress);
  }

  @Replaces(NetworkInterface.class)
  public static Enumeration<InetAddress> getInetAddresses(NetworkInterface device) {
    return Collections.enumeration(inetAddresses(device).toList());
  }

  @Replaces(NetworkInterface.class)
  public static Stream<NetworkInterface> subInterfaces(NetworkInterface device) {
    return Stream.empty();
  }

  @Replaces(NetworkInterface.class)
  public static Enumeration<NetworkInterface> getSubInterfaces(NetworkInterface device) {
    return Collections.emptyEnumeration();
  }

  @Replaces(NetworkInterface.class)
  public static boolean equals(NetworkInterface device, @Nullable Object other) {
    return device == other;
  }

  @Replaces(NetworkInterface.class)
  public static String toString(NetworkInterface device) {
    return "name:%s (%s)".formatted(getName(device), getName(device));
  }

  @Replaces(InterfaceAddress.class)
  public static InetAddress getAddress(InterfaceAddress binding) {
    return binding == LOOPBACK_BINDING
        ? NameCalls.getLoopbackAddress()
        : Objects.requireNonNullElse(findOwnAddress(), NameCalls.getLoopbackAddress());
  }

  @Replaces(InterfaceAddress.class)
  public static short getNetworkPrefixLength(InterfaceAddress binding) {
    return PREFIX_BITS;
  }

  @Replaces(InterfaceAddress.class)
  public static @Nullable InetAddress getBroadcast(InterfaceAddress binding)
      throws UnknownHostException {
    return binding == LOOPBACK_BINDING
        ? null
        : InetAddress.getByAddress(new byte[] {getAddress(binding).getAddress()[0], -1, -1, -1});
  }
}
