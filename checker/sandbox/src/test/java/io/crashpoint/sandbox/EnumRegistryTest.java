package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.fixture.RegistryLibrary;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EnumRegistryTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void rewritesNestedClassOfTopLevelEnum(@TempDir Path home) throws Exception {
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThat(new FixtureNode(1).callMethod(target, "VersionEnum.formatRange"))
          .isEqualTo("0..1");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "readViewOfLocalVariable",
        "readViewOfAssignment",
        "readBackingField",
        "addToUnrelatedField",
        "addBesideViewAndFactory",
        "addBesideComparator",
        "addBesideLambda",
        "compareByRegistry",
        "sortSetByRegistry"
      })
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

  @ParameterizedTest
  @CsvSource({
    "addBesideHelper, HelperFormat",
    "readDerivedSize, CountedFormat",
    "addBesideCalledLambda, CalledLambdaFormat"
  })
  void reportsEscapeIfHelperOfInitializerUsesRegistry(
      String methodName, String enumName, @TempDir Path home) throws Exception {
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      for (int seed = 1; seed <= 2; seed++) {
        FixtureNode node = new FixtureNode(seed);
        assertThatThrownBy(() -> node.callMethod(target, "RegistryLibrary." + methodName))
            .hasMessageContainingAll(
                "the initializer of %s$%s$Registry calls"
                    .formatted(RegistryLibrary.class.getName(), enumName),
                "[FORMATS]",
                "sharedClasses");
      }
    }
  }
}
