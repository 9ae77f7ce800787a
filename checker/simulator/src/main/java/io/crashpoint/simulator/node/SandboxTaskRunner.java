package io.crashpoint.simulator.node;

import io.crashpoint.sandbox.loops.LoopTrial;
import io.crashpoint.sandbox.runtime.ConsoleStream;
import io.crashpoint.sandbox.runtime.RunState;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.threads.SharedLocks;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.trace.Event;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of one incarnation inside the sandbox, and ends the incarnation when a task throws
 * or exceeds the loop budget.
 */
final class SandboxTaskRunner implements Scheduler.TaskRunner {
  private static final Event TIMER_FIRED = new Event.TimerFired();

  private final RunContext context;
  private final IncarnationHost host;
  private final Incarnation incarnation;
  private final LoopBudget loopBudget;
  private final RecentExceptions exceptions;
  private @Nullable Throwable runError;
  private boolean alive = true;

  SandboxTaskRunner(RunContext context, IncarnationHost host, Incarnation incarnation) {
    this.context = context;
    this.host = host;
    this.incarnation = incarnation;
    exceptions = new RecentExceptions(context);
    loopBudget = new LoopBudget(context);
  }

  @Override
  public void runTask(Runnable task) {
    Sandbox sandbox = context.sandbox();
    enterSandbox();
    try {
      task.run();
    } catch (Throwable exception) {
      reportException(Event.FailureKind.THREW, exception);
    } finally {
      endIfBudgetExceeded();
      SharedLocks.releaseAll(sandbox);
      sandbox.exitTask();
    }
    if (runError != null) {
      discardThreads();
      context.checkEscape();
      FailureClassifier.throwRunError(runError);
    }
    if (!alive && incarnation.hasTargetNode()) {
      incarnation.releaseResources();
    }
  }

  void enterSandbox() {
    context.sandbox().enterTask(incarnation, incarnation.getScheduler().getThreads());
    loopBudget.startTask();
  }

  @Override
  public void renewBudget() {
    endIfBudgetExceeded();
    enterSandbox();
  }

  /** Only a loop that repeats its state, or a recursion, is a hang. Any other ends the run. */
  private void endIfBudgetExceeded() {
    if (!alive || !context.sandbox().isBudgetExceeded()) {
      return;
    }
    LoopTrial trial = loopBudget.getTrial();
    if (trial == null) {
      endWithFailure(FailureClassifier.RECURSION);
    } else if (trial.getStatus() == LoopTrial.Status.REPEATING) {
      endWithFailure(FailureClassifier.describeEndlessLoop(trial.getLoopName()));
    } else {
      context.sandbox().getRunState().getSlowLoops().recordUndecidedTask(trial);
      context.queue().haltRun();
      alive = false;
    }
  }

  @Override
  public void handleTaskException(Throwable exception) {
    reportException(Event.FailureKind.THREW, exception);
  }

  @Override
  public void handleThreadException(String threadName, Throwable exception) {
    if (FailureClassifier.isRunError(exception)) {
      handleTaskException(exception);
    } else {
      FailureClassifier.recordUnsupportedCall(exception, context);
      exceptions.addUncaught(exception);
      host.reportException(exception);
      incarnation.writeLog("Exception in thread \"" + threadName + "\" ");
      exception.printStackTrace(ConsoleStream.getStream());
    }
  }

  @Override
  public void noteCaughtException(Throwable exception) {
    // A library that catches a lack of memory would stall, depending on the heap.
    if (exception instanceof OutOfMemoryError
        || FailureClassifier.isAdapterMismatch(exception, context.target())) {
      handleTaskException(exception);
    }
    exceptions.addCaught(exception);
    host.reportException(exception);
  }

  LoopBudget getLoopBudget() {
    return loopBudget;
  }

  RecentExceptions getExceptions() {
    return exceptions;
  }

  /** Frees the stacks of the threads. Their unwinding has no effect on the run. */
  void discardThreads() {
    ThreadScheduler threads = incarnation.getScheduler().getThreads();
    if (threads != null && threads.hasLiveThreads()) {
      Sandbox sandbox = context.sandbox();
      Object runState = sandbox.saveRunState();
      sandbox.suspendTask(new RunState(0));
      enterSandbox();
      threads.discardThreads();
      sandbox.revertRunState(runState);
    }
  }

  @Override
  public void onTimer() {
    incarnation.recordEvent(TIMER_FIRED);
  }

  void reportException(Event.FailureKind kind, Throwable exception) {
    FailureClassifier.recordUnsupportedCall(exception, context);
    if (FailureClassifier.isRunError(exception)) {
      // It is thrown after the task, so that the library can neither catch nor wrap it.
      runError = Objects.requireNonNullElse(runError, exception);
      alive = false;
    } else if (context.sandbox().isBudgetExceeded()) {
      endIfBudgetExceeded();
    } else if (alive) {
      FailureClassifier.Failure failure =
          FailureClassifier.classifyException(kind, exception, context);
      host.handleFailure(
          failure.kind(),
          FailureClassifier.isImplicit(FailureClassifier.findRootCause(exception))
              ? exceptions.addAdapterFrame(failure.cause())
              : exceptions.explainFailure(failure.cause()));
    }
  }

  @Override
  public void endWithFailure(FailureClassifier.Failure failure) {
    if (alive) {
      host.handleFailure(failure.kind(), failure.cause());
    }
  }

  /** Charges an event, a message or a storage call. */
  void chargeEvent() {
    loopBudget.chargeEvent();
  }

  void markEnded() {
    alive = false;
  }

  @Override
  public boolean isAlive() {
    return alive;
  }
}
