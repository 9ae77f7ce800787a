package io.crashpoint.sandbox.runtime;

import io.crashpoint.target.NodeEnvironment;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.MemoryUsage;
import java.lang.management.RuntimeMXBean;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.management.InstanceNotFoundException;
import javax.management.MBeanServer;
import javax.management.MBeanServerConnection;
import javax.management.ObjectInstance;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;

/** Replaces the queries of memory and of management beans with constants. */
public final class ManagementCalls {
  private static final long HEAP_BYTES = 1L << 30;

  private static final Map<Class<?>, Object> RESULTS_BY_TYPE =
      Map.ofEntries(
          Map.entry(String.class, "1@node"),
          Map.entry(boolean.class, false),
          Map.entry(int.class, 1),
          Map.entry(long.class, 1L),
          Map.entry(List.class, List.of()),
          Map.entry(Set.class, Set.of()),
          Map.entry(Map.class, Map.of()));

  /** The getters of {@link RuntimeMXBean} that are specified to return a system property. */
  private static final Map<String, String> PROPERTIES_BY_GETTER =
      Map.of(
          "getSpecName", "java.vm.specification.name",
          "getSpecVendor", "java.vm.specification.vendor",
          "getSpecVersion", "java.vm.specification.version",
          "getVmName", "java.vm.name",
          "getVmVendor", "java.vm.vendor",
          "getVmVersion", "java.vm.version");

  private static final MBeanServer SERVER =
      createBean(MBeanServer.class, (proxy, method, arguments) -> callServer(method, arguments));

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
    return createBean(RuntimeMXBean.class, (proxy, method, arguments) -> queryRuntime(method));
  }

  /** Returns a bean that behaves like the one from the getter of {@code type} in the factory. */
  @Replaces(ManagementFactory.class)
  public static <T> T newPlatformMXBeanProxy(
      MBeanServerConnection connection, String name, Class<T> type) throws IOException {
    if (!SERVER.getClass().isInstance(connection)) {
      return ManagementFactory.newPlatformMXBeanProxy(connection, name, type);
    }
    return type == RuntimeMXBean.class
        ? type.cast(getRuntimeMXBean())
        : ManagementFactory.newPlatformMXBeanProxy(
            ManagementFactory.getPlatformMBeanServer(), name, type);
  }

  /** Accepts registrations and forgets them, since the real server would keep every node alive. */
  @Replaces(ManagementFactory.class)
  public static MBeanServer getPlatformMBeanServer() {
    return SERVER;
  }

  private static @Nullable Object queryRuntime(Method method) {
    NodeEnvironment environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null && method.getName().equals("getUptime")) {
      // A real JVM never reports 0, and libraries divide by the uptime.
      return 1 + environment.getTimeMillis();
    }
    String property = PROPERTIES_BY_GETTER.get(method.getName());
    return property == null
        ? RESULTS_BY_TYPE.get(method.getReturnType())
        : SystemProperties.getProperty(property);
  }

  private static @Nullable Object callServer(Method method, Object[] arguments)
      throws InstanceNotFoundException {
    return switch (method.getName()) {
      case "registerMBean" ->
          arguments[1] == null
              ? null
              : new ObjectInstance((ObjectName) arguments[1], arguments[0].getClass().getName());
      case "getAttribute", "getAttributes", "getMBeanInfo", "getObjectInstance", "invoke" ->
          throw new InstanceNotFoundException(
              arguments[0] + " is not in the simulated MBeanServer");
      default -> RESULTS_BY_TYPE.get(method.getReturnType());
    };
  }

  private static <T> T createBean(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            ManagementCalls.class.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
