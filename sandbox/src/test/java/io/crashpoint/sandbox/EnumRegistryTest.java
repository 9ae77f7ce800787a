package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.fixture.RegistryLibrary;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EnumRegistryTest {
  @ParameterizedTest
  @ValueSource(strings = {"readViewOfLocalVariable", "readViewOfAssignment", "readBackingField"})
  void readsAliasOfRegistryLikeRealJvm(String methodName, @TempDir Path home) throws Exception {
    Object expected = RegistryLibrary.class.getMethod(methodName).invoke(null);
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      for (int seed = 1; seed <= 2; seed++) {
        assertThat(new FixtureNode(seed).callMethod(target, "RegistryLibrary." + methodName))
            .isEqualTo(expected);
      }
    }
  }
}
