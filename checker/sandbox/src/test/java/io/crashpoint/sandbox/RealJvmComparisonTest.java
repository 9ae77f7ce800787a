package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.sandbox.fixture.DivergingLibrary;
import io.crashpoint.sandbox.fixture.InitializingLibrary;
import io.crashpoint.sandbox.fixture.OverflowLibrary;
import io.crashpoint.sandbox.fixture.PlatformLibrary;
import io.crashpoint.sandbox.fixture.RareCallLibrary;
import io.crashpoint.sandbox.fixture.SchedulingLibrary;
import io.crashpoint.sandbox.fixture.SemanticsLibrary;
import io.crashpoint.sandbox.runtime.ThreadMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs programs on the real JDK and in the sandbox. .ci/file-calls repeats this test on JDK 25. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealJvmComparisonTest {
  private static LoadedTarget plainTarget;
  private static LoadedTarget threadedTarget;

  @BeforeAll
  static void loadTargets(@TempDir Path home) throws Exception {
    plainTarget = LoadedTarget.load(FixtureBundle.createBundle(home.resolve("plain")));
    threadedTarget =
        LoadedTarget.load(
            FixtureBundle.createBundle(home.resolve("threaded"), ThreadMode.SIMULATED));
  }

  @AfterAll
  static void closeTargets() {
    plainTarget.close();
    threadedTarget.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "overrideFileMethods",
        "overrideStreamMethods",
        "overrideStore",
        "overrideRandomAccess",
        "closeWriterAfterFailedWrite",
        "lookUpEnumConstant",
        "triggerInitializers",
        "useFailedClass",
        "readFilesInParallel",
        "getSerialVersion",
        "computeMd5",
        "filterCollections",
        "findSystemResource",
        "readFileByUrl",
        "readTimeOfLogRecord",
        "registerBean",
        "callFinalizer"
      })
  void returnsResultOfRealJvm(String methodName, @TempDir Path directory) throws Exception {
    assertResultOfRealJvm(SemanticsLibrary.class, methodName, directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "extendFileWhileInterrupted",
        "renameCurrentThread",
        "findCodeSource",
        "findParentOfCodeSource",
        "findBeanByInterface",
        "readSpecVersion",
        "readPlatformBeans",
        "readRegisteredBean",
        "readMissingAttribute",
        "testForWeakMap",
        "serializeIdentityMap",
        "compareValuesOfIdentityMap"
      })
  void returnsResultOfRealPlatform(String methodName, @TempDir Path directory) throws Exception {
    assertResultOfRealJvm(PlatformLibrary.class, methodName, directory);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "readDerivedConstant",
        "readFileNameConstant",
        "useEnumWithLogger",
        "useStateNestedInEnum",
        "registerThroughHelper",
        "useStateBesideVoidHelper",
        "useStateBesideRegistry",
        "readViewOfRegistry",
        "sortSetByCapturedRegistry",
        "initializeInterfaceOfLambda",
        "readFieldOfSubclass"
      })
  void initializesClassesOfEachNodeLikeRealJvm(String methodName, @TempDir Path home)
      throws Exception {
    Object expected = InitializingLibrary.class.getMethod(methodName).invoke(null);
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      for (int seed = 1; seed <= 2; seed++) {
        assertThat(new FixtureNode(seed).callMethod(target, "InitializingLibrary." + methodName))
            .isEqualTo(expected);
      }
    }
  }

  private static void assertResultOfRealJvm(Class<?> library, String methodName, Path directory)
      throws Exception {
    Object expected =
        library.getMethod(methodName, String.class).invoke(null, directory.toString());
    for (LoadedTarget target : List.of(plainTarget, threadedTarget)) {
      assertThat(
              new FixtureNode(1)
                  .callMethod(target, library.getSimpleName() + "." + methodName, "/"))
          .as("%s with threads=%s", methodName, target.getThreadMode())
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lockWrapperFromMethodReference",
        "sumParallelStreams",
        "waitForFractionalTimeout",
        "awaitLongerUptime",
        "yieldInFiniteLoop",
        "readClockInRemoveIf",
        "readClockInStream",
        "awaitEnqueuedReference"
      })
  void returnsResultOfRealThreads(String methodName) throws Exception {
    assertThat(new FixtureNode(1).callMethod(threadedTarget, "SchedulingLibrary." + methodName))
        .isEqualTo(SchedulingLibrary.class.getMethod(methodName).invoke(null));
  }

  @Test
  void reportsEscapeIfEnumChangesIsolatedClass(@TempDir Path home) throws Exception {
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThatThrownBy(
              () -> new FixtureNode(1).callMethod(target, "SemanticsLibrary.registerInOuterClass"))
          .hasMessageContainingAll(
              "stores a constant in " + SemanticsLibrary.class.getName(), "sharedClasses");
    }
  }

  @Test
  void reportsEscapeIfEnumStoresNameOfConstant(@TempDir Path home) throws Exception {
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThatThrownBy(
              () -> new FixtureNode(1).callMethod(target, "NameRegistryLibrary.findName"))
          .hasMessageContainingAll("NameRegistryLibrary", "sharedClasses");
    }
  }

  @Test
  void reportsEscapeIfEnumRegistersConstantOfOtherEnum(@TempDir Path home) throws Exception {
    try (LoadedTarget target =
        LoadedTarget.load(FixtureBundle.createBundle(home, ThreadMode.SIMULATED))) {
      assertThatThrownBy(
              () ->
                  new FixtureNode(1)
                      .callMethod(target, "InitializingLibrary.registerConstantOfOtherEnum"))
          .hasMessageContainingAll("InitializingLibrary$Levels", "sharedClasses");
    }
  }

  /** Each difference is a documented limit, which must be removed when its comparison passes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "compareSingletonOfEnum",
        "serializeHashMap",
        "findEqualListOfEnums",
      })
  void differsFromRealJvmAsDocumented(String methodName, @TempDir Path directory) throws Exception {
    Object expected =
        DivergingLibrary.class
            .getMethod(methodName, String.class)
            .invoke(null, directory.toString());
    Object actual =
        new FixtureNode(1).callMethod(threadedTarget, "DivergingLibrary." + methodName, "/");
    expectMismatch(methodName, actual, expected);
  }

  @Test
  void accessBeyondTheEndOfAMappedFileFaults() {
    assertThat(
            new FixtureNode(1)
                .callMethod(threadedTarget, "RareCallLibrary.accessTruncatedMapping", "/"))
        .isEqualTo("ok fault ".repeat(13));
  }

  @Test
  void endOfNodeFreesLargeStack() throws InterruptedException {
    FixtureNode node = new FixtureNode(1);
    assertThat(node.callMethod(threadedTarget, "RareCallLibrary.leaveLargeStackBlocked"))
        .isEqualTo("WAITING");
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals("crashpoint-large-stack")) {
        thread.join();
      }
    }
    assertThat(node.getLog()).isEmpty();
  }

  @Test
  void overwritesFreedBuffersWithConstant() {
    assertThat(
            new FixtureNode(1)
                .callMethod(threadedTarget, "RareCallLibrary.readFreedBuffers", new ArrayList<>()))
        .isEqualTo(Collections.nCopies(100, 0xDDDDDDDDDDDDDDDDL).toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "testForSecureDirectoryStream",
        "closeChannelOfStream",
        "closeStreamWithChannel",
        "readLinesWhileInterrupted",
        "concatenateLockedBuffer",
        "iterateLockedStack",
        "recurseOnLargeStack",
        "catchStackOverflow",
        "blockOnLargeStack",
        "copyTruncatedMapping",
        "freeSlice"
      })
  void returnsResultOfRareCall(String methodName, @TempDir Path directory) throws Exception {
    assertThat(new FixtureNode(1).callMethod(threadedTarget, "RareCallLibrary." + methodName, "/"))
        .isEqualTo(
            RareCallLibrary.class
                .getMethod(methodName, String.class)
                .invoke(null, directory.toString()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "channel",
        "methodReference",
        "channelStream",
        "channelInput",
        "channelReader",
        "scanner",
        "stream"
      })
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void awaitsConcurrentCloseOfChannel(String kind, @TempDir Path directory) throws Exception {
    assertThat(
            new FixtureNode(1)
                .callMethod(threadedTarget, "RareCallLibrary.closeConcurrently", "/", kind))
        .isEqualTo(RareCallLibrary.closeConcurrently(directory.toString(), kind));
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void closesChannelInputDuringCloseOfFile(@TempDir Path directory) throws Exception {
    assertThat(
            new FixtureNode(1)
                .callMethod(threadedTarget, "RareCallLibrary.closeInputConcurrently", "/"))
        .isEqualTo(RareCallLibrary.closeInputConcurrently(directory.toString()));
  }

  @ParameterizedTest
  @CsvSource({
    "deserializeMethodReference, InvalidObjectException",
    "listEnumKeysOfProperties, identity hash codes",
    "overflowHugeStack, stackSize"
  })
  void reportsEscapeForRareCall(String methodName, String cause) {
    assertThatThrownBy(
            () ->
                new FixtureNode(1).callMethod(threadedTarget, "RareCallLibrary." + methodName, "/"))
        .hasMessageContainingAll("escapes the simulation", cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"finally", "catch", "method", "block", "leaf", "lock", "park"})
  void stackOverflowRunsEveryHandlerAndReleasesEveryLock(String kind) {
    assertThat(
            new FixtureNode(1).callMethod(threadedTarget, "OverflowLibrary.overflowInThread", kind))
        .isEqualTo(0);
  }

  @Test
  void stackOverflowRunsEveryCatchBlock(@TempDir Path directory) throws Exception {
    assertResultOfRealJvm(OverflowLibrary.class, "countSkippedCatchBlocks", directory);
  }

  private static void expectMismatch(String methodName, Object actual, Object expected) {
    assertThatThrownBy(
            () -> assertThat(actual).isEqualTo(expected), "expected the failure of %s", methodName)
        .isInstanceOf(AssertionError.class);
  }
}
