package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.time.ClockCalls;
import java.io.File;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.lang.reflect.Proxy;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import javax.management.MBeanServer;

/** Gives constant answers to the questions that a server library asks about its machine. */
public final class MachineCalls {
  private static final long HEAP_BYTES = 1L << 30;
  private static final long DISK_BYTES = 1L << 40;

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

  @Replaces(File.class)
  public static long getTotalSpace(File file) {
    return DISK_BYTES;
  }

  @Replaces(File.class)
  public static long getFreeSpace(File file) {
    return DISK_BYTES;
  }

  @Replaces(File.class)
  public static long getUsableSpace(File file) {
    return DISK_BYTES;
  }

  @Replaces(LocalDateTime.class)
  public static LocalDateTime now() {
    return LocalDateTime.ofInstant(ClockCalls.now(), ZoneOffset.UTC);
  }

  @Replaces(ZoneId.class)
  public static ZoneId systemDefault() {
    return ZoneOffset.UTC;
  }

  @Replaces(Locale.class)
  public static Locale getDefault() {
    return Locale.US;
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
