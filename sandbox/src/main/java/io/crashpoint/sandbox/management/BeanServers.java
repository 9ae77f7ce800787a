package io.crashpoint.sandbox.management;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.target.NodeEnvironment;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.IdentityHashMap;
import java.util.Set;
import javax.management.MBeanServer;
import javax.management.MBeanServerFactory;
import org.jspecify.annotations.Nullable;

/** The platform {@link MBeanServer} of each incarnation in a run. */
public final class BeanServers {
  /** A server gets the platform's beans at its first other call, because that is slow. */
  private static final Set<String> REGISTRATION_METHODS =
      Set.of("registerMBean", "unregisterMBean");

  /** Code outside a node's task has its class loader as the key. */
  private final IdentityHashMap<Object, NodeServer> serversByIncarnation = new IdentityHashMap<>();

  private static final class NodeServer {
    final MBeanServer server = MBeanServerFactory.newMBeanServer();
    boolean hasPlatformBeans;
  }

  private BeanServers() {}

  /** Calls {@code method} on the server of the running incarnation. */
  static @Nullable Object callServer(Method method, Object @Nullable [] arguments)
      throws Throwable {
    NodeServer current = getCurrentServer();
    if (!current.hasPlatformBeans && !REGISTRATION_METHODS.contains(method.getName())) {
      current.hasPlatformBeans = true;
      ManagementCalls.registerPlatformBeans(current.server);
    }
    try {
      return method.invoke(current.server, arguments);
    } catch (InvocationTargetException exception) {
      throw exception.getTargetException();
    }
  }

  /** Discards the server of the ended {@code incarnation}, whose beans retain its memory. */
  public static void discardServer(NodeEnvironment incarnation) {
    getInstance().serversByIncarnation.remove(incarnation);
  }

  private static NodeServer getCurrentServer() {
    NodeEnvironment incarnation = Sandbox.getCurrent().getEnvironment();
    Object owner = incarnation == null ? Sandbox.findTargetLoader() : incarnation;
    return getInstance().serversByIncarnation.computeIfAbsent(owner, key -> new NodeServer());
  }

  private static BeanServers getInstance() {
    return (BeanServers)
        Sandbox.getCurrent()
            .getRunState()
            .getSingletons()
            .computeIfAbsent(BeanServers.class, type -> new BeanServers());
  }
}
