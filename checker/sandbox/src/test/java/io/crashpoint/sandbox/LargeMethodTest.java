package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs methods that would exceed 64 KiB with their full instrumentation. */
class LargeMethodTest {
  @ParameterizedTest
  @CsvSource({
    "library, text.append(value);, 6000",
    "adapter, counter.incrementAndGet();, 10000",
    "library, buffer.put((byte) 1);, 3500",
    "library, counts[0]++;, 7000"
  })
  void runsLargeMethod(String role, String statement, int count, @TempDir Path home)
      throws Exception {
    Path source =
        Files.writeString(
            home.resolve("Large.java"),
            """
            package %s;
            public class Large {
              public static Object countStatements() {
                var text = new StringBuilder();
                Object value = 1;
                var counter = new java.util.concurrent.atomic.AtomicInteger();
                var buffer = java.nio.ByteBuffer.allocate(10_000);
                int[] counts = {0};
                %s
                return text.length() + counter.get() + buffer.position() + counts[0];
              }
            }
            """
                .formatted(FixtureBundle.PACKAGE, statement.repeat(count)));
    assertThat(
            ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(System.out, System.err, "--release", "17", "-proc:none", source.toString()))
        .isZero();
    FixtureBundle.createBundle(home, ThreadMode.SIMULATED);
    FixtureBundle.writeJar(
        home.resolve("targets/fixture/" + role + "/large.jar"),
        Map.of(
            FixtureBundle.PACKAGE.replace('.', '/') + "/Large.class",
            Files.readAllBytes(home.resolve("Large.class"))),
        0);
    try (LoadedTarget target = LoadedTarget.load(TargetBundle.locate(home, "fixture", List.of()))) {
      assertThat(new FixtureNode(1).callMethod(target, "Large.countStatements")).isEqualTo(count);
    }
  }
}
