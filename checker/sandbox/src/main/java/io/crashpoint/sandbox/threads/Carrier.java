package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.SandboxThread;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A platform thread that runs only while it has the turn of its simulation. */
final class Carrier {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The carriers that belong to no simulation. */
  private static final Deque<Carrier> POOL = new ConcurrentLinkedDeque<>();

  /** Links the idle carriers of a {@link CarrierGroup}. */
  @Nullable Carrier nextIdleCarrier;

  private final Thread thread;
  private volatile boolean hasTurn;
  private @Nullable Runnable task;
  private long reportedCpuNanos;

  /** Null until the thread has run for a simulation that is bound to a processor. */
  private @Nullable CpuAffinity affinity;

  /** Wraps the existing {@code thread}. */
  Carrier(Thread thread) {
    this.thread = thread;
  }

  private Carrier() {
    thread = new SandboxThread(this::runTasks, "crashpoint-simulated-thread");
    thread.setContextClassLoader(null);
  }

  /** Returns a pooled or new carrier, which waits for {@link #setTask} and its turn. */
  static Carrier acquireCarrier() {
    Carrier carrier = POOL.poll();
    if (carrier == null) {
      carrier = new Carrier();
      carrier.thread.start();
    }
    return carrier;
  }

  /** The result is the CPU time in nanoseconds that the thread has used since it left the pool. */
  long returnToPool() {
    long cpuNanos = SimulationThreads.readCpuNanos(thread) - reportedCpuNanos;
    reportedCpuNanos += cpuNanos;
    POOL.push(this);
    return cpuNanos;
  }

  Thread getThread() {
    return thread;
  }

  /** Only this carrier's thread may call it. */
  CpuAffinity getOwnAffinity() {
    if (affinity == null) {
      affinity = new CpuAffinity();
    }
    return affinity;
  }

  void setTask(Runnable task) {
    this.task = task;
  }

  /** Wakes the thread on the processor {@code cpu}. */
  void grantTurn(int cpu) {
    if (affinity != null) {
      affinity.setCpu(cpu);
    }
    hasTurn = true;
    LockSupport.unpark(thread);
  }

  void awaitTurn(Object blocker) {
    boolean interrupted = false;
    while (!hasTurn) {
      LockSupport.park(blocker);
      interrupted |= Thread.interrupted();
    }
    hasTurn = false;
    if (interrupted) {
      thread.interrupt();
    }
  }

  private void runTasks() {
    while (awaitTask()) {
      takeTask().run();
    }
  }

  private Runnable takeTask() {
    Runnable nextTask = Objects.requireNonNull(task);
    task = null;
    return nextTask;
  }

  /** Returns false if the carrier has left the pool after {@link #IDLE_TIMEOUT_NANOS}. */
  private boolean awaitTask() {
    long startNanos = System.nanoTime();
    while (!hasTurn) {
      if (System.nanoTime() - startNanos >= IDLE_TIMEOUT_NANOS && POOL.removeLastOccurrence(this)) {
        return false;
      }
      Thread.interrupted();
      LockSupport.parkNanos(POOL, IDLE_TIMEOUT_NANOS);
    }
    hasTurn = false;
    return true;
  }
}
