package io.crashpoint.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.disk.CallInterceptor;
import io.crashpoint.disk.device.DiskImage;
import io.crashpoint.disk.device.SimulatedDisk;
import io.crashpoint.sandbox.fixture.FileLibrary;
import io.crashpoint.sandbox.runtime.EscapeError;
import io.crashpoint.sandbox.runtime.LoopBudgetError;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InterceptionTest {
  private final Sandbox sandbox = Sandbox.getCurrent();
  @TempDir Path home;
  private LoadedTarget target;
  private Path dataDirectory;

  @BeforeEach
  void loadTarget() throws Exception {
    target = LoadedTarget.load(FixtureBundle.createBundle(home));
    startRun(1);
  }

  @AfterEach
  void closeTarget() {
    sandbox.exitTask();
    sandbox.resetRun();
    target.close();
  }

  private void startRun(long seed) throws IOException {
    Path root = new SimulatedDisk(DiskImage.EMPTY, CallInterceptor.NONE).getRoot();
    dataDirectory = Files.createDirectory(root.resolve("data"));
    sandbox.resetRun();
    sandbox.enterTask(FixtureBundle.createEnvironment(dataDirectory, seed));
  }

  private Object callMethod(String name, Object... arguments) throws Throwable {
    return FixtureBundle.callMethod(target, name, arguments);
  }

  private List<Object> callForList(String name, Object... arguments) throws Throwable {
    return List.copyOf((List<?>) callMethod(name, arguments));
  }

  @ParameterizedTest
  @ValueSource(strings = {"useFileMethods", "useStreams", "useMapping", "useDescriptors"})
  void matchesTheRealFileSystem(String method, @TempDir Path realDirectory) throws Throwable {
    Object expected = FileLibrary.class.getMethod(method, Path.class).invoke(null, realDirectory);
    assertThat(callMethod("FileLibrary." + method, dataDirectory)).isEqualTo(expected);
    try (Stream<Path> files = Files.list(dataDirectory)) {
      assertThat(files).hasSize(1);
    }
  }

  @Test
  void numbersTemporaryFiles() throws Throwable {
    assertThat(callForList("FileLibrary.createTemporaryFiles", dataDirectory))
        .containsExactly("part2.tmp", "part3.x");
  }

  @Test
  void readsTheNodesClock() throws Throwable {
    long millis = 1_600_000_001_234L;
    assertThat(callForList("NondeterministicLibrary.readClocks"))
        .containsExactly(1_234_000_000L, millis, millis, millis);
  }

  @Test
  void datesFollowTheNodesClock() throws Throwable {
    assertThat(callForList("NondeterministicLibrary.readDates")).containsOnly(1_600_000_001_234L);
  }

  @Test
  void storedPropertiesDependOnNeitherTheRealClockNorTheJdk() throws Throwable {
    assertThat(callForList("NondeterministicLibrary.storeProperties"))
        .containsOnly("#comment\n#Sun Sep 13 12:26:41 UTC 2020\nterm=2\nvotedFor=A\n");
  }

  @Test
  void drawsFromTheNodesRandomSource() throws Throwable {
    List<Object> first = callForList("NondeterministicLibrary.drawRandomValues");
    startRun(1);
    assertThat(callForList("NondeterministicLibrary.drawRandomValues")).isEqualTo(first);
    startRun(2);
    assertThat(callForList("NondeterministicLibrary.drawRandomValues"))
        .doesNotContainAnyElementsOf(first);
    assertThat(callMethod("NondeterministicLibrary.drawSeededValue"))
        .isEqualTo(new Random(5).nextLong());
  }

  @Test
  void repeatsHashCodesInLaterRunsAndOtherLoaders() throws Throwable {
    List<Object> first = callForList("NondeterministicLibrary.computeHashCodes");
    assertThat(first).doesNotHaveDuplicates().endsWith("DAYS".hashCode());
    startRun(2);
    assertThat(callForList("NondeterministicLibrary.computeHashCodes")).isEqualTo(first);
    closeTarget();
    loadTarget();
    assertThat(callForList("NondeterministicLibrary.computeHashCodes")).isEqualTo(first);
  }

  @Test
  void keepsTheRunsCountersAcrossAProbe() throws Throwable {
    callMethod("NondeterministicLibrary.computeHashCodes");
    Object expected = callMethod("NondeterministicLibrary.computeHashCodes");
    startRun(1);
    callMethod("NondeterministicLibrary.computeHashCodes");
    Object saved = sandbox.saveRunState();
    startRun(2);
    callMethod("NondeterministicLibrary.computeHashCodes");
    callMethod("NondeterministicLibrary.computeHashCodes");
    sandbox.restoreRunState(saved);
    assertThat(callMethod("NondeterministicLibrary.computeHashCodes")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "startThread, java.lang.Thread.start",
    "runAsync, CompletableFuture.runAsync",
    "openSelector, SelectorProvider.openSelector",
    "watchFiles, newWatchService"
  })
  void namesTheCallSiteOfAnEscape(String method, String action) {
    assertThatThrownBy(() -> callMethod("EscapingLibrary." + method))
        .isInstanceOf(EscapeError.class);
    assertThat(sandbox.getEscape())
        .contains("EscapingLibrary." + method + "(EscapingLibrary.java:", action);
  }

  @Test
  void remembersAnEscapeThatTheLibraryCaught() throws Throwable {
    callMethod("EscapingLibrary.sleepAndCatch");
    assertThat(sandbox.getEscape()).contains("Thread.sleep");
  }

  @Test
  void gapThatTheLibraryCatchesIsAnEscape() {
    Runnable task =
        () -> {
          throw new ClassCastException(
              "class io.crashpoint.disk.Channel cannot be cast to class sun.nio.ch.FileChannelImpl");
        };

    assertThatThrownBy(() -> callMethod("EscapingLibrary.runAndCatch", task))
        .isInstanceOf(EscapeError.class)
        .hasMessageContaining("FileChannelImpl");
  }

  @Test
  void failsLaterRunsAfterAnInitializerEscaped() throws Throwable {
    callMethod("EscapingLibrary.initializeClass");
    assertThat(sandbox.getEscape()).contains("<clinit>", "newCachedThreadPool");
    startRun(1);
    assertThatThrownBy(() -> target.getTarget().startNode(null)).hasMessageContaining("<clinit>");
  }

  @Test
  void allowsNamedThreadsAndGivenExecutors() throws Throwable {
    callMethod("EscapingLibrary.startHarmlessThread");
    assertThat(sandbox.getEscape()).isNull();
  }

  @Test
  void leavesTheLibrarysOwnMethodsAlone() throws Throwable {
    assertThat(callMethod("EscapingLibrary.callOwnMethodsWithJdkNames")).isEqualTo(7);
  }

  @Test
  void turnsAnExitIntoAnError() {
    assertThatThrownBy(() -> callMethod("EscapingLibrary.exitProcess"))
        .hasMessageContaining("exit(3)");
  }

  @Test
  void endsAHangThatCatchesEveryError() {
    AtomicLong iterationCount = new AtomicLong();
    Runnable body = iterationCount::incrementAndGet;
    assertThatThrownBy(() -> callMethod("LoopLibrary.loopAndCatch", body))
        .isInstanceOf(LoopBudgetError.class);
    assertThat(sandbox.isBudgetExceeded()).isTrue();
    // An iteration with one call costs 3.
    assertThat(iterationCount.get())
        .isBetween(Sandbox.BASE_BUDGET / 3, Sandbox.BASE_BUDGET / 3 + 300);
  }

  @Test
  void runsALongLoopOnlyWithAnExtendedBudget() throws Throwable {
    assertThatThrownBy(() -> callMethod("LoopLibrary.sumNumbers"))
        .isInstanceOf(LoopBudgetError.class);
    startRun(1);
    sandbox.extendBudget(20_000_000);
    assertThat(callMethod("LoopLibrary.sumNumbers")).isEqualTo(199_999_990_000_000L);
    assertThat(sandbox.isBudgetExceeded()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"partialCopy", "cachedCopies"})
  void chargesLittleForSmallCopies(String operation) throws Throwable {
    callMethod("LoopLibrary.repeatCopy", operation);
    // Each of the 512 iterations has the maximum cost of 32, and its copies add nothing.
    sandbox.chargeIterations((int) Sandbox.BASE_BUDGET - 512 * 32, 1, false);
    assertThat(sandbox.isBudgetExceeded()).isFalse();
    assertThatThrownBy(() -> sandbox.chargeIterations(1, 1, false))
        .isInstanceOf(LoopBudgetError.class);
  }

  @Test
  void chargesNothingForAStaticInitializer() throws Throwable {
    assertThat(callMethod("LoopLibrary.initializeClass")).isEqualTo(199_999_990_000_000L);
  }

  @Test
  void endsARecursionAtAFixedDepth() {
    AtomicLong depth = new AtomicLong();
    Runnable body =
        () -> {
          depth.incrementAndGet();
          sandbox.chargeEvent();
        };
    assertThatThrownBy(() -> callMethod("LoopLibrary.recurse", body))
        .isInstanceOf(LoopBudgetError.class);
    assertThat(depth).hasValue(4_096);
  }

  /** See journal/bugs/deep-recursion-is-misjudged.md. */
  @Test
  void endsAFiniteRecursionBecauseOfOpenBug() {
    AtomicLong depth = new AtomicLong();
    Runnable body =
        () -> {
          sandbox.chargeLookup();
          if (depth.incrementAndGet() == 5_500) {
            throw new IllegalStateException("the recursion has reached its end");
          }
        };
    assertThatThrownBy(() -> callMethod("LoopLibrary.recurse", body))
        .isInstanceOf(LoopBudgetError.class);
  }

  /** See journal/bugs/deep-recursion-is-misjudged.md. */
  @Test
  void recursionWithRareEventsOverflowsTheStackBecauseOfOpenBug() {
    AtomicLong depth = new AtomicLong();
    Runnable body =
        () -> {
          if (depth.incrementAndGet() % 10_000 == 0) {
            sandbox.chargeEvent();
          }
        };
    assertThatThrownBy(() -> callMethod("LoopLibrary.recurse", body))
        .isInstanceOf(StackOverflowError.class);
  }

  @Test
  void formatsWithoutTheHostsLocale() throws Throwable {
    Locale hostLocale = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("tr"));
    try {
      assertThat(callMethod("NondeterministicLibrary.formatName")).isEqualTo("0.5-index");
    } finally {
      Locale.setDefault(hostLocale);
    }
  }
}
