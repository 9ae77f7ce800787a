package io.crashpoint.sandbox;

import io.crashpoint.sandbox.fixture.FixtureTarget;
import io.crashpoint.sandbox.rewriting.InterceptionPolicy;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import io.crashpoint.sandbox.runtime.ThreadMode;
import io.crashpoint.target.Target;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Packages the classes in {@code fixture} as the target "fixture", and calls into it. */
final class FixtureBundle {
  static final String PACKAGE = FixtureTarget.class.getPackageName();

  private FixtureBundle() {}

  static TargetBundle createBundle(Path home) throws Exception {
    return createBundle(home, ThreadMode.NONE);
  }

  static TargetBundle createBundle(Path home, ThreadMode mode, String... policyLines)
      throws Exception {
    Map<String, byte[]> adapter = new TreeMap<>();
    Map<String, byte[]> library = new TreeMap<>();
    Path classDirectory =
        Path.of(FixtureTarget.class.getResource("FixtureTarget.class").toURI()).getParent();
    try (Stream<Path> files = Files.list(classDirectory)) {
      for (Path file : files.toList()) {
        (file.toString().endsWith("FixtureTarget.class") ? adapter : library)
            .put(PACKAGE.replace('.', '/') + "/" + file.getFileName(), Files.readAllBytes(file));
      }
    }
    adapter.put(
        "META-INF/services/" + Target.class.getName(),
        FixtureTarget.class.getName().getBytes(StandardCharsets.UTF_8));
    adapter.put(
        InterceptionPolicy.RESOURCE_NAME,
        ("threads = "
                + mode
                + "\r\nharmlessThreadClasses = "
                + PACKAGE
                + ".EscapingLibrary$Ticker\r\n"
                + "unmodifiedClasses = "
                + PACKAGE
                + ".ExemptedLibrary\r\n"
                + String.join("\n", policyLines))
            .getBytes(StandardCharsets.UTF_8));
    writeJar(home.resolve("targets/fixture/adapter/adapter.jar"), adapter, 0);
    writeJar(home.resolve("targets/fixture/library/library.jar"), library, 0);
    return TargetBundle.locate(home, "fixture", List.of());
  }

  static Path writeJar(Path jar, Map<String, byte[]> entries, long timeMillis) throws IOException {
    Files.createDirectories(jar.getParent());
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        ZipEntry zipEntry = new ZipEntry(entry.getKey());
        zipEntry.setTime(timeMillis);
        output.putNextEntry(zipEntry);
        output.write(entry.getValue());
      }
    }
    return jar;
  }

  /** Returns an environment whose clock reads 1,234 ms. */
  static SandboxedProcess createEnvironment(Path dataDirectory, long seed) {
    Map<String, Object> results =
        Map.of(
            "getNodeId",
            0,
            "getDataDirectory",
            dataDirectory,
            "getRandom",
            new Random(seed),
            "getTimeMillis",
            1234L,
            "getStartTimeMillis",
            1000L,
            "getWallClockOffsetMillis",
            0L,
            "getInstantSyncCount",
            0L,
            "grantLoopBudget",
            false);
    return createProxy(SandboxedProcess.class, results);
  }

  private static <T> T createProxy(Class<T> type, Map<String, Object> results) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> results.get(method.getName())));
  }

  /** Calls the rewritten static method {@code "Class.method"}. */
  static Object callMethod(LoadedTarget target, String name, Object... arguments) throws Throwable {
    String[] parts = name.split("\\.");
    Class<?> owner =
        target.getTarget().getClass().getClassLoader().loadClass(PACKAGE + "." + parts[0]);
    try {
      return Arrays.stream(owner.getMethods())
          .filter(method -> method.getName().equals(parts[1]))
          .findFirst()
          .orElseThrow()
          .invoke(null, arguments);
    } catch (InvocationTargetException exception) {
      throw exception.getCause();
    }
  }
}
