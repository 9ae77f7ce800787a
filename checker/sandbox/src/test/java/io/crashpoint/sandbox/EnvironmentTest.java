package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.management.EnvironmentCalls;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A target sees only its declared variables. Surefire's JVM has APP_MODE=host. */
class EnvironmentTest {
  @TempDir Path home;

  @ParameterizedTest
  @ValueSource(strings = {"readVariable", "readFromMap", "readInInitializer"})
  void readsDeclaredValue(String methodName) throws Exception {
    assertThat(callMethod(methodName, "APP_MODE", "\uFEFFAPP_MODE = d\u00e9clar\u00e9\r\n\r\n"))
        .isEqualTo("d\u00e9clar\u00e9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"readVariable", "readFromMap", "readInInitializer"})
  void reportsEscapeForUndeclaredVariableOfHost(String methodName) {
    assertThatThrownBy(() -> callMethod(methodName, "APP_MODE"))
        .hasMessageContainingAll("variable APP_MODE", EnvironmentCalls.RESOURCE_NAME)
        .hasMessageNotContaining("=host");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PATH", "APP_UNSET_VARIABLE"})
  void otherVariablesAreUnset(String name) throws Exception {
    assertThat(callMethod("readVariable", name)).isEqualTo("null");
  }

  @Test
  void mergesDeclarationsOfAllAdapterJars() throws Exception {
    assertThat(callMethod("listVariables", "", "B=2\nC=3", "A=1\nB=2"))
        .isEqualTo("{A=1, B=2, C=3}");
  }

  @Test
  void rejectsConflictingDeclarations() {
    assertThatThrownBy(() -> callMethod("listVariables", "", "A=1", "A=2"))
        .hasMessageContainingAll(EnvironmentCalls.RESOURCE_NAME, "variable A");
  }

  /** Each of {@code declarations} is the file of one more jar. */
  private Object callMethod(String methodName, String name, String... declarations)
      throws Exception {
    FixtureBundle.createBundle(home);
    for (int index = 0; index < declarations.length; index++) {
      FixtureBundle.writeJar(
          home.resolve("targets/fixture/adapter/workload-" + index + ".jar"),
          Map.of(
              EnvironmentCalls.RESOURCE_NAME, declarations[index].getBytes(StandardCharsets.UTF_8)),
          0);
    }
    try (LoadedTarget target = LoadedTarget.load(TargetBundle.locate(home, "fixture", List.of()))) {
      return new FixtureNode(1).callMethod(target, "EnvironmentLibrary." + methodName, name);
    }
  }
}
