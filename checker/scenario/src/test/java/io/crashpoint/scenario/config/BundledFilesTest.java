package io.crashpoint.scenario.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BundledFilesTest {
  static List<Path> listScenarioFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (String name : List.of("examples/findings", "mutants/scenarios")) {
      try (Stream<Path> entries =
          Files.list(Path.of(System.getProperty("crashpoint.root"), name))) {
        entries.filter(file -> file.toString().endsWith(".yaml")).sorted().forEach(files::add);
      }
    }
    return files;
  }

  @ParameterizedTest
  @MethodSource("listScenarioFiles")
  void readerAcceptsTheFile(Path file) {
    assertThat(ConfigReader.read(file).profiles()).isNotEmpty();
  }
}
