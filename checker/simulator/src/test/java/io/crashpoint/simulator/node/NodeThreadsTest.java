package io.crashpoint.simulator.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crashpoint.model.Verdict;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.sandbox.concurrent.SimulatedLockSupport;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.scenario.setting.SwitchFilter;
import io.crashpoint.simulator.RunOutcome;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fake.FakeRuns;
import io.crashpoint.simulator.fake.FakeTarget;
import io.crashpoint.simulator.fake.ThreadedLibrary;
import io.crashpoint.simulator.recording.RunListener;
import io.crashpoint.target.Capability;
import io.crashpoint.trace.Event;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeThreadsTest {
  private static final LoadedTarget SIMULATED = loadTarget("threads=simulated");
  private static final String WAIT = "steps: [{wait: 20s}]";

  private final List<Object> log = new ArrayList<>();
  private Consumer<Object> logger = log::add;
  private Runnable afterProgram = () -> {};
  private long stepDownMillis;
  private final StringBuilder consoleText = new StringBuilder();

  @Test
  void timersFollowVirtualTime() {
    runProgram(SIMULATED, "useTimers", WAIT);

    assertThat(log).containsExactly(100L, 300L, 600L, 9L);
  }

  @Test
  void poolsLocksAndConcurrentCollectionsWork() {
    runProgram(SIMULATED, "useCollections", WAIT);

    assertThat(log).containsExactly(List.of(0, 50, 100, 100), "pool");
  }

  @Test
  void monitorsInterruptsAndThreadLocalsWork() {
    runProgram(SIMULATED, "useMonitors", WAIT);

    assertThat(log)
        .containsExactly(
            Thread.State.WAITING,
            Thread.State.BLOCKED,
            "inherited",
            "interrupted, holds true",
            "inherited");
  }

  @Test
  void busyLoopLetsTimePass() {
    assertThat(runProgram(SIMULATED, "spin", WAIT).verdict()).isEqualTo(Verdict.PASS);
    assertThat(log).containsExactly(2L);
  }

  @Test
  void parallelRunDoesNotChangeAPropertyThatTheNodeHasSet() {
    logger =
        value -> {
          log.add(value);
          if (value.equals("set")) {
            System.setProperty("fake.size", "other");
          }
        };
    runProgram(SIMULATED, "useProperty", WAIT);

    assertThat(log).containsExactly("set", "own", "cleared");
  }

  @Test
  void threadThatRetriesAFailingCallOutlastsTheFault() {
    runProgram(
        SIMULATED,
        "retryWithoutPause",
        "steps: [{wait: 500ms}, {limit_descriptors: {nodes: A, duration: 1s}}, {wait: 2s}]",
        Capability.IO_ERROR_HANDLING);
    assertThat(log).containsExactly("written");
  }

  @Test
  void threadThatPollsForAFileLetsOtherThreadsRun() {
    runProgram(SIMULATED, "pollForFile", WAIT);
    assertThat(log).containsExactly("found");
  }

  @Test
  void parallelStreamRunsOnItsCaller() {
    runProgram(SIMULATED, "streamInParallel", WAIT);
    assertThat(log).containsExactly(1, 2, 3);
  }

  @Test
  void eachIncarnationHasItsOwnStaticFields() {
    runProgram(SIMULATED, "countStarts", "steps: [{wait: 1s}, {crash: {nodes: A}}, {wait: 5s}]");

    assertThat(log).containsExactly(1L, 1L);
  }

  @Test
  void loadingAClassByNameInitializesItInEachIncarnation() {
    runProgram(SIMULATED, "loadPlugin", "steps: [{wait: 1s}, {crash: {nodes: A}}, {wait: 5s}]");

    assertThat(log).containsExactly(1L, 1L);
  }

  @Test
  void longComputationTakesLittleVirtualTime() {
    runProgram(SIMULATED, "compute", WAIT);

    assertThat(log).containsExactly(true);
  }

  @Test
  void cycleThatAnInterruptBreaksIsNoDeadlock() {
    assertThat(runProgram(SIMULATED, "interruptCycle", WAIT).verdict()).isEqualTo(Verdict.PASS);
    assertThat(log).containsExactly("resolved");
  }

  @Test
  void killRunsNoHandler() {
    runProgram(SIMULATED, "tickForever", "steps: [{wait: 2500ms}, {crash: {nodes: A}}]");

    assertThat(log).containsExactly("tick", "tick");
  }

  @Test
  void pauseStopsEveryThread() {
    runProgram(
        SIMULATED, "tickForever", "steps: [{pause: {nodes: A, duration: 5s}}, {wait: 6500ms}]");

    assertThat(log).containsExactly("tick");
  }

  @Test
  void stalledDiskSuspendsOnlyTheThreadThatSyncs() {
    runProgram(
        SIMULATED,
        "syncFile",
        "steps: [{wait: 100ms}, {stall_disk: {nodes: A, duration: 4s}}, {wait: 5s}]");

    assertThat(log).containsExactly("other thread", 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"random", "pct", "starve"})
  void preemptionExposesASharedObjectAndRepeats(String policy) {
    String yaml = "threads: {preemption: " + policy + "}\n" + WAIT;
    RunOutcome outcome = runProgram(SIMULATED, "shareChecksum", yaml);

    assertThat(Set.copyOf(log)).hasSizeGreaterThan(1);
    assertThat(runProgram(SIMULATED, "shareChecksum", yaml).statistics().getThreadSwitches())
        .isEqualTo(outcome.statistics().getThreadSwitches())
        .anyMatch(threadSwitch -> threadSwitch.site().contains("ThreadedLibrary.java:"));
  }

  @Test
  void filterRemovesEveryOtherSwitch() {
    ThreadSwitch first =
        runProgram(SIMULATED, "shareChecksum", "threads: {preemption: random}\n" + WAIT)
            .statistics()
            .getThreadSwitches()
            .get(0);
    String yaml =
        "threads: {preemption: random, kept_switches: "
            + new SwitchFilter(Set.of(first.id()))
            + "}\n";

    assertThat(runProgram(SIMULATED, "shareChecksum", yaml + WAIT).statistics().getThreadSwitches())
        .containsExactly(first);
  }

  @Test
  void withoutPreemptionAThreadRunsUntilItBlocks() {
    runProgram(SIMULATED, "shareChecksum", WAIT);

    assertThat(Set.copyOf(log)).hasSize(1);
  }

  @Test
  void synchronizedWrapperSharesItsMonitorWithTheLibrary() {
    RunOutcome outcome =
        runProgram(SIMULATED, "iterateUnderLock", "threads: {preemption: pct}\n" + WAIT);

    assertThat(outcome.statistics().getThreadSwitches()).isNotEmpty();
    assertThat(log).hasSize(100).containsOnly(true);
  }

  @Test
  void loggingIsNotPreemptedUnderARealMonitorAndGoesToTheRunsLog() {
    RunOutcome outcome =
        runProgram(
            loadTarget(
                "threads=simulated\nunmodifiedClasses="
                    + ThreadedLibrary.ExemptedLogger.class.getName()),
            "logUnderRealMonitor",
            "threads: {preemption: starve}\n" + WAIT);

    assertThat(outcome.statistics().getThreadSwitches())
        .noneMatch(threadSwitch -> threadSwitch.site().contains("getMessage"));
    assertThat(consoleText).contains("call 400", "java.lang.Exception: second");
  }

  @Test
  void concurrentMapOrdersIdentityKeysAlikeInEveryRun() {
    runProgram(SIMULATED, "orderIdentityKeys", WAIT);
    runProgram(SIMULATED, "orderIdentityKeys", WAIT);

    assertThat(log).hasSize(2).containsOnly(log.get(0));
  }

  @Test
  void waitForALockIsAViolationOnlyAfterItsOwnersTaskHasEnded() {
    RunOutcome outcome = runProgram(SIMULATED, "abandonLock", WAIT);

    assertThat(log).containsExactly("task ends");
    assertThat(outcome.violation().toString())
        .contains("deadlock: thread 'waiter' at ThreadedLibrary");
  }

  @Test
  void deadlockIsAViolationWithBothStacks() {
    RunOutcome outcome = runProgram(SIMULATED, "lockInCycle", "steps: [{wait: 10ms}]");

    assertThat(outcome.violation().toString())
        .contains("thread 'first' at ThreadedLibrary.lockMonitorFirst(ThreadedLibrary.java:")
        .contains("thread 'second' at ThreadedLibrary.lockMonitorLast(ThreadedLibrary.java:");
  }

  @ParameterizedTest
  @CsvSource({
    "retryForever, it still throws java.lang.IllegalStateException: gap in the log, retryAppend",
    "endThread, a thread ended with java.lang.IllegalStateException: missing entry, endThread",
    "throwFromFactory, a thread ended with, throwFromFactory",
    "upgradeReadLock, a lock is never released: thread, upgradeReadLock",
    "retryTwice, it threw java.lang.IllegalStateException: gap in the log, retryAppend",
    "joinForever, a future never completes: thread, joinForever"
  })
  void stallNamesALockOrAnExceptionThatStillHasAnEffect(
      String program, String message, String site) {
    // The fake node refuses every read.
    RunOutcome outcome =
        runProgram(SIMULATED, program, "steps: [settle]", Capability.LINEARIZABLE_READS);
    assertThat(outcome.violation().message()).contains(message);
    assertThat(outcome.failureSite()).endsWith(site);
  }

  @Test
  void stallHasTheSameMechanismOnAThreadOfARealPool() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    try {
      Future<RunOutcome> outcome =
          pool.submit(
              () ->
                  runProgram(
                      SIMULATED, "retryTwice", "steps: [settle]", Capability.LINEARIZABLE_READS));
      assertThat(outcome.get().failureSite()).contains("it threw").endsWith("retryAppend");
    } finally {
      pool.shutdown();
    }
  }

  @Test
  void stallNamesNoExceptionThatAnApplyFollowed() {
    RunOutcome outcome =
        runProgram(SIMULATED, "retryTwice", "steps: [{wait: 5s}]", Capability.LINEARIZABLE_READS);
    assertThat(outcome.failureSite()).isEqualTo("the cluster answered no read");
  }

  @Test
  void stallOfReplicationNamesNoExceptionThatAFollowerOutlived() {
    String steps = "steps: [{wait: 2s}, {write: 1}, {wait: 5s}]";
    stepDownMillis = 4_000;
    assertThat(runProgram(SIMULATED, "retryForever", steps).failureSite())
        .isEqualTo("the cluster saved no write: no node with the newest log campaigns");
    assertThat(runProgram(SIMULATED, "retryForever", "steps: [{wait: 7s}]").failureSite())
        .endsWith("retryAppend");
  }

  /** The fake node refuses every read with either program, so both should have one site. */
  @Test
  void stallNamesAnIncidentalExceptionBecauseOfOpenBug() {
    String steps = "steps: [settle]";
    assertThat(
            runProgram(SIMULATED, "retryOnceAndIdle", steps, Capability.LINEARIZABLE_READS)
                .failureSite())
        .isEqualTo("the cluster answered no read");
    assertThat(
            runProgram(SIMULATED, "retryForever", steps, Capability.LINEARIZABLE_READS)
                .failureSite())
        .endsWith("retryAppend");
  }

  @Test
  void stallNamesNoExceptionAfterWhichItsThreadContinued() {
    RunOutcome outcome =
        runProgram(SIMULATED, "retryOnceAndIdle", "steps: [settle]", Capability.LINEARIZABLE_READS);
    assertThat(outcome.failureSite()).isEqualTo("the cluster answered no read");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "executors", "simulated"})
  void stallAfterACaughtDeniedAccessIsAnErrorThatNamesOpenPackages(String mode) {
    LoadedTarget target = loadTarget("threads=" + mode);
    assertThat(runProgram(target, "catchDeniedAccess", WAIT).verdict()).isEqualTo(Verdict.PASS);
    assertThat(log).containsExactly("denied");

    assertThatThrownBy(
            () -> runProgram(target, "catchDeniedAccess", WAIT, Capability.LINEARIZABLE_READS))
        .hasMessageContaining("add sun.nio.ch to openPackages");
  }

  @Test
  void linkageErrorOfTheAdapterEndsTheRunAlthoughTheLibraryCatchesIt() {
    Error error = new NoSuchMethodError("saveDigest");
    error.setStackTrace(
        new StackTraceElement[] {
          new StackTraceElement(FakeTarget.class.getName(), "apply", null, 1)
        });
    logger =
        value -> {
          throw error;
        };
    assertThatThrownBy(() -> runProgram(SIMULATED, "catchCallbackError", WAIT))
        .hasMessageContaining("do not match")
        .hasMessageContaining("saveDigest");
  }

  @Test
  void nullPointerOfTheAdapterIsNotExplainedByAnExceptionThatTheLibraryCaught() {
    afterProgram =
        () -> {
          throw new NullPointerException("entry");
        };

    assertThat(runProgram(SIMULATED, "catchOwnException", WAIT).violation().message())
        .contains("thrown outside the library, at NodeThreadsTest.")
        .doesNotContain("its last exception");
  }

  @Test
  void firstExecutionOfAMethodSometimesOutlastsTwoElectionTimeouts() {
    for (int seed = 0; seed < 400 && !log.contains(true); seed++) {
      runProgram(
          SIMULATED,
          "timeFirstExecution",
          "scenario_seed: " + seed + "\nthreads: {preemption: starve}\n" + WAIT);
    }
    assertThat(log).contains(true, false);
  }

  /** The consumer stands for a class that is not rewritten, such as a logger. */
  @Test
  void escapeOfAThreadThatCaughtItsKillIsIgnored() {
    logger =
        value -> {
          try {
            SimulatedLockSupport.park();
          } catch (Error kill) {
            Sandbox.getCurrent().recordEscape("a call after the kill");
          }
        };

    RunOutcome outcome = runProgram(SIMULATED, "tickForever", "steps: [{wait: 2s}, {crash: A}]");

    assertThat(outcome.verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void threadOfALibraryThatDeclaresOnlyExecutorsIsAnEscape() {
    assertThatThrownBy(() -> runProgram(loadTarget("threads=executors"), "tickForever", WAIT))
        .hasMessageContaining("ThreadedLibrary.startThread")
        .hasMessageContaining("set threads=simulated");
  }

  private static LoadedTarget loadTarget(String policy) {
    return FakeRuns.loadTarget(policy, List.of(ThreadedLibrary.class.getNestMembers()));
  }

  private RunOutcome runProgram(
      LoadedTarget target, String program, String yaml, Capability... capabilities) {
    FakeTarget adapter =
        new FakeTarget(
            environment -> {
              try {
                target
                    .getTarget()
                    .getClass()
                    .getClassLoader()
                    .loadClass(ThreadedLibrary.class.getName())
                    .getMethod(program, Path.class, Consumer.class)
                    .invoke(null, environment.getDataDirectory(), logger);
              } catch (ReflectiveOperationException exception) {
                log.add(exception.getCause());
              }
              afterProgram.run();
              if (stepDownMillis > 0) {
                environment
                    .getProtocolExecutor()
                    .schedule(
                        () -> environment.getObserver().reportClaim(new Event.SteppedDown()),
                        stepDownMillis);
              }
            },
            capabilities);
    return Simulation.runScenario(
        target.withTarget(adapter),
        FakeRuns.createScenario(yaml),
        new RunListener() {
          @Override
          public boolean readsLog() {
            return true;
          }

          @Override
          public void onLog(long timeMicros, int node, String text) {
            consoleText.append(text);
          }
        });
  }
}
