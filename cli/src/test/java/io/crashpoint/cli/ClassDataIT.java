package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher ignores a failed recording of its archive, so no other test would notice one. */
class ClassDataIT {
  @TempDir Path directory;

  @Test
  void loadsDesugaredClassesFromTheArchive() throws IOException {
    new Launcher(directory, Map.of("JAVA_OPTS", "-Xmx256m -Xlog:class+load:file=classes.txt:none"))
        .runCommand("--version")
        .assertStatus(0);

    assertThat(Files.readAllLines(directory.resolve("classes.txt")))
        .filteredOn(line -> line.startsWith("io.crashpoint."))
        .anyMatch(line -> line.startsWith("io.crashpoint.cli.Main$$Lambda$0 "))
        .allMatch(line -> line.endsWith("source: shared objects file"));
  }
}
