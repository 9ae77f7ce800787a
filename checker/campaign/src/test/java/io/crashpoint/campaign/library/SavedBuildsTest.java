package io.crashpoint.campaign.library;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.TargetBundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedBuildsTest {
  @TempDir Path directory;

  private Path writeJar(String name) throws IOException {
    Path jar = directory.resolve(name);
    Files.createDirectories(jar.getParent());
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry(name + ".class"));
    }
    return jar;
  }

  @Test
  void savesJarsWithEqualOrUnsortedNamesInClassPathOrder() throws IOException {
    List<Path> jars =
        List.of(
            writeJar("storage/library.jar"), writeJar("protocol/library.jar"), writeJar("api.zip"));
    TargetBundle bundle =
        new TargetBundle("test", List.of(writeJar("adapter.jar")), jars, List.of());
    for (Map.Entry<String, Path> jar : SavedBuilds.listJars(bundle).entrySet()) {
      Files.createDirectories(directory.resolve(jar.getKey()).getParent());
      Files.copy(jar.getValue(), directory.resolve(jar.getKey()));
    }

    Path saved = directory.resolve(SavedBuilds.formatDirectory(bundle.computeBuildId()));

    assertThat(TargetBundle.locate(directory, saved.toString(), List.of()).libraryJars())
        .zipSatisfy(jars, (copy, original) -> assertThat(copy).hasSameBinaryContentAs(original));
  }
}
