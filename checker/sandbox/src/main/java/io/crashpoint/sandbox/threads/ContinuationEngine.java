package io.crashpoint.sandbox.threads;

import io.crashpoint.sandbox.runtime.Escapes;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** Runs each thread as a {@code jdk.internal.vm.Continuation} on the simulation's own thread. */
final class ContinuationEngine implements Engine {
  /** Before this release, a continuation cannot yield while a JDK frame holds a monitor. */
  private static final int MINIMUM_JAVA_VERSION = 24;

  private static final String PACKAGE = "jdk.internal.vm";

  private final ThreadScheduler scheduler;

  /** Loaded only where {@link #isAvailable} holds. */
  private static final class Handles {
    static final MethodHandle CREATE;
    static final MethodHandle RUN;
    static final MethodHandle YIELD;

    static {
      try {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        Class<?> type = Class.forName(PACKAGE + ".Continuation");
        Class<?> scopeType = Class.forName(PACKAGE + ".ContinuationScope");
        Object scope = scopeType.getConstructor(String.class).newInstance("crashpoint");
        CREATE =
            lookup
                .unreflectConstructor(type.getConstructor(scopeType, Runnable.class))
                .bindTo(scope)
                .asType(MethodType.methodType(Object.class, Runnable.class));
        RUN =
            lookup
                .unreflect(type.getMethod("run"))
                .asType(MethodType.methodType(void.class, Object.class));
        YIELD =
            lookup
                .unreflect(type.getMethod("yield", scopeType))
                .bindTo(scope)
                .asType(MethodType.methodType(void.class));
      } catch (ReflectiveOperationException exception) {
        throw new LinkageError("this JDK's continuations have an unknown API", exception);
      }
    }
  }

  ContinuationEngine(ThreadScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Needs the JVM option {@code --add-exports=java.base/jdk.internal.vm=ALL-UNNAMED}. */
  static boolean isAvailable() {
    return Runtime.version().feature() >= MINIMUM_JAVA_VERSION
        && Object.class.getModule().isExported(PACKAGE, ContinuationEngine.class.getModule());
  }

  @Override
  public void runThreads() {
    for (ScheduledThread thread = scheduler.selectNextThread();
        thread != null;
        thread = scheduler.selectNextThread()) {
      try {
        if (thread.stack == null) {
          Runnable body = scheduler::runCurrentBody;
          thread.stack = (Object) Handles.CREATE.invokeExact(body);
        }
        Handles.RUN.invokeExact(thread.stack);
      } catch (RuntimeException | Error exception) {
        throw exception;
      } catch (Throwable exception) {
        throw new IllegalStateException(exception);
      }
    }
  }

  @Override
  public void suspendThread(ScheduledThread thread) {
    try {
      Handles.YIELD.invokeExact();
    } catch (Error error) {
      throw error;
    } catch (Throwable exception) {
      throw Escapes.blockEscape(
          "a thread blocks below a native frame (" + exception + "); run on JDK 17 instead");
    }
  }

  @Override
  public void discardStack(ScheduledThread thread) {
    thread.stack = null;
  }
}
