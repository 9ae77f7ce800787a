package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.runtime.ThreadMode;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** During an upgrade, a node encodes a message with the classes of its sender's build. */
class TwoBuildsTest {
  @Test
  void nodeHasStaticFieldsForEachBuild(@TempDir Path home) throws Exception {
    TargetBundle bundle = FixtureBundle.createBundle(home, ThreadMode.SIMULATED);
    try (LoadedTarget own = LoadedTarget.load(bundle);
        LoadedTarget other = LoadedTarget.load(bundle)) {
      Method otherMethod =
          other
              .getClassLoader()
              .loadClass(FixtureBundle.PACKAGE + ".CountingLibrary")
              .getMethod("countCall");
      Callable<Object> otherCall = () -> otherMethod.invoke(null);
      assertThat(new FixtureNode(1).callMethod(own, "CountingLibrary.alternateWith", otherCall))
          .isEqualTo(List.of(1, 1, 2, 2));
    }
  }
}
