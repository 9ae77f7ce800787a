package io.crashpoint.simulator.cluster;

import static io.crashpoint.simulator.fake.FakeRuns.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.concurrent.MonitorCalls;
import io.crashpoint.sandbox.files.FileCalls;
import io.crashpoint.scenario.config.CoverageGoal;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.TaskExecutor;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ExemptionTest {
  /** The node handles an error after 0.5 s, and throws after 60 s. */
  private static final String SCRIPT =
      "steps: [{wait: 100ms}, {crash: {nodes: A, kind: eio, at_call: 1}}, {wait: 30s}, %s, {wait: 31s}]";

  @Test
  void outlivedErrorExemptsNoOtherException() {
    RunOutcome outcome = runLateFailure("{write: 1}", error -> new IllegalStateException("bug"));

    assertThat(outcome.violation().rule()).isEqualTo(Rule.NODE_FAILED);
    assertThat(listExemptions(outcome)).isEmpty();
  }

  @Test
  void errorExemptsALateExceptionThatNamesIt() {
    assertExempt(runLateFailure("{write: 1}", UncheckedIOException::new));
    assertExempt(
        runLateFailure("{write: 1}", error -> new IllegalStateException("export: " + error)));
  }

  /** The store keeps the error until its next write, and the library only logs it. */
  @Test
  void errorThatIsCaughtAgainExemptsAStopInOtherWords() {
    assertExempt(runStopAfterCatch(error -> error, 0));
  }

  @Test
  void errorThatWasCaughtAgainLongBeforeAStopExemptsNothing() {
    assertThat(runStopAfterCatch(error -> error, 5_000).violation().rule())
        .isEqualTo(Rule.NODE_FAILED);
  }

  @Test
  void caughtErrorThatWasNotInjectedExemptsNothing() {
    assertThat(runStopAfterCatch(error -> new EOFException(), 0).violation().rule())
        .isEqualTo(Rule.NODE_FAILED);
  }

  /** The node outlives an error, and catches an exception {@code gapMillis} before it stops. */
  private static RunOutcome runStopAfterCatch(
      UnaryOperator<IOException> selectCause, long gapMillis) {
    Consumer<NodeEnvironment> export =
        environment -> {
          try {
            Files.writeString(environment.getDataDirectory().resolve("export"), "content");
          } catch (IOException error) {
            Exception caught = new Exception("background error", selectCause.apply(error));
            Runnable stop =
                () -> {
                  throw new IllegalStateException("cannot append");
                };
            TaskExecutor executor = environment.getProtocolExecutor();
            executor.schedule(() -> MonitorCalls.shouldSkipHandler(caught), 59_499 - gapMillis);
            executor.schedule(stop, 59_500);
          }
        };
    FakeTarget target =
        new FakeTarget(
            environment ->
                environment.getProtocolExecutor().schedule(() -> export.accept(environment), 500));
    return Simulation.runScenario(
        FakeRuns.loadTarget("threads=simulated", List.of()).withTarget(target),
        FakeRuns.createScenario(SCRIPT.formatted("{write: 1}")),
        RunListener.NONE);
  }

  @Test
  void errorExemptsALateExceptionWhoseSuppressedExceptionWrapsIt() {
    assertExempt(
        runLateFailure(
            "{write: 1}",
            error -> {
              RuntimeException failure = new IllegalStateException("the disk is unhealthy");
              IOException suppressed = new IOException("cannot export", error);
              suppressed.addSuppressed(failure);
              failure.addSuppressed(suppressed);
              return failure;
            }));
  }

  @Test
  void falseReturnValueExemptsOnlyALateExceptionAboutStorage() {
    String script = SCRIPT.formatted("{write: 1}");
    BooleanSupplier call = () -> FileCalls.mkdir(new File("/export"));

    assertExempt(runLateFailure(script, call, new IllegalStateException("cannot create export")));
    assertExempt(runLateFailure(script, call, new UncheckedIOException(new EOFException())));
    assertThat(runLateFailure(script, call, new IllegalStateException("bug")).violation().rule())
        .isEqualTo(Rule.NODE_FAILED);
  }

  @Test
  void failedListingOfTheRootExemptsNoUnrelatedException() {
    String script =
        "steps: [{limit_descriptors: {nodes: A, free_count: 0, duration: 1s}}, {wait: 30s}, {write: 1}, {wait: 31s}]";
    BooleanSupplier call = () -> FileCalls.list(new File("/")) != null;

    assertThat(runLateFailure(script, call, new IllegalStateException("A bug.")).verdict())
        .isEqualTo(Verdict.VIOLATION);
    assertExempt(runLateFailure(script, call, new IllegalStateException("cannot list /")));
  }

  @Test
  void limitedFreeSpaceExemptsOnlyALateExceptionAboutStorage() {
    String script =
        "steps: [{limit_disk: {nodes: A, free_bytes: 1MB, duration: 1s}}, {wait: 30s}, {write: 1}, {wait: 31s}]";
    BooleanSupplier call = () -> FileCalls.getUsableSpace(new File("/")) > 1 << 30;

    assertExempt(runLateFailure(script, call, new IllegalStateException("Disk nearly full")));
    assertThat(runLateFailure(script, call, new NullPointerException()).violation().rule())
        .isEqualTo(Rule.NODE_FAILED);
  }

  @Test
  void returnValueOfAnotherFailureExemptsNothing() {
    RunOutcome outcome =
        runLateFailure(
            "{write: 1}",
            error -> {
              assertThat(FileCalls.mkdir(new File("/missing/export"))).isFalse();
              assertThat(FileCalls.getUsableSpace(new File("/"))).isPositive();
              return new IllegalStateException("bug");
            });

    assertThat(outcome.violation().message()).contains("IllegalStateException: bug");
  }

  @Test
  void errorExemptsAnyExceptionUntilTheNodeWorksAgain() {
    assertExempt(
        runLateFailure("{wait: 1ms}", error -> new IllegalStateException("the log is closed")));
  }

  @Test
  void powerLossThatDamagesNothingExemptsNothing() {
    Set<Integer> startedNodes = new HashSet<>();
    RunOutcome outcome =
        runScript(
            "disk: {model: corrupt}\nsteps: [{write: 1}, {crash: {nodes: A, loss: all}}]",
            environment -> {
              if (!startedNodes.add(environment.getNodeId())) {
                throw new IllegalStateException("bug");
              }
            });

    assertThat(outcome.verdict()).isEqualTo(Verdict.VIOLATION);
  }

  @Test
  void damageExemptsAFailedRestart() {
    RunOutcome outcome =
        runScript(
            "disk: {model: corrupt}\nsteps: [{write: 1}, {crash: {nodes: A, loss: zero-sector}}]");

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
    assertThat(listExemptions(outcome)).containsExactly(CoverageGoal.EXCUSED_BY_DAMAGE);
  }

  @Test
  void falseReturnValueExemptsNoWordThatOnlyContainsAStorageTerm() {
    BooleanSupplier call = () -> FileCalls.mkdir(new File("/export"));

    for (String message :
        List.of("unknown namespace", "no exporter", "resync failed", "log sync failed")) {
      assertThat(
              runLateFailure(
                      SCRIPT.formatted("{write: 1}"), call, new IllegalStateException(message))
                  .verdict())
          .isEqualTo(Verdict.VIOLATION);
    }
  }

  @Test
  void onlyItsRemainderEndsTheExemptionOfAShortWrite() {
    assertExempt(runShortWrite(header -> ByteBuffer.allocate(100)));
    assertThat(runShortWrite(header -> header).verdict()).isEqualTo(Verdict.VIOLATION);
  }

  /** The node throws after a short write of a header, and one more write. */
  private static RunOutcome runShortWrite(UnaryOperator<ByteBuffer> selectNextBuffer) {
    return runScript(
        "steps: [{wait: 100ms}, {crash: {nodes: A, kind: short-write, at_call: 1}}, {wait: 1s}]",
        environment ->
            environment
                .getProtocolExecutor()
                .schedule(
                    () -> {
                      try (FileChannel channel =
                          FileChannel.open(
                              environment.getDataDirectory().resolve("export"),
                              StandardOpenOption.CREATE,
                              StandardOpenOption.WRITE)) {
                        ByteBuffer header = ByteBuffer.allocate(16);
                        if (channel.write(header) < header.capacity()) {
                          channel.write(selectNextBuffer.apply(header));
                          throw new IllegalStateException("bytes are missing");
                        }
                      } catch (IOException exception) {
                        throw new UncheckedIOException(exception);
                      }
                    },
                    500));
  }

  private static void assertExempt(RunOutcome outcome) {
    assertThat(outcome.verdict()).as("%s", outcome.violation()).isEqualTo(Verdict.PASS);
    assertThat(listExemptions(outcome)).containsExactly(CoverageGoal.EXCUSED_BY_INJECTED_ERROR);
  }

  private static List<CoverageGoal> listExemptions(RunOutcome outcome) {
    return Arrays.stream(CoverageGoal.values())
        .filter(CoverageGoal::isExemption)
        .filter(exemption -> (outcome.statistics().getGoals() & exemption.getBit()) != 0)
        .toList();
  }

  private static RunOutcome runLateFailure(
      String middleStep, Function<IOException, RuntimeException> createFailure) {
    return runScript(
        SCRIPT.formatted(middleStep),
        environment ->
            environment
                .getProtocolExecutor()
                .schedule(() -> exportFile(environment, createFailure), 500));
  }

  /** The node throws after 60 s if {@code fileCall} returns false after 0.5 s. */
  private static RunOutcome runLateFailure(
      String script, BooleanSupplier fileCall, RuntimeException exception) {
    Runnable failure =
        () -> {
          throw exception;
        };
    return runScript(
        script,
        environment -> {
          TaskExecutor executor = environment.getProtocolExecutor();
          executor.schedule(
              () -> {
                if (!fileCall.getAsBoolean()) {
                  executor.schedule(failure, 59_500);
                }
              },
              500);
        });
  }

  private static void exportFile(
      NodeEnvironment environment, Function<IOException, RuntimeException> createFailure) {
    try {
      Files.writeString(environment.getDataDirectory().resolve("export"), "content");
    } catch (IOException error) {
      environment
          .getProtocolExecutor()
          .schedule(
              () -> {
                throw createFailure.apply(error);
              },
              59_500);
    }
  }
}
