package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.Rule;
import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.fake.LoopingLibrary;
import io.crashpoint.simulator.fake.SharedCounts;
import io.crashpoint.simulator.fake.SharedStateLibrary;
import io.crashpoint.simulator.fake.prometheus.OwnCursor;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each program runs in the only voter's first task, and so blocks all progress until it ends. */
class LongLoopTest {
  private static final String SMALL_BUDGET = "threads: {loop_budget: 100000000}\n";

  @ParameterizedTest
  @CsvSource({
    "none, awaitFlag",
    "executors, awaitFlag",
    "none, pollInTurn",
    "none, repeatFiniteLoops",
    "none, rewriteSameBytes",
    "simulated, rewriteSameBytes"
  })
  void taskThatRepeatsItsStateIsHung(String mode, String program) {
    RunOutcome outcome = runProgram(mode, program, "");

    assertThat(outcome.violation().rule()).isEqualTo(Rule.NODE_HUNG);
    assertThat(outcome.failureSite()).isEqualTo("endless loop in LoopingLibrary." + program);
  }

  @ParameterizedTest
  @ValueSource(strings = {"awaitFlag", "pollInTurn"})
  void threadThatRepeatsItsStateIsAStall(String program) {
    RunOutcome outcome = runProgram("simulated", program, "");

    assertThat(outcome.violation().rule()).isEqualTo(Rule.NO_PROGRESS);
    assertThat(outcome.violation().message())
        .containsPattern("a loop in LoopingLibrary." + program + ".* repeats its state");
  }

  @ParameterizedTest
  @CsvSource({
    "none, countInLocal",
    "none, countInJdk",
    "executors, awaitDeadline",
    "none, countInDirectBuffer",
    "none, countInWeakMap",
    "none, countBehindSoftReference",
    "none, countInBothHalves",
    "none, countInFileSize",
    "none, countInFilePosition",
    "simulated, drawUntilRareValue",
    "none, countAroundEqualLoops",
    "executors, countInStaticField",
    "simulated, countInThreadLocal",
    "simulated, countInJdk"
  })
  void loopWhoseStateChangesIsInconclusive(String mode, String program) {
    RunOutcome outcome = runProgram(mode, program, SMALL_BUDGET);

    assertThat(outcome.verdict())
        .as("%s: %s", program, outcome.message())
        .isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("LoopingLibrary." + program, "threads.loop_budget");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "countInSharedField",
        "countInSharedAtomic",
        "countThroughAccessor",
        "countInOwnMetric"
      })
  void loopThatAdvancesOutsideTheComparedStateIsInconclusive(String program) {
    RunOutcome outcome = runWithSharedClass(program);

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void loopThatOnlyReadsASharedCounterIsHung() {
    assertThat(runWithSharedClass("awaitSharedAtomic").violation().rule())
        .isEqualTo(Rule.NODE_HUNG);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "countInSharedArray",
        "countInSharedSingleton",
        "countInSharedQueue",
        "countInDistantObject",
        "countInEnumConstant",
        "countInEnumValues",
        "countInEnumClass"
      })
  void loopThatAdvancesInASharedObjectIsInconclusive(String program) {
    RunOutcome outcome = runWithSharedClass(SharedStateLibrary.class, program);

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "awaitSharedElement",
        "awaitEnumConstant",
        "awaitNativeMemory",
        "awaitCopiedMemory"
      })
  void loopThatOnlyReadsASharedObjectIsHung(String program) {
    assertThat(runWithSharedClass(SharedStateLibrary.class, program).violation().rule())
        .isEqualTo(Rule.NODE_HUNG);
  }

  @ParameterizedTest
  @ValueSource(strings = {"countInNativeMemory", "countThroughMethodHandle"})
  void loopThatAdvancesInNativeMemoryIsInconclusive(String program) {
    RunOutcome outcome = runWithSharedClass(SharedStateLibrary.class, program);

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void loopThatAdvancesInASharedFieldOfTheLibraryIsInconclusive() {
    RunOutcome outcome = runWithSharedClass("none", SharedStateLibrary.class, "countInStaticField");

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  /** See journal/bugs/loop-in-native-memory-is-reported-as-endless.md. */
  @Test
  void finiteLoopInCopiedMemoryIsHungBecauseOfOpenBug() {
    assertThat(
            runWithSharedClass(SharedStateLibrary.class, "countInCopiedMemory").violation().rule())
        .isEqualTo(Rule.NODE_HUNG);
  }

  /** See journal/bugs/endless-loop-with-counter-is-inconclusive.md. */
  @Test
  void endlessLoopWithACounterIsInconclusiveBecauseOfOpenBug() {
    assertThat(runProgram("none", "countInLocal", SMALL_BUDGET).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  private static RunOutcome runWithSharedClass(String program) {
    return runWithSharedClass(LoopingLibrary.class, program);
  }

  private static RunOutcome runWithSharedClass(Class<?> library, String program) {
    return runWithSharedClass("executors", library, program);
  }

  private static RunOutcome runWithSharedClass(String mode, Class<?> library, String program) {
    LoadedTarget target =
        FakeRuns.loadTarget(
            "threads=" + mode + "\nsharedClasses=" + SharedCounts.class.getName(),
            List.of(library, SharedCounts.class, OwnCursor.class, SharedStateLibrary.Cursor.class));
    FakeTarget adapter =
        new FakeTarget(environment -> callProgram(target, library, program, environment));

    return Simulation.runScenario(
        target.withTarget(adapter),
        FakeRuns.createScenario(SMALL_BUDGET + "steps: [settle, {write: 5}]"),
        RunListener.NONE);
  }

  @Test
  void endlessWritesEndAtABoundedSize() {
    RunOutcome outcome = runProgram("none", "appendForever", "");

    // The file grows, so the state never repeats, and the loop might still end.
    assertThat(outcome.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("a loop in LoopingLibrary.", "threads.loop_budget");
    // Files.write makes 128 calls for each MiB.
    assertThat(outcome.statistics().getEventCount()).isLessThan(400 * 128);
  }

  @ParameterizedTest
  @CsvSource({
    "none, sumManyNumbers",
    "simulated, advanceInSynchronizingCallee",
    "simulated, awaitMapValue",
    "simulated, awaitDeadline",
    "simulated, rereadUntilDeadline",
    "simulated, computeBesideRepeatedWaits",
    "simulated, carryValueWhileWaiting",
    "simulated, pollOftenWhileWaiting",
    "simulated, writeWhileWorkersRestart",
    "simulated, awaitManyWorkers"
  })
  void loopThatEndsPasses(String mode, String program) {
    RunOutcome outcome = runProgram(mode, program, "");

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.PASS);
  }

  @Test
  void workerKeepsUpWithTheRequestsThatItsNodeHasRead() {
    RunOutcome outcome = runProgram("simulated\nsockets=simulated", "drainRequestBacklog", "");

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.PASS);
  }

  @Test
  void largeTransferGivesASpinningThreadNoProcessor() {
    RunOutcome outcome = runProgram("simulated\nsockets=simulated", "spinWhileReceiving", "");

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.PASS);
  }

  @ParameterizedTest
  @CsvSource({
    "awaitHandoffsWithTimeout, threads that kept waking each other",
    "passTimeoutToAnotherThread, threads that kept waking each other",
    "awaitLoopWithTimeout, a loop in LoopingLibrary.advanceInSynchronizingCallee",
    "awaitBatchesWithTimeout, a loop in LoopingLibrary.countDownInCallee",
    "awaitLoopBesideEndlessLoop, a loop in LoopingLibrary.advanceInSynchronizingCallee"
  })
  void timeoutThatASlowedLoopCausesIsInconclusive(String program, String expectedCause) {
    RunOutcome outcome = runProgram("simulated", program, "");

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.violation()).isNull();
    assertThat(outcome.message()).contains("slows down " + expectedCause, "timed out");
  }

  @ParameterizedTest
  @CsvSource({
    "timeOutAfterHandoffs, NODE_FAILED",
    "failDuringHandoffs, NODE_FAILED",
    "timeOutBesideFiniteLoop, NODE_FAILED",
    "failOnlyIfBusyWaitIsSlow, NODE_FAILED",
    "awaitEndlessWorkers, NO_PROGRESS",
    "blockBesideRepeatedWaits, NO_PROGRESS"
  })
  void failureThatASlowedLoopCannotExplainIsAViolation(String program, Rule expectedRule) {
    assertThat(runProgram("simulated", program, "").violation().rule()).isEqualTo(expectedRule);
  }

  @Test
  void timeoutThatASlowedLoopCausesInARecoveryIsInconclusive() {
    RunOutcome outcome = runInRecovery("awaitLoopWithTimeout");

    assertThat(outcome.verdict()).as(outcome.toString()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(outcome.message()).contains("slows down a loop in", "during recovery");
  }

  @Test
  void failedRecoveryThatASlowedLoopCannotExplainIsAViolation() {
    assertThat(runInRecovery("timeOutBesideFiniteLoop").violation().rule())
        .isEqualTo(Rule.CANNOT_RESTART);
  }

  @Test
  void scriptedStepOutlastsALoopThatEnds() {
    RunOutcome outcome =
        runScript("simulated", "advanceInSynchronizingCallee", "steps: [{write: 5}]");

    assertThat(outcome.verdict()).as(outcome.message()).isEqualTo(Verdict.PASS);
  }

  @Test
  void budgetIsASettingAndGrowsWithTheData() {
    assertThat(runProgram("none", "sumManyNumbers", SMALL_BUDGET).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(
            runProgram("none", "sumManyNumbers", SMALL_BUDGET + "traffic: {value_bytes: 1MB}\n")
                .verdict())
        .isEqualTo(Verdict.PASS);
  }

  private static RunOutcome runProgram(String mode, String program, String settings) {
    return runScript(mode, program, settings + "steps: [settle, {write: 5}]");
  }

  private static RunOutcome runScript(String mode, String program, String yaml) {
    LoadedTarget target = FakeRuns.loadTarget("threads=" + mode, List.of(LoopingLibrary.class));
    FakeTarget adapter = new FakeTarget(environment -> callProgram(target, program, environment));
    return Simulation.runScenario(
        target.withTarget(adapter), FakeRuns.createScenario(yaml), RunListener.NONE);
  }

  private static RunOutcome runInRecovery(String program) {
    LoadedTarget target = FakeRuns.loadTarget("threads=simulated", List.of(LoopingLibrary.class));
    Target adapter =
        new ForwardingTarget(new FakeTarget()) {
          @Override
          public TargetNode startNode(NodeEnvironment environment) throws IOException {
            callProgram(target, program, environment);
            return super.startNode(environment);
          }
        };
    return Simulation.runScenario(
        target.withTarget(adapter), FakeRuns.createScenario("steps: [settle]"), RunListener.NONE);
  }

  private static void callProgram(
      LoadedTarget target, String program, NodeEnvironment environment) {
    callProgram(target, LoopingLibrary.class, program, environment);
  }

  private static void callProgram(
      LoadedTarget target, Class<?> library, String program, NodeEnvironment environment) {
    try {
      target
          .getClassLoader()
          .loadClass(library.getName())
          .getMethod(program, Path.class)
          .invoke(null, environment.getDataDirectory());
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
