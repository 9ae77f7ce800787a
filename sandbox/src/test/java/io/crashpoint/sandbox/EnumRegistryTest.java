package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.fixture.RegistryLibrary;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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

  /** Expected failure: journal/bugs/enum-registry-shares-unrelated-field.md. */
  @Test
  void failsToIsolateUnrelatedFieldBecauseOfOpenBug(@TempDir Path home) throws Exception {
    String methodName = "RegistryLibrary.addToUnrelatedField";
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThat(new FixtureNode(1).callMethod(target, methodName)).isEqualTo(true);
      Boolean added = (Boolean) new FixtureNode(2).callMethod(target, methodName);
      assertThatThrownBy(() -> assertThat(added).isTrue()).hasMessageContaining("was false");
    }
  }
}
