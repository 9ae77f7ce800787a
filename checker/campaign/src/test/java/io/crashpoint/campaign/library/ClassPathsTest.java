package io.crashpoint.campaign.library;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("Sets a system property")
class ClassPathsTest {
  @TempDir Path directory;

  @Test
  void expandsADirectoryOfModules() throws IOException {
    Path exploded = createExplodedModule("classes");
    Path nested = createExplodedModule("modules/exploded");
    Path jar = Files.createFile(directory.resolve("modules/library.jar"));
    Files.createFile(directory.resolve("modules/README.md"));
    Properties original = (Properties) System.getProperties().clone();
    System.setProperty("jdk.module.path", exploded + File.pathSeparator + jar.getParent());
    try {
      assertThat(ClassPaths.listEntries(ClassPathsTest.class))
          .filteredOn(entry -> entry.startsWith(directory))
          .containsExactly(exploded, nested, jar);
    } finally {
      System.setProperties(original);
    }
  }

  private Path createExplodedModule(String name) throws IOException {
    Path module = Files.createDirectories(directory.resolve(name));
    Files.createFile(module.resolve("module-info.class"));
    return module;
  }
}
