package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.Collection;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.management.MBeanServer;

/** Replaces the queries of memory, disk space, network and management beans with constants. */
public final class MachineCalls {
  private static final long HEAP_BYTES = 1L << 30;

  private static final InetAddress LOOPBACK_ADDRESS = InetAddress.getLoopbackAddress();
  private static final String OCTET = "(25[0-5]|2[0-4][0-9]|1?[0-9]?[0-9])";
  private static final Pattern LITERAL_ADDRESS =
      Pattern.compile("(" + OCTET + "\\.){3}" + OCTET + "|\\p{XDigit}*:[:\\p{XDigit}]*");

  private MachineCalls() {}

  @Replaces(Runtime.class)
  public static long maxMemory(Runtime runtime) {
    return HEAP_BYTES;
  }

  @Replaces(Runtime.class)
  public static long totalMemory(Runtime runtime) {
    return HEAP_BYTES;
  }

  @Replaces(Runtime.class)
  public static long freeMemory(Runtime runtime) {
    return HEAP_BYTES / 2;
  }

  /** The calling thread does all the work, as it may if the common pool is busy. */
  @Replaces(Collection.class)
  public static <T> Stream<T> parallelStream(Collection<T> collection) {
    return collection.stream();
  }

  @Replaces(List.class)
  public static <T> Stream<T> parallelStream(List<T> list) {
    return list.stream();
  }

  @Replaces(Set.class)
  public static <T> Stream<T> parallelStream(Set<T> set) {
    return set.stream();
  }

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

  @Replaces(ManagementFactory.class)
  public static List<GarbageCollectorMXBean> getGarbageCollectorMXBeans() {
    return List.of();
  }

  @Replaces(ManagementFactory.class)
  public static RuntimeMXBean getRuntimeMXBean() {
    return createIdleBean(RuntimeMXBean.class);
  }

  /** Accepts registrations and forgets them, since the real server would keep every node alive. */
  @Replaces(ManagementFactory.class)
  public static MBeanServer getPlatformMBeanServer() {
    return createIdleBean(MBeanServer.class);
  }

  private static <T> T createIdleBean(Class<T> type) {
    Map<Class<?>, Object> results =
        Map.ofEntries(
            Map.entry(String.class, "1@node"),
            Map.entry(boolean.class, false),
            Map.entry(int.class, 1),
            Map.entry(long.class, 1L),
            Map.entry(List.class, List.of()),
            Map.entry(Set.class, Set.of()),
            Map.entry(Map.class, Map.of()));
    return type.cast(
        Proxy.newProxyInstance(
            MachineCalls.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> results.get(method.getReturnType())));
  }
}
