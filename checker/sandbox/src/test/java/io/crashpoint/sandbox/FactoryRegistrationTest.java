package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FactoryRegistrationTest {
  @ParameterizedTest
  @EnumSource(names = {"NONE", "SIMULATED"})
  void eachClassLoaderHasItsOwnFactories(ThreadMode mode, @TempDir Path home) throws Exception {
    TargetBundle bundle = FixtureBundle.createBundle(home, mode);
    for (String result : List.of("first", "second")) {
      try (LoadedTarget target = LoadedTarget.load(bundle)) {
        assertThat(new FixtureNode(1).callMethod(target, "FactoryLibrary.useFactories", result))
            .isEqualTo(List.of(result, result, result));
      }
    }
  }
}
