package io.crashpoint.junit;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.Workloads;
import io.crashpoint.target.workload.Workload;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPathBundleTest {
  @TempDir Path directory;

  @Test
  void findsAWorkloadThatOnlyTheLoaderOfTheTestSees() throws Exception {
    Path classes = Files.createDirectory(directory.resolve("classes"));
    try (Stream<Path> sources = Files.walk(Path.of("../examples/workload/src/com"))) {
      Stream<String> options =
          Stream.of(
              "-proc:none", "-d", classes.toString(), "-cp", System.getProperty("java.class.path"));
      String[] arguments =
          Stream.concat(options, sources.filter(Files::isRegularFile).map(Path::toString))
              .toArray(String[]::new);
      assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    }
    String className = "com.example.bank.BankWorkload";
    Files.writeString(
        Files.createDirectories(classes.resolve("META-INF/services"))
            .resolve(Workload.class.getName()),
        className);
    URL link = Files.createSymbolicLink(directory.resolve("link"), classes).toUri().toURL();

    try (URLClassLoader loader = new URLClassLoader(new URL[] {link});
        ClassPathBundle classPath =
            new ClassPathBundle(
                CrashpointTest.class.getAnnotation(CrashpointTarget.class),
                loader.loadClass(className));
        LoadedTarget target = LoadedTarget.load(classPath.getBundle())) {
      assertThat(target.getWorkloads().selectWorkload(Workloads.DEFAULT_NAME))
          .isNotNull()
          .extracting(workload -> workload.getClass().getName())
          .isEqualTo(className);
    }
  }
}
