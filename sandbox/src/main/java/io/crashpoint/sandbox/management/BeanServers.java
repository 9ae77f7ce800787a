package io.crashpoint.sandbox.management;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.target.NodeEnvironment;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import javax.management.MBeanServer;
import javax.management.MBeanServerFactory;
import org.jspecify.annotations.Nullable;

/** The platform {@link MBeanServer} of each node in a run. A restart replaces it. */
final class BeanServers {
  /** A server gets the platform's beans at its first other call, because that is slow. */
  private static final Set<String> REGISTRATION_METHODS =
      Set.of("registerMBean", "unregisterMBean");

  private static final int NO_NODE = -1;

  private final Map<Integer, NodeServer> serversByNode = new HashMap<>();

  private static final class NodeServer {
    final @Nullable NodeEnvironment incarnation = Sandbox.getCurrent().getEnvironment();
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

  private static NodeServer getCurrentServer() {
    Sandbox sandbox = Sandbox.getCurrent();
    NodeEnvironment environment = sandbox.getEnvironment();
    BeanServers servers =
        (BeanServers)
            sandbox
                .getRunState()
                .getSingletons()
                .computeIfAbsent(BeanServers.class, type -> new BeanServers());
    return servers.serversByNode.compute(
        environment == null ? NO_NODE : environment.getNodeId(),
        (node, server) ->
            server != null && server.incarnation == environment ? server : new NodeServer());
  }
}
