package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.io.File;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs widely used dependencies under a policy that names none of them. */
class DependenciesTest {
  private static LoadedTarget target;

  @BeforeAll
  static void loadTarget(@TempDir Path home) throws Exception {
    TargetBundle bundle = FixtureBundle.createBundle(home, ThreadMode.SIMULATED);
    List<Path> jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .filter(
                path ->
                    path.getFileName()
                        .toString()
                        .matches("(logback|slf4j|log4j|netty|kotlin).*\\.jar"))
            .collect(Collectors.toCollection(ArrayList::new));
    String productionSettings =
        """
        <configuration>
          <appender name="file" class="ch.qos.logback.core.FileAppender"><file>%s</file></appender>
          <root level="DEBUG"><appender-ref ref="file"/></root>
        </configuration>
        """
            .formatted(home.resolve("server.log"));
    jars.add(
        FixtureBundle.writeJar(
            home.resolve("settings.jar"),
            Map.of("logback.xml", productionSettings.getBytes(StandardCharsets.UTF_8)),
            0));
    target =
        LoadedTarget.load(
            new TargetBundle("fixture", bundle.adapterJars(), bundle.libraryJars(), jars));
  }

  @AfterAll
  static void closeTarget() {
    target.close();
  }

  @ParameterizedTest
  @CsvSource({
    "useLogback, 2",
    "useLog4j, 2",
    "useNettyBuffers, 0",
    "useNettyTimers, 0",
    "useCoroutines, 0"
  })
  void repeatsInVirtualTimeBesideAndAfterOtherRuns(String method, int warningCount)
      throws Exception {
    Callable<List<?>> run =
        () -> {
          FixtureNode node = new FixtureNode(1);
          List<?> result = (List<?>) node.callMethod(target, "DependentLibrary." + method);
          assertThat(node.getLog()).isEqualTo("WARN Store - disk is slow\n".repeat(warningCount));
          return result;
        };
    ExecutorService pool = Executors.newFixedThreadPool(3);
    List<Future<List<?>>> results = pool.invokeAll(Collections.nCopies(9, run));
    pool.shutdown();

    assertThat(results.get(0).get().get(0)).isEqualTo(2L);
    for (Future<List<?>> result : results) {
      assertThat(result.get()).isEqualTo(results.get(0).get());
    }
  }

  @Test
  void selectorIsAnImmediateEscape() {
    assertThatThrownBy(
            () -> new FixtureNode(1).callMethod(target, "DependentLibrary.useNettySelector"))
        .hasMessageContainingAll("escapes the simulation", "SelectorProvider.openSelector");
  }

  @Test
  void directBufferOfAKilledNodeBelongsToTheGarbageCollector() {
    Object buffer = new FixtureNode(1).callMethod(target, "DependentLibrary.leakDirectBuffer");

    // This pool counts only the buffers of ByteBuffer.allocateDirect.
    assertThat(ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class))
        .anyMatch(pool -> pool.getName().equals("direct") && pool.getTotalCapacity() >= 1 << 24);
    Reference.reachabilityFence(buffer);
  }
}
