package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.sandbox.fixture.CallLog;
import io.crashpoint.sandbox.fixture.ChannelPrograms;
import io.crashpoint.sandbox.fixture.RandomSocketProgram;
import io.crashpoint.sandbox.fixture.SelectorPrograms;
import io.crashpoint.sandbox.fixture.SocketPrograms;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs socket programs on real loopback and in the sandbox. .ci/file-calls repeats this on JDK 25.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealSocketComparisonTest {
  private static LoadedTarget target;

  @BeforeAll
  static void loadTarget(@TempDir Path home) throws Exception {
    CallLog.kernelWaits = new LinuxKernelWaits();
    target =
        LoadedTarget.load(
            FixtureBundle.createBundle(home, ThreadMode.SIMULATED, "sockets=simulated"));
  }

  @AfterAll
  static void closeTarget() {
    target.close();
  }

  static Stream<String> listPrograms() {
    return Stream.of(SocketPrograms.class, ChannelPrograms.class, SelectorPrograms.class)
        .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
        .filter(method -> method.getModifiers() == Modifier.PUBLIC)
        .map(method -> method.getDeclaringClass().getSimpleName() + "." + method.getName())
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("listPrograms")
  void programHasResultsOfRealLoopback(String program) throws Exception {
    String[] names = program.split("\\.");
    Method realRunner =
        Class.forName(FixtureBundle.PACKAGE + "." + names[0]).getMethod("runProgram", String.class);

    Object expected = realRunner.invoke(null, names[1]);
    Object actual = new FixtureNode(1).callMethod(target, names[0] + ".runProgram", names[1]);

    assertThat(expected.toString()).contains(": ");
    assertThat(actual.toString()).as(program).isEqualTo(expected.toString());
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("crashpoint.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("crashpoint.seedCount", 100));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomProgramHasResultsOfRealLoopback(long seed) throws Exception {
    List<String> expected = RandomSocketProgram.runProgram(seed);
    List<?> actual =
        (List<?>) new FixtureNode(1).callMethod(target, "RandomSocketProgram.runProgram", seed);

    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index))
          .as("seed %s after %s", seed, expected.subList(0, index))
          .isEqualTo(expected.get(index));
    }
    assertThat(actual).hasSameSizeAs(expected);
  }
}
