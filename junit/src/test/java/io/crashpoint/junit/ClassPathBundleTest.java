package io.crashpoint.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.Workloads;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.targets.raft.RaftTarget;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassPathBundleTest {
  @TempDir Path directory;

  @Test
  void findsAWorkloadThatOnlyTheLoaderOfTheTestSees() throws Exception {
    String className = "com.example.bank.BankWorkload";
    try (URLClassLoader loader = compileExample("workload", className);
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

  @Test
  void treatsWorkloadsResourcesAndVariedAdaptersLikeTheAdapter() throws Exception {
    String className = "com.example.bank.BankWorkload";
    Path resources = directory.resolve("resources");
    Files.writeString(
        Files.createDirectories(resources.resolve("META-INF/crashpoint"))
            .resolve("environment.properties"),
        "MODE=fast");
    try (URLClassLoader loader = compileExample("workload", className, resources);
        ClassPathBundle classPath =
            new ClassPathBundle(
                GateTest.class.getAnnotation(CrashpointTarget.class),
                loader.loadClass(className))) {
      assertThat(listEntryNames(classPath.getBundle().adapterJars()))
          .contains(
              "com/example/bank/",
              "com/example/bank/BankWorkload.class",
              "META-INF/crashpoint/environment.properties",
              "io/crashpoint/targets/raft/RaftTarget.class")
          .doesNotContain("io/crashpoint/target/ForwardingTarget.class");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"build/resources/main", "generated"})
  void resourcesOfTheLibraryBelongToItsBuild(String resourcePath) throws Exception {
    Path classes = Files.createDirectories(directory.resolve("build/classes/java/main"));
    Path resources = Files.createDirectories(directory.resolve(resourcePath));
    Files.writeString(resources.resolve("store.properties"), "sync=false");
    Path source =
        Files.writeString(
            directory.resolve("Store.java"),
            "@%s(adapter = %s.class, library = Store.class) public class Store {}"
                .formatted(CrashpointTarget.class.getName(), RaftTarget.class.getName()));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    classes.toString(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    source.toString()))
        .isZero();
    URL[] urls = {classes.toUri().toURL(), resources.toUri().toURL()};
    try (URLClassLoader loader = new URLClassLoader(urls);
        ClassPathBundle classPath =
            new ClassPathBundle(
                loader.loadClass("Store").getAnnotation(CrashpointTarget.class),
                loader.loadClass("Store"))) {
      assertThat(listEntryNames(classPath.getBundle().libraryJars())).contains("store.properties");
      assertThat(listEntryNames(classPath.getBundle().dependencyJars()))
          .doesNotContain("store.properties");
    }
  }

  private static List<String> listEntryNames(List<Path> jars) throws IOException {
    List<String> entryNames = new ArrayList<>();
    for (Path jar : jars) {
      try (ZipFile file = new ZipFile(jar.toFile())) {
        file.stream().forEach(entry -> entryNames.add(entry.getName()));
      }
    }
    return entryNames;
  }

  @Test
  void profileSelectsAWorkloadWhoseGoalIsRequired() throws Exception {
    String className = "com.example.stock.StockWorkload";
    String campaign =
        "{runs: 2, strategy: random, traffic: {workload: %s}, steps: [{write: 60}, {crash: B}],"
            + " require: {workload_situations: [stock/duplicate]}}";
    Path file = directory.resolve("campaign.yaml");

    try (URLClassLoader loader = compileExample("service-workload", className);
        Crashpoint crashpoint =
            new Crashpoint(
                CrashpointTest.class.getAnnotation(CrashpointTarget.class),
                loader.loadClass(className))) {
      Files.writeString(file, campaign.formatted("stock"));
      assertThat(crashpoint.checkCampaign(file).getWorkloadReachCount("stock/duplicate"))
          .isEqualTo(2);
      Files.writeString(file, campaign.formatted("key-value"));
      assertThatThrownBy(() -> crashpoint.checkCampaign(file))
          .hasMessageContaining("stock/duplicate was reached in 0 runs");
    }
  }

  private URLClassLoader compileExample(String name, String className, Path... otherEntries)
      throws IOException {
    Path classes = Files.createDirectory(directory.resolve("classes"));
    try (Stream<Path> sources = Files.walk(Path.of("../examples", name, "src/com"))) {
      Stream<String> options =
          Stream.of(
              "-proc:none", "-d", classes.toString(), "-cp", System.getProperty("java.class.path"));
      String[] arguments =
          Stream.concat(options, sources.filter(Files::isRegularFile).map(Path::toString))
              .toArray(String[]::new);
      assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    }
    Files.writeString(
        Files.createDirectories(classes.resolve("META-INF/services"))
            .resolve(Workload.class.getName()),
        className);
    URL link = Files.createSymbolicLink(directory.resolve("link"), classes).toUri().toURL();
    List<URL> urls = new ArrayList<>(List.of(link));
    for (Path entry : otherEntries) {
      urls.add(entry.toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new));
  }
}
