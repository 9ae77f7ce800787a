package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.crashpoint.sandbox.management.BeanServers;
import io.crashpoint.sandbox.management.ManagementCalls;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.lang.management.MemoryManagerMXBean;
import java.lang.management.OperatingSystemMXBean;
import java.lang.management.PlatformLoggingMXBean;
import java.lang.management.PlatformManagedObject;
import java.nio.file.Path;
import javax.management.MBeanServer;
import javax.management.ObjectName;
import javax.management.timer.Timer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BeanServerTest {
  private final Sandbox sandbox = Sandbox.getCurrent();
  private final MBeanServer server = ManagementCalls.getPlatformMBeanServer();
  private final SandboxedProcess incarnation = FixtureBundle.createEnvironment(Path.of("data"), 1);

  @BeforeEach
  void enterTask() {
    sandbox.resetRun();
    sandbox.enterTask(incarnation);
  }

  @AfterEach
  void exitTask() {
    sandbox.exitTask();
    sandbox.resetRun();
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        MemoryMXBean.class,
        MemoryManagerMXBean.class,
        HotSpotDiagnosticMXBean.class,
        PlatformLoggingMXBean.class,
        OperatingSystemMXBean.class
      })
  void createsProxyOfPlatformBean(Class<? extends PlatformManagedObject> type) throws Exception {
    ObjectName name = ManagementCalls.getPlatformMXBeans(type).get(0).getObjectName();
    PlatformManagedObject proxy =
        ManagementFactory.newPlatformMXBeanProxy(server, name.toString(), type);
    assertThat(proxy.getObjectName()).isEqualTo(name);
  }

  @Test
  void separatesIncarnationsWithEqualNodeId() throws Exception {
    ObjectName name = new ObjectName("fixture:type=Timer");
    server.registerMBean(new Timer(), name);
    sandbox.enterTask(FixtureBundle.createEnvironment(Path.of("data"), 1));
    assertThat(server.isRegistered(name)).isFalse();
    sandbox.enterTask(incarnation);
    assertThat(server.isRegistered(name)).isTrue();
    BeanServers.discardServer(incarnation);
    assertThat(server.isRegistered(name)).isFalse();
  }
}
