package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A run loads only some classes, so a rewriter that fails or loops on another shows only here. */
@Tag("long")
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BundledClassesIT {
  static List<String> listTargets() throws IOException {
    try (Stream<Path> directories = Files.list(Main.getHome().resolve("targets"))) {
      return directories.map(directory -> directory.getFileName().toString()).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listTargets")
  void rewritesEveryClass(String targetName) throws IOException {
    TargetBundle bundle = TargetBundle.locate(Main.getHome(), targetName, List.of());
    List<String> classNames = listClassNames(bundle);
    List<String> failures = new ArrayList<>();
    try (LoadedTarget target = LoadedTarget.load(bundle)) {
      for (String className : classNames) {
        try {
          target.getClassLoader().loadClass(className);
        } catch (NoClassDefFoundError missingSupertype) {
          // The rewritten class extends one of an optional dependency.
        } catch (ClassNotFoundException | RuntimeException | LinkageError failure) {
          failures.add(className + ": " + failure);
        }
      }
    }

    assertThat(classNames).isNotEmpty();
    assertThat(failures).isEmpty();
  }

  private static List<String> listClassNames(TargetBundle bundle) throws IOException {
    List<String> classNames = new ArrayList<>();
    for (Path jar : bundle.listAllJars()) {
      try (ZipFile archive = new ZipFile(jar.toFile())) {
        archive.stream()
            .map(ZipEntry::getName)
            .filter(
                name -> name.endsWith(".class") && !name.matches("META-INF/.*|module-info.class"))
            .map(name -> name.replaceFirst("\\.class$", "").replace('/', '.'))
            .forEach(classNames::add);
      }
    }
    return classNames;
  }
}
