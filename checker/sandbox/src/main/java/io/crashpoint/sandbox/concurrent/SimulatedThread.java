package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxThread;
import io.crashpoint.sandbox.threads.LargeStack;
import io.crashpoint.sandbox.threads.ScheduledThread;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.sandbox.threads.WaitKind;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link Thread}, with the API of Java 25. A virtual thread is scheduled like any other.
 */
public class SimulatedThread implements Runnable {
  public static final int MIN_PRIORITY = Thread.MIN_PRIORITY;
  public static final int NORM_PRIORITY = Thread.NORM_PRIORITY;
  public static final int MAX_PRIORITY = Thread.MAX_PRIORITY;

  private static final int MAX_NANOS = 999_999;

  /** Null if the thread was created outside a node, and so can never start. */
  final @Nullable ScheduledThread scheduled;

  final Map<SimulatedThreadLocal.Key, @Nullable Object> locals = new LinkedHashMap<>();
  private final @Nullable Runnable task;
  private SimulatedThreadGroup group = SimulatedThreadGroup.MAIN;
  private String name;
  private int priority = NORM_PRIORITY;
  private long stackSize;
  private boolean daemon;
  private boolean virtual;
  private boolean started;
  private boolean terminated;
  private @Nullable UncaughtExceptionHandler exceptionHandler;
  private @Nullable ClassLoader contextClassLoader;

  /** Replaces {@link Thread.UncaughtExceptionHandler}. */
  @FunctionalInterface
  public interface UncaughtExceptionHandler {
    void uncaughtException(SimulatedThread thread, Throwable exception);
  }

  public SimulatedThread() {
    this((Runnable) null);
  }

  public SimulatedThread(@Nullable Runnable task) {
    this(null, task);
  }

  public SimulatedThread(@Nullable SimulatedThreadGroup group, @Nullable Runnable task) {
    this(group, task, generateName());
  }

  public SimulatedThread(String name) {
    this(null, null, name);
  }

  public SimulatedThread(@Nullable SimulatedThreadGroup group, String name) {
    this(group, null, name);
  }

  public SimulatedThread(@Nullable Runnable task, String name) {
    this(null, task, name);
  }

  public SimulatedThread(
      @Nullable SimulatedThreadGroup group, @Nullable Runnable task, String name) {
    this(group, task, name, 0);
  }

  public SimulatedThread(
      @Nullable SimulatedThreadGroup group, @Nullable Runnable task, String name, long stackSize) {
    this(group, task, name, stackSize, true);
  }

  public SimulatedThread(
      @Nullable SimulatedThreadGroup group,
      @Nullable Runnable task,
      String name,
      long stackSize,
      boolean inheritsLocals) {
    SimulatedThread parent = currentThread();
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    this.group = group == null ? parent.group : group;
    this.task = task;
    this.name = Objects.requireNonNull(name);
    this.stackSize = stackSize;
    daemon = parent.daemon;
    priority = parent.priority;
    contextClassLoader = parent.contextClassLoader;
    scheduled = scheduler == null ? null : scheduler.createThread(name);
    if (inheritsLocals) {
      SimulatedInheritableThreadLocal.inheritValues(parent.locals, locals);
    }
  }

  /** Creates the object for a thread that is already running. */
  private SimulatedThread(@Nullable ScheduledThread scheduled, String name, boolean started) {
    this.scheduled = scheduled;
    this.name = name;
    this.started = started;
    task = null;
  }

  /** Reports an escape if {@code exception} may be due to the running thread's capped stack. */
  static void checkStackOverflow(Throwable exception) {
    if (exception instanceof StackOverflowError
        && currentThread().stackSize > LargeStack.MAX_REQUESTED_BYTES) {
      Escapes.reportEscape(
          "a stack overflow in a thread whose stackSize exceeds 64 MiB; limit the recursion");
    }
  }

  static String generateName() {
    return "Thread-" + ProcessState.getCurrent().unnamedThreadCount++;
  }

  public static ThreadBuilder.OfPlatform ofPlatform() {
    return new AbstractThreadBuilder.Platform();
  }

  public static ThreadBuilder.OfVirtual ofVirtual() {
    return new AbstractThreadBuilder.Virtual();
  }

  public static SimulatedThread startVirtualThread(Runnable task) {
    return ofVirtual().start(task);
  }

  final void markVirtual() {
    virtual = true;
    daemon = true;
    priority = NORM_PRIORITY;
  }

  public final boolean isVirtual() {
    return virtual;
  }

  public static SimulatedThread currentThread() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler == null) {
      return (SimulatedThread)
          Sandbox.getCurrent()
              .getRunState()
              .getSingletons()
              .computeIfAbsent(
                  SimulatedThread.class,
                  type -> new SimulatedThread((ScheduledThread) null, "main", true));
    }
    ScheduledThread running = scheduler.getCurrentThread();
    SimulatedThread thread = (SimulatedThread) running.getLibraryThread();
    if (thread == null) {
      thread = new SimulatedThread(running, running.getName(), true);
      running.setLibraryThread(thread);
    }
    return thread;
  }

  public void start() {
    ThreadScheduler scheduler = ThreadScheduler.requireCurrent("call of java.lang.Thread.start");
    if (started) {
      throw new IllegalThreadStateException();
    } else if (scheduled == null) {
      throw Escapes.blockEscape(
          "start of a thread that a shared class created; list that class in isolatedClasses");
    }
    started = true;
    scheduled.setLibraryThread(this);
    scheduler.startThread(
        scheduled,
        stackSize > SandboxThread.DEFAULT_STACK_BYTES
            ? () ->
                LargeStack.runOnLargeStack(scheduler.getCurrentThread(), this::runToEnd, stackSize)
            : this::runToEnd);
  }

  private void runToEnd() {
    try {
      run();
    } catch (Throwable exception) {
      if (MonitorCalls.shouldSkipHandler(exception) || exception instanceof LinkageError) {
        throw exception;
      }
      getUncaughtExceptionHandler().uncaughtException(this, exception);
    } finally {
      terminated = true;
      locals.clear();
      if (ThreadScheduler.requireCurrent("the end of a thread").getHost().isAlive()) {
        MonitorCalls.enterMonitor(this);
        MonitorCalls.notifyAll(this);
        MonitorCalls.exitMonitor(this);
      }
    }
  }

  @Override
  public void run() {
    if (task != null) {
      task.run();
    }
  }

  public final void join() throws InterruptedException {
    join(0);
  }

  public final void join(long millis) throws InterruptedException {
    join(millis, 0);
  }

  public final void join(long millis, int nanos) throws InterruptedException {
    long timeoutNanos = convertTimeout(millis, nanos);
    long startNanos = ThreadCalls.nanoTime();
    MonitorCalls.enterMonitor(this);
    try {
      while (isAlive()) {
        long remainingNanos = timeoutNanos - (ThreadCalls.nanoTime() - startNanos);
        if (timeoutNanos == 0) {
          MonitorCalls.wait(this);
        } else if (remainingNanos > 0) {
          MonitorCalls.timedWait(TimeUnit.NANOSECONDS, this, remainingNanos);
        } else {
          return;
        }
      }
    } finally {
      MonitorCalls.exitMonitor(this);
    }
  }

  public final boolean join(Duration timeout) throws InterruptedException {
    if (!started) {
      throw new IllegalThreadStateException("Thread not started");
    }
    ThreadCalls.timedJoin(TimeUnit.NANOSECONDS, this, TimeUnit.NANOSECONDS.convert(timeout));
    return terminated;
  }

  public static void sleep(Duration duration) throws InterruptedException {
    if (!duration.isNegative()) {
      sleep(TimeUnit.MILLISECONDS.convert(duration), duration.toNanosPart() % (MAX_NANOS + 1));
    }
  }

  public static void sleep(long millis) throws InterruptedException {
    sleep(millis, 0);
  }

  public static void sleep(long millis, int nanos) throws InterruptedException {
    long timeoutNanos = convertTimeout(millis, nanos);
    ThreadScheduler scheduler = ThreadScheduler.requireCurrent("call of java.lang.Thread.sleep");
    if (timeoutNanos == 0) {
      scheduler.yieldProcessor();
    } else if (!scheduler.getCurrentThread().isInterrupted()) {
      scheduler.blockThread(WaitKind.INTERRUPTIBLE, timeoutNanos);
    }
    if (interrupted()) {
      throw new InterruptedException("sleep interrupted");
    }
  }

  static long convertTimeout(long millis, int nanos) {
    if (millis < 0 || nanos < 0 || nanos > MAX_NANOS) {
      throw new IllegalArgumentException("timeout value is out of range");
    }
    return Math.min(TimeUnit.MILLISECONDS.toNanos(millis), ThreadScheduler.NO_TIMEOUT) + nanos;
  }

  @SuppressWarnings("NamedLikeContextualKeyword") // The name must equal the JDK's.
  public static void yield() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.yieldProcessor();
    }
  }

  public static void onSpinWait() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.chargePoll();
    }
  }

  public void interrupt() {
    if (scheduled != null) {
      scheduled.interrupt();
    }
  }

  public boolean isInterrupted() {
    return scheduled != null && scheduled.isInterrupted();
  }

  public static boolean interrupted() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    return scheduler != null && scheduler.getCurrentThread().clearInterrupt();
  }

  public static boolean holdsLock(Object object) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    return scheduler == null || scheduler.getMonitors().isHeld(object);
  }

  public final boolean isAlive() {
    return started && !terminated;
  }

  public Thread.State getState() {
    if (!isAlive()) {
      return started ? Thread.State.TERMINATED : Thread.State.NEW;
    }
    return scheduled == null ? Thread.State.RUNNABLE : scheduled.getState();
  }

  public long getId() {
    return threadId();
  }

  public final long threadId() {
    return scheduled == null ? Integer.MAX_VALUE : scheduled.getId();
  }

  public final String getName() {
    return name;
  }

  public final void setName(String name) {
    this.name = Objects.requireNonNull(name);
    if (scheduled != null) {
      scheduled.setName(name);
    }
  }

  public final int getPriority() {
    return priority;
  }

  public final void setPriority(int priority) {
    checkPriority(priority);
    this.priority = virtual ? NORM_PRIORITY : priority;
  }

  static int checkPriority(int priority) {
    if (priority < MIN_PRIORITY || priority > MAX_PRIORITY) {
      throw new IllegalArgumentException();
    }
    return priority;
  }

  public final boolean isDaemon() {
    return daemon;
  }

  public final void setDaemon(boolean daemon) {
    if (virtual && !daemon) {
      throw new IllegalArgumentException("'false' not legal for virtual threads");
    } else if (isAlive()) {
      throw new IllegalThreadStateException();
    }
    this.daemon = daemon;
  }

  public final SimulatedThreadGroup getThreadGroup() {
    return group;
  }

  public ClassLoader getContextClassLoader() {
    return contextClassLoader == null ? ProcessState.getTargetLoader() : contextClassLoader;
  }

  public void setContextClassLoader(@Nullable ClassLoader loader) {
    contextClassLoader = loader;
  }

  public UncaughtExceptionHandler getUncaughtExceptionHandler() {
    return exceptionHandler == null ? group : exceptionHandler;
  }

  public void setUncaughtExceptionHandler(@Nullable UncaughtExceptionHandler handler) {
    exceptionHandler = handler;
  }

  public static @Nullable UncaughtExceptionHandler getDefaultUncaughtExceptionHandler() {
    return ProcessState.getCurrent().defaultExceptionHandler;
  }

  public static void setDefaultUncaughtExceptionHandler(
      @Nullable UncaughtExceptionHandler handler) {
    ProcessState.getCurrent().defaultExceptionHandler = handler;
  }

  /** Another thread's stack is empty, which {@link Thread#getStackTrace} allows. */
  public StackTraceElement[] getStackTrace() {
    return equals(currentThread())
        ? PortableStackTraces.captureThreadStack()
        : new StackTraceElement[0];
  }

  public static Map<SimulatedThread, StackTraceElement[]> getAllStackTraces() {
    return new LinkedHashMap<>(Map.of(currentThread(), currentThread().getStackTrace()));
  }

  public static void dumpStack() {}

  public final void checkAccess() {}

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return scheduled == null ? 0 : scheduled.getId();
  }

  @Override
  public String toString() {
    return "Thread[" + name + "," + priority + "," + group.getName() + "]";
  }
}
