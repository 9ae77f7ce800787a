package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.UnsupportedCalls;
import io.crashpoint.sandbox.threads.SharedLocks;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Replaces the monitor instructions, {@code wait} and {@code notify}, and guards handlers. */
public final class MonitorCalls {
  private static final Set<String> SYNCHRONIZED_ITERATOR_METHODS =
      Set.of("next", "previous", "add", "set", "remove", "forEachRemaining");

  private MonitorCalls() {}

  public static void enterMonitor(Object object) {
    Objects.requireNonNull(object);
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.getMonitors().enterMonitor(object);
    }
  }

  public static void exitMonitor(Object object) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.getMonitors().exitMonitor(object);
    }
  }

  /** For a handler that is not rewritten: a killed platform thread must wake no other thread. */
  public static void exitMonitorUnlessKilled(Object object) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null && scheduler.getHost().isAlive()) {
      scheduler.getMonitors().exitMonitor(object);
    }
  }

  /** Waits until no other thread holds {@code receiver}, if that is a {@link StringBuffer}. */
  public static void awaitStringBuffer(@Nullable Object receiver) {
    if (receiver instanceof StringBuffer) {
      enterMonitor(receiver);
      exitMonitor(receiver);
    }
  }

  /** Returns a {@code type} that calls {@code iterator} with the monitor of {@code collection}. */
  @SuppressWarnings("ReferenceEquality")
  public static Object synchronizeIterator(Object iterator, Object collection, Class<?> type) {
    return Proxy.newProxyInstance(
        MonitorCalls.class.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          boolean isSynchronized = SYNCHRONIZED_ITERATOR_METHODS.contains(method.getName());
          if (isSynchronized) {
            enterMonitor(collection);
          }
          try {
            return switch (method.getName()) {
              case "equals" -> proxy == arguments[0];
              case "hashCode" -> 0;
              default -> method.invoke(iterator, arguments);
            };
          } catch (InvocationTargetException exception) {
            throw exception.getTargetException();
          } finally {
            if (isSynchronized) {
              exitMonitor(collection);
            }
          }
        });
  }

  /** Enters a monitor in a class whose static fields parallel simulations share. */
  public static void enterSharedMonitor(Object object) {
    enterMonitor(object);
    SharedLocks.lockObject(Sandbox.getCurrent(), object);
  }

  public static void exitSharedMonitor(Object object) {
    SharedLocks.unlockObject(Sandbox.getCurrent(), object);
    exitMonitor(object);
  }

  @Replaces(Object.class)
  public static void wait(Object object) throws InterruptedException {
    wait(object, 0, 0);
  }

  @Replaces(Object.class)
  public static void wait(Object object, long millis) throws InterruptedException {
    wait(object, millis, 0);
  }

  @Replaces(Object.class)
  public static void wait(Object object, long millis, int nanos) throws InterruptedException {
    long timeoutNanos = SimulatedThread.convertTimeout(millis, nanos);
    ThreadScheduler.requireCurrent("call of java.lang.Object.wait")
        .getMonitors()
        .awaitNotification(object, timeoutNanos == 0 ? ThreadScheduler.NO_TIMEOUT : timeoutNanos);
  }

  @Replaces(TimeUnit.class)
  public static void timedWait(TimeUnit unit, Object object, long timeout)
      throws InterruptedException {
    if (timeout > 0) {
      wait(object, unit.toMillis(timeout), ThreadCalls.getExcessNanos(unit, timeout));
    }
  }

  @Replaces(Object.class)
  public static void notify(Object object) {
    notifyWaiters(object, 1);
  }

  @Replaces(Object.class)
  public static void notifyAll(Object object) {
    notifyWaiters(object, Integer.MAX_VALUE);
  }

  private static void notifyWaiters(Object object, int maxCount) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler != null) {
      scheduler.getMonitors().notifyWaiters(object, maxCount);
    }
  }

  /** Begins each method that calls {@link #shouldSkipHandler}, and so links this class early. */
  public static void reserveStack() {
    UnsupportedCalls.reserveStack();
  }

  /**
   * Called at the start of every exception handler; returns true if the node has ended. It also
   * sees the errors that must end the run, which a future or a catch block would hide.
   */
  public static boolean shouldSkipHandler(Throwable exception) {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    UnsupportedCalls.checkCaught(exception);
    try {
      SimulatedThread.checkStackOverflow(exception);
      if (scheduler != null && UnsupportedCalls.isOutOfMemory(exception)) {
        scheduler.getHost().reportUncaughtException("", exception);
      }
      if (scheduler != null) {
        scheduler.getHost().noteCaughtException(exception);
      }
    } catch (StackOverflowError overflow) {
      // A first call loads classes, which can exceed the reserve. The handler must still run.
    }
    return scheduler != null && !scheduler.getHost().isAlive();
  }
}
