package io.crashpoint.sandbox.runtime;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.MemoryUsage;
import java.lang.management.RuntimeMXBean;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.management.MBeanServer;
import javax.management.ObjectInstance;
import javax.management.ObjectName;

/** Replaces the queries of memory and of management beans with constants. */
public final class ManagementCalls {
  private static final long HEAP_BYTES = 1L << 30;

  private ManagementCalls() {}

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

  @Replaces(MemoryMXBean.class)
  public static MemoryUsage getHeapMemoryUsage(MemoryMXBean bean) {
    return new MemoryUsage(HEAP_BYTES, HEAP_BYTES / 2, HEAP_BYTES, HEAP_BYTES);
  }

  @Replaces(MemoryMXBean.class)
  public static MemoryUsage getNonHeapMemoryUsage(MemoryMXBean bean) {
    return getHeapMemoryUsage(bean);
  }

  @Replaces(ThreadMXBean.class)
  public static long getCurrentThreadCpuTime(ThreadMXBean bean) {
    return 1;
  }

  @Replaces(ThreadMXBean.class)
  public static long getCurrentThreadUserTime(ThreadMXBean bean) {
    return 1;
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
            ManagementCalls.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getName().equals("registerMBean") && arguments[1] != null
                    ? new ObjectInstance(
                        (ObjectName) arguments[1], arguments[0].getClass().getName())
                    : results.get(method.getReturnType())));
  }
}
