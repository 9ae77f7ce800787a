package io.crashpoint.simulator.node;

import static io.crashpoint.simulator.fake.FakeRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crashpoint.model.Verdict;
import io.crashpoint.simulator.RunOutcome;
import java.nio.Buffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailureClassifierTest {
  @Test
  void failureIsNamedByItsRootCause() {
    RunOutcome outcome = reportFailure(new RuntimeException(new ArithmeticException("overflow")));

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.failureSite()).isEqualTo("ArithmeticException");
    assertThat(outcome.violation().message()).contains("overflow");
  }

  @Test
  void stackOverflowIsAHang() {
    assertThat(reportFailure(new StackOverflowError()).failureSite()).isEqualTo("loop budget");
  }

  @Test
  void missingClassIsAnErrorOfTheRun() {
    assertThatThrownBy(() -> reportFailure(new NoClassDefFoundError("Missing")))
        .hasMessageContaining("jars are incomplete");
  }

  @Test
  void gapInTheSandboxIsAnErrorThatNamesTheCall() {
    Exception unsupported = new UnsupportedOperationException();
    unsupported.setStackTrace(
        new StackTraceElement[] {
          new StackTraceElement("java.nio.channels.FileChannel", "map", null, 1)
        });
    Map<Throwable, String> callsByFailure =
        Map.of(
            unsupported,
            "FileChannel.map",
            new NoSuchMethodError(
                "'int io.crashpoint.sandbox.concurrent.SimulatedThread.activeCount()'"),
            "'int Thread.activeCount()'",
            new NoSuchFieldException("threadLocals"),
            "threadLocals",
            createCastFailure("java.util.concurrent.ExecutorService"),
            "ThreadPoolExecutor");

    callsByFailure.forEach(
        (failure, call) ->
            assertThatThrownBy(() -> reportFailure(new IllegalStateException(failure)))
                .hasMessageContainingAll("not simulated", call));
  }

  @Test
  void closedPackageIsAnErrorThatNamesItsRemedy() {
    Throwable failure =
        catchThrowable(() -> Buffer.class.getDeclaredField("address").setAccessible(true));

    assertThatThrownBy(() -> reportFailure(failure))
        .hasMessageContainingAll("java.nio.Buffer.address", "add java.nio to openPackages");
  }

  @Test
  void linkToAClosedPackageIsAnErrorThatNamesItsRemedy() {
    Error failure =
        new IllegalAccessError(
            "class app.Log (in unnamed module @0x1b6d3586) cannot access class sun.nio.ch.DirectBuffer (in module java.base) because module java.base does not export sun.nio.ch to unnamed module @0x1b6d3586");

    assertThatThrownBy(() -> reportFailure(failure))
        .hasMessageContainingAll("sun.nio.ch.DirectBuffer", "add sun.nio.ch to openPackages");
  }

  @Test
  void messageNamesTheClassesOfTheJdk() {
    Exception failure =
        new NullPointerException("Cannot invoke \"simulated.java.util.concurrent.Future.get()\"");

    assertThat(reportFailure(failure).violation().message())
        .contains("\"java.util.concurrent.Future.get()");
  }

  @Test
  void castThatFailsInARealJvmIsAViolation() {
    assertThat(reportFailure(createCastFailure("java.lang.String")).verdict())
        .isEqualTo(Verdict.VIOLATION);
  }

  private static Exception createCastFailure(String targetName) {
    return new ClassCastException(
        "class simulated.java.util.concurrent.ThreadPoolExecutor cannot be cast to class "
            + targetName);
  }

  @Test
  void failedInitializerIsAnErrorThatNamesItsCause() {
    Error error = new ExceptionInInitializerError(new IllegalAccessException("not opened"));

    assertThatThrownBy(() -> reportFailure(error))
        .hasMessageContainingAll("a static initializer", "not opened");
  }

  @Test
  void missingHostDirectoryIsAnErrorOfTheRun() {
    assertThatThrownBy(
            () -> reportFailure(new IllegalStateException(new NoSuchFileException("/tmp/spill"))))
        .hasMessageContaining("needs the host's path /tmp/spill");
    assertThat(reportFailure(new NoSuchFileException("/data/tmp/spill")).verdict())
        .isEqualTo(Verdict.VIOLATION);
  }

  @Test
  void messageIsAlwaysEncodable() {
    // The last two put a surrogate pair across the length limit, at either parity.
    String pairs = "\uD83D\uDE00".repeat(400);
    for (String text : List.of("a\uD800b", "a\uDC00", "a\0b", pairs, "a" + pairs)) {
      String message = reportFailure(new IllegalStateException(text)).violation().message();

      assertThat(StandardCharsets.UTF_8.newEncoder().canEncode(message)).isTrue();
      assertThat(message).contains("IllegalStateException").doesNotContain("\0");
    }
  }

  @Test
  void exceptionWhoseMessageThrowsIsStillAFailureOfTheLibrary() {
    RunOutcome outcome = reportFailure(new UnprintableException());

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(outcome.failureSite()).isEqualTo("UnprintableException");
  }

  @Test
  void reasonsWithOneErrorCodeHaveDifferentSites() {
    assertThat(List.of("queue is full", "write has failed"))
        .map(CodedException::new)
        .map(exception -> FailureClassifier.extractWords(exception, exception.getStackTrace()[0]))
        .containsExactly(": queue is full", ": write has failed");
  }

  @Test
  void exitStatusesOfOneMethodHaveDifferentSites() {
    StackTraceElement libraryFrame = new StackTraceElement("app.Service", "exit", null, 1);

    assertThat(List.of("the library called exit(12)", "the library called exit(13)"))
        .map(message -> FailureClassifier.extractWords(new Error(message), libraryFrame))
        .containsExactly(": the library called exit(12)", ": the library called exit(13)");
  }

  @SuppressWarnings("OverrideThrowableToString") // As an exception of SOFAJRaft does.
  private static final class CodedException extends Exception {
    private static final long serialVersionUID = 1;
    private final String reason;

    CodedException(String reason) {
      super("ERROR_TYPE_LOG");
      this.reason = reason;
    }

    @Override
    public String toString() {
      return getMessage() + ": " + reason;
    }
  }

  private static RunOutcome reportFailure(Throwable cause) {
    return runScript(
        "steps: [{write: 1}]", environment -> environment.getObserver().reportFailure(cause));
  }

  private static final class UnprintableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String getMessage() {
      throw new UnsupportedOperationException();
    }
  }
}
