package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Sandbox;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs each thread on a pooled platform thread. Only one has the turn at any time, and it passes
 * the turn directly to its successor.
 */
final class PlatformEngine implements Engine {
  private static final boolean HAS_SEVERAL_PROCESSORS =
      Runtime.getRuntime().availableProcessors() > 1;

  /** From this time on, binding pays even for a target that switches rarely. */
  private static final long BINDING_START_NANOS = System.nanoTime() + 3_000_000_000L;

  private final ThreadScheduler scheduler;
  private final boolean bindsToCpu;
  private final Sandbox sandbox = Sandbox.getCurrent();
  private final CarrierGroup carriers = CarrierGroup.getCurrent();

  /** What the checker itself threw on a pooled thread. */
  private @Nullable Throwable failure;

  /** Null while the turn passes. */
  private volatile @Nullable Thread executingThread;

  /** {@code bindsToCpu} makes switches cheaper, but loads a native library. */
  PlatformEngine(ThreadScheduler scheduler, boolean bindsToCpu) {
    this.scheduler = scheduler;
    this.bindsToCpu = bindsToCpu;
  }

  /** Returns whether this JVM has several processors, and has made runs for some seconds. */
  static boolean isLongLived() {
    return HAS_SEVERAL_PROCESSORS && System.nanoTime() - BINDING_START_NANOS > 0;
  }

  @Nullable Thread getExecutingThread() {
    return executingThread;
  }

  @Override
  public void runThreads() {
    ScheduledThread first = scheduler.selectNextThread();
    if (first != null) {
      runThread(first);
    }
    if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      throw new IllegalStateException(failure);
    }
  }

  @Override
  public void suspendThread(ScheduledThread thread) {
    Carrier carrier = (Carrier) Objects.requireNonNull(thread.stack);
    ScheduledThread next = scheduler.selectNextThread();
    if (next != thread) {
      passTurn(next);
      awaitTurn(carrier);
    }
  }

  @Override
  public void discardStack(ScheduledThread thread) {
    runThread(thread);
  }

  /** Passes the turn from the simulation's thread to {@code thread}, and waits for its return. */
  private void runThread(ScheduledThread thread) {
    if (bindsToCpu) {
      carriers.bindToCurrentCpu();
    }
    passTurn(thread);
    awaitTurn(carriers.getSimulationCarrier());
    sandbox.addDelegatedCpuNanos(carriers.returnIdleCarriers());
  }

  private void awaitTurn(Carrier carrier) {
    carrier.awaitTurn(this);
    executingThread = carrier.getThread();
  }

  private void passTurn(@Nullable ScheduledThread next) {
    executingThread = null;
    if (next == null) {
      carriers.returnTurn();
    } else if (next.stack instanceof Carrier carrier) {
      carriers.passTurn(carrier);
    } else {
      Carrier carrier = carriers.acquireCarrier();
      carrier.setTask(() -> runBodies(carrier, next));
      carriers.passTurn(carrier);
    }
  }

  /** Runs {@code first} on {@code carrier}, and then each successor that has no stack yet. */
  private void runBodies(Carrier carrier, ScheduledThread first) {
    executingThread = Thread.currentThread();
    Sandbox.setCurrent(sandbox);
    // The JDK and exempted classes must find the resources that they would find on a continuation.
    Thread.currentThread()
        .setContextClassLoader(carriers.getSimulationCarrier().getThread().getContextClassLoader());
    ScheduledThread thread = first;
    try {
      if (bindsToCpu) {
        carriers.bindCarrier(carrier);
      }
      while (thread != null && thread.stack == null) {
        thread.stack = carrier;
        scheduler.runCurrentBody();
        thread = scheduler.selectNextThread();
      }
    } catch (Throwable exception) {
      failure = exception;
      thread = null;
    }
    Sandbox.clearCurrent();
    Thread.currentThread().setContextClassLoader(null);

    carriers.releaseCarrier(carrier);
    passTurn(thread);
  }
}
