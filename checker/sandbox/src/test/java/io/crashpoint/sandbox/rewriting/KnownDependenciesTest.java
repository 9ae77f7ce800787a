package io.crashpoint.sandbox.rewriting;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownDependenciesTest {
  /** In Netty 4.1.50, its {@code DEFAULT_RESOLVER} refers to each event loop that has connected. */
  @ParameterizedTest
  @ValueSource(strings = {"", "org.example.shaded."})
  void isolatesTheBootstrapOfNettyWithSimulatedSockets(String packagePrefix) {
    assertThat(
            KnownDependencies.needsIsolation(
                packagePrefix + "io.netty.bootstrap.Bootstrap", /* simulatesSockets= */ true))
        .isTrue();
  }
}
