package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CaughtExceptionTest {
  @ParameterizedTest
  @EnumSource(ThreadMode.class)
  void handlerCallsNoOverrideOfGetCause(ThreadMode mode, @TempDir Path home) throws Exception {
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home, mode))) {
      assertThat(new FixtureNode(1).callMethod(target, "CatchingLibrary.countCauseCalls"))
          .isEqualTo(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"exhaustHeapInStage", "exhaustHeapInTask"})
  void reportsOutOfMemoryErrorThatFutureCatches(String methodName, @TempDir Path home)
      throws Throwable {
    List<Object> failures = new ArrayList<>();
    Object environment =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SandboxedProcess.class},
            (proxy, method, arguments) ->
                method.getName().equals("reportFailure") ? failures.add(arguments[0]) : proxy);
    try (LoadedTarget target = LoadedTarget.load(FixtureBundle.createBundle(home))) {
      Sandbox sandbox = Sandbox.getCurrent();
      sandbox.resetRun(1);
      sandbox.enterTask((SandboxedProcess) environment);
      try {
        FixtureBundle.callMethod(target, "CatchingLibrary." + methodName);
      } finally {
        sandbox.exitTask();
      }
    }
    assertThat(failures).isNotEmpty().hasOnlyElementsOfType(OutOfMemoryError.class);
  }
}
