package io.crashpoint.sandbox.management;

import com.sun.management.UnixOperatingSystemMXBean;
import io.crashpoint.sandbox.runtime.ProcessCalls;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import io.crashpoint.sandbox.runtime.SystemProperties;
import io.crashpoint.sandbox.time.ClockCalls;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.MemoryUsage;
import java.lang.management.OperatingSystemMXBean;
import java.lang.management.PlatformManagedObject;
import java.lang.management.RuntimeMXBean;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.MBeanInfo;
import javax.management.MBeanServer;
import javax.management.NotificationBroadcasterSupport;
import javax.management.ObjectName;
import javax.management.StandardEmitterMBean;
import org.jspecify.annotations.Nullable;

/** Replaces the queries of memory and of management beans with constants. */
public final class ManagementCalls {
  private static final long HEAP_BYTES = 1L << 30;
  private static final MemoryUsage MEMORY_USAGE =
      new MemoryUsage(HEAP_BYTES, HEAP_BYTES / 2, HEAP_BYTES, HEAP_BYTES);

  private static final Map<Class<?>, Object> RESULTS_BY_TYPE =
      Map.ofEntries(
          Map.entry(String.class, "1@node"),
          Map.entry(boolean.class, false),
          Map.entry(int.class, 1),
          Map.entry(long.class, 1L),
          Map.entry(double.class, 0.0),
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

  private static final Map<String, Object> RESULTS_BY_GETTER =
      Map.of(
          "getAvailableProcessors",
          ProcessCalls.availableProcessors(Runtime.getRuntime()),
          "getMaxFileDescriptorCount",
          1L << 20,
          "getTotalMemorySize",
          4 * HEAP_BYTES,
          "getTotalPhysicalMemorySize",
          4 * HEAP_BYTES,
          "getFreeMemorySize",
          2 * HEAP_BYTES,
          "getFreePhysicalMemorySize",
          2 * HEAP_BYTES,
          "getHeapMemoryUsage",
          MEMORY_USAGE,
          "getNonHeapMemoryUsage",
          MEMORY_USAGE);

  private static final MBeanServer SERVER =
      createProxy(
          MBeanServer.class,
          (proxy, method, arguments) -> BeanServers.callServer(method, arguments));

  private static final RuntimeMXBean RUNTIME_BEAN =
      createBean(RuntimeMXBean.class, ManagementFactory.RUNTIME_MXBEAN_NAME, PROPERTIES_BY_GETTER);
  private static final MemoryMXBean MEMORY_BEAN =
      createBean(MemoryMXBean.class, ManagementFactory.MEMORY_MXBEAN_NAME, Map.of());
  private static final OperatingSystemMXBean SYSTEM_BEAN =
      createBean(
          UnixOperatingSystemMXBean.class,
          ManagementFactory.OPERATING_SYSTEM_MXBEAN_NAME,
          Map.of("getName", "os.name", "getArch", "os.arch", "getVersion", "os.version"));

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
    return MEMORY_USAGE;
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
    return RUNTIME_BEAN;
  }

  @Replaces(ManagementFactory.class)
  public static OperatingSystemMXBean getOperatingSystemMXBean() {
    return SYSTEM_BEAN;
  }

  @Replaces(ManagementFactory.class)
  public static <T extends PlatformManagedObject> T getPlatformMXBean(Class<T> type) {
    return replaceBean(type, ManagementFactory.getPlatformMXBean(type));
  }

  @Replaces(ManagementFactory.class)
  public static <T extends PlatformManagedObject> List<T> getPlatformMXBeans(Class<T> type) {
    return ManagementFactory.getPlatformMXBeans(type).stream()
        .filter(bean -> !(bean instanceof GarbageCollectorMXBean))
        .map(bean -> replaceBean(type, bean))
        .toList();
  }

  private static <T> T replaceBean(Class<T> type, T realBean) {
    return Stream.of(RUNTIME_BEAN, SYSTEM_BEAN)
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst()
        .orElse(realBean);
  }

  /** Returns a server that forwards each call to the one of the calling incarnation. */
  @Replaces(ManagementFactory.class)
  public static MBeanServer getPlatformMBeanServer() {
    return SERVER;
  }

  /** Registers the beans that the getters of {@link ManagementFactory} return to a target. */
  static void registerPlatformBeans(MBeanServer server) throws JMException {
    Map<ObjectName, Object> beansByName = new TreeMap<>();
    for (var type : ManagementFactory.getPlatformManagementInterfaces()) {
      getPlatformMXBeans(type).forEach(bean -> beansByName.put(bean.getObjectName(), bean));
    }
    beansByName.put(
        MEMORY_BEAN.getObjectName(),
        new StandardEmitterMBean(
            MEMORY_BEAN, MemoryMXBean.class, true, new NotificationBroadcasterSupport()) {
          /** {@link MBeanServer#isInstanceOf} loads the class by this name. */
          @Override
          protected String getClassName(MBeanInfo info) {
            return MemoryMXBean.class.getName();
          }
        });
    for (Map.Entry<ObjectName, Object> entry : beansByName.entrySet()) {
      server.registerMBean(entry.getValue(), entry.getKey());
    }
  }

  private static <T> T createBean(
      Class<T> type, String objectName, Map<String, String> propertiesByGetter) {
    return createProxy(
        type,
        (proxy, method, arguments) ->
            method.getName().equals("getObjectName")
                ? new ObjectName(objectName)
                : queryBean(method, propertiesByGetter));
  }

  private static @Nullable Object queryBean(Method method, Map<String, String> propertiesByGetter) {
    SandboxedProcess environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null && method.getName().equals("getUptime")) {
      // A real JVM never reports 0, and libraries divide by the uptime.
      return 1 + environment.getTimeMillis() - environment.getStartTimeMillis();
    } else if (environment != null && method.getName().equals("getStartTime")) {
      return ClockCalls.getWallMillis(environment)
          - environment.getWallClockOffsetMillis()
          - (environment.getTimeMillis() - environment.getStartTimeMillis());
    }
    String property = propertiesByGetter.get(method.getName());
    return property == null
        ? RESULTS_BY_GETTER.getOrDefault(
            method.getName(), RESULTS_BY_TYPE.get(method.getReturnType()))
        : SystemProperties.getProperty(property);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            ManagementCalls.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "equals" -> proxy == arguments[0];
                  case "hashCode" -> 1;
                  case "toString" -> type.getName();
                  default -> handler.invoke(proxy, method, arguments);
                }));
  }
}
