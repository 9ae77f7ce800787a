package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Needs Java 22 or later; {@code .ci/file-calls} runs it. */
class MappedSegmentCheck {
  @TempDir Path home;

  @ParameterizedTest
  @ValueSource(strings = {"ofConfined", "ofShared", "ofAuto", "global"})
  void segmentsMatchTheRealOnesAndLoseUnsyncedPages(String arenaFactory) throws Throwable {
    String className = FixtureBundle.PACKAGE + ".SegmentLibrary";
    String entry = className.replace('.', '/') + ".class";
    Path source = Path.of(getClass().getResource("/SegmentLibrary.java").toURI());
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-d", home.toString(), source.toString()))
        .isZero();
    Path jar =
        FixtureBundle.writeJar(
            home.resolve("targets/fixture/library/segments.jar"),
            Map.of(entry, Files.readAllBytes(home.resolve(entry))),
            0);
    List<CallKind> kinds = new ArrayList<>();
    SimulatedDisk disk =
        new SimulatedDisk(
            DiskImage.EMPTY,
            call -> {
              kinds.add(call.kind());
              return null;
            });
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home));
        URLClassLoader realLoader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
      Object expected =
          realLoader
              .loadClass(className)
              .getMethod("useSegment", Path.class, String.class)
              .invoke(null, home.resolve("file"), arenaFactory);
      Sandbox.getCurrent().enterTask(FixtureBundle.createEnvironment(disk.getRoot(), 1));
      assertThat(
              FixtureBundle.callMethod(
                  target,
                  "SegmentLibrary.useSegment",
                  disk.getRoot().resolve("file"),
                  arenaFactory))
          .isEqualTo(expected);
    } finally {
      Sandbox.getCurrent().exitTask();
    }

    assertThat(kinds).as("five stores").filteredOn(CallKind.WRITE::equals).hasSize(5);
    assertThat(kinds).as("the extension").containsOnlyOnce(CallKind.TRUNCATE);
    DiskImage image = disk.captureState().createImage(DiskModel.LINUX, Loss.ALL);
    byte[] written = Files.readAllBytes(disk.getRoot().resolve("file"));
    assertThat(
            Files.readAllBytes(
                new SimulatedDisk(image, CallInterceptor.NONE).getRoot().resolve("file")))
        .isNotEqualTo(written)
        .isEqualTo(Arrays.copyOf(Arrays.copyOf(written, 4096), written.length));
  }
}
