package io.crashpoint.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.coverage.Precondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A check that rejects no faulty library looks like one that finds nothing. */
class CoverageMutantsTest {
  private static final Path ROOT = Path.of("..");

  static List<CoverageMutant> readMutants() throws IOException {
    return CoverageMutant.readFile(ROOT.resolve("mutants/coverage.txt"));
  }

  @Test
  void eachRowOfTheCoverageTableHasAMutant() throws IOException {
    assertThat(readMutants()).map(CoverageMutant::row).containsExactly(Precondition.values());
  }

  @Test
  void eachNamedPatchAndTestExists() throws IOException {
    for (CoverageMutant mutant : readMutants()) {
      if (mutant.hasPatch()) {
        assertThat(ROOT.resolve("mutants/" + mutant.patch() + ".patch")).exists();
      } else {
        String[] names = mutant.expectedText().split("\\.", -1);
        assertThat(findTestSource(names[0])).content().contains("void " + names[1] + "(");
      }
    }
  }

  private static Path findTestSource(String className) throws IOException {
    for (String module : List.of("cli", "checker/model", "checker/simulator")) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(module + "/src/test/java"))) {
        List<Path> matches = files.filter(file -> file.endsWith(className + ".java")).toList();
        if (!matches.isEmpty()) {
          return matches.get(0);
        }
      }
    }
    throw new AssertionError("no test class is named " + className);
  }
}
