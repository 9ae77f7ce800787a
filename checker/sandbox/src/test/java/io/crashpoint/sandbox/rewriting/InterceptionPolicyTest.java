package io.crashpoint.sandbox.rewriting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class InterceptionPolicyTest {
  private final ClassLoader loader = new ClassLoader() {};

  @Test
  void opensAPackageOnlyToTheGivenLoader() throws IOException {
    parsePolicy("openPackages=java.nio, sun.nio.ch").openPackagesTo(loader);

    Module base = Object.class.getModule();
    assertThat(base.isOpen("java.nio", loader.getUnnamedModule())).isTrue();
    assertThat(base.isOpen("sun.nio.ch", loader.getUnnamedModule())).isTrue();
    assertThat(base.isOpen("java.nio", getClass().getModule())).isFalse();
  }

  @Test
  void rejectsAnUnknownPackage() {
    assertThatThrownBy(() -> parsePolicy("openPackages=java.base/java.nio").openPackagesTo(loader))
        .hasMessageContaining("'java.base/java.nio' in openPackages: expected a package");
  }

  @Test
  void skipsAByteOrderMark() throws IOException {
    assertThat(parsePolicy("\uFEFFsharedClasses=a.B\r\n").sharedClasses()).containsExactly("a.B");
  }

  private static InterceptionPolicy parsePolicy(String text) throws IOException {
    return InterceptionPolicy.readPolicy(List.of(text.getBytes(StandardCharsets.UTF_8)));
  }
}
