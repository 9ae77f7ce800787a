package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.CoverageRecorder;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Second crashes of a sweep share a run if their recoveries record equal paths. */
class RecoveryPathTest {
  @ParameterizedTest
  @ValueSource(strings = {"switchByTable", "switchByLookup", "catchThrowable"})
  void pathsDifferWithoutAConditionalJump(String methodName, @TempDir Path home) throws Exception {
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home))) {
      LoadedTarget copy = target.getInstrumentedCopy();

      assertThat(recordPath(copy, methodName, 0))
          .isEqualTo(recordPath(copy, methodName, 0))
          .isNotEqualTo(recordPath(copy, methodName, 1));
    }
  }

  /** A workload's classes are in an adapter jar. */
  @Test
  void pathOmitsAnAdapterJarBecauseOfOpenBug(@TempDir Path home) throws Exception {
    TargetBundle fixture = FixtureBundle.createBundle(home);
    Path emptyJar = FixtureBundle.writeJar(home.resolve("empty.jar"), Map.of("a", new byte[0]), 0);
    List<Path> adapterJars = List.of(fixture.adapterJars().get(0), fixture.libraryJars().get(0));
    try (LoadedTarget target =
        LoadedTarget.load(new TargetBundle("fixture", adapterJars, List.of(emptyJar), List.of()))) {
      LoadedTarget copy = target.getInstrumentedCopy();

      // The two paths should differ.
      assertThat(recordPath(copy, "switchByTable", 0))
          .isEqualTo(recordPath(copy, "switchByTable", 1));
    }
  }

  private static Set<Object> recordPath(LoadedTarget target, String methodName, int argument) {
    Set<Object> path = new HashSet<>();
    CoverageRecorder.getCurrent()
        .recordSeparately(
            (siteIndex, outcome) -> path.add(List.of(siteIndex, outcome)),
            path::add,
            () ->
                new FixtureNode(1).callMethod(target, "SwitchingLibrary." + methodName, argument));
    return path;
  }
}
