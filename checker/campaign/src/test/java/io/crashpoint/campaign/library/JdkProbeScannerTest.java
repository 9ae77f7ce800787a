package io.crashpoint.campaign.library;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JdkProbeScannerTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Runtime.version();                               |                                          | Library
          System.getProperty("java.specification.version"); |                                          | Library
          System.getProperty("java." + name);              |                                          | Library
          Class.forName("java.lang.foreign.Arena");        |                                          | Library
          name.getClass().getMethod(name);                 |                                          | Library
          try { name.strip(); } catch (LinkageError e) {}  |                                          | Library
          new Dependency();                                | System.getProperty("java.version");      | Dependency
          Class.forName("Dependency");                     | Thread.class.getMethod(name);            | Dependency
          System.getProperty("java.io.tmpdir");            | Runtime.version();                       |
          new Dependency();                                | name.getClass().getMethod(name);         |
          """)
  void findsOnlyReachableProbes(String libraryCode, String dependencyCode, String expectedClass)
      throws IOException {
    assertThat(findProbingClass(libraryCode, dependencyCode))
        .isEqualTo(Optional.ofNullable(expectedClass));
  }

  /**
   * Each library takes another branch on JDK 25 than on 17, so its pass there should not confirm a
   * fix. See journal/bugs/jdk-dependent-bug-reads-as-fixed.md.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "try { System.setSecurityManager(null); } catch (Throwable e) { throw new Exception(e); }",
        "if (String.format(\"%.0f\", 2e23).startsWith(\"1\")) { throw new Exception(); }"
      })
  void missesOtherDependenceOnTheJdkBecauseOfOpenBug(String libraryCode) throws IOException {
    assertThat(findProbingClass(libraryCode, "")).isEmpty();
  }

  private Optional<String> findProbingClass(String libraryCode, String dependencyCode)
      throws IOException {
    String template = "class %s { void run(String name) throws Exception { %s } }\n";
    Path source =
        Files.writeString(
            directory.resolve("Source.java"),
            template.formatted("Library", libraryCode)
                + template.formatted("Dependency", dependencyCode == null ? "" : dependencyCode));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-cp", ".", source.toString()))
        .isZero();
    TargetBundle bundle =
        new TargetBundle(
            "test", List.of(), List.of(writeJar("Library")), List.of(writeJar("Dependency")));
    return JdkProbeScanner.findProbingClass(bundle);
  }

  private Path writeJar(String className) throws IOException {
    Path jar = directory.resolve(className + ".jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry(className + ".class"));
      Files.copy(directory.resolve(className + ".class"), output);
    }
    return jar;
  }
}
