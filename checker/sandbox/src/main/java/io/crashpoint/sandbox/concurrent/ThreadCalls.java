package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.random.SimulatedRandom;
import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.TargetLoader;
import io.crashpoint.sandbox.threads.ThreadScheduler;
import io.crashpoint.sandbox.time.ClockCalls;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Replaces the JDK methods outside {@link Thread} that block or depend on the running thread. */
public final class ThreadCalls {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private static final ClassValue<MethodHandle> STAGE_CONVERTERS =
      new ClassValue<>() {
        @Override
        protected MethodHandle computeValue(Class<?> type) {
          try {
            Class<?> future =
                Class.forName(
                    Sandbox.RELOCATION_PREFIX.replace('/', '.') + CompletableFuture.class.getName(),
                    false,
                    type.getClassLoader());
            return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                .findVirtual(type, "toCompletableFuture", MethodType.methodType(future))
                .asType(MethodType.methodType(Object.class, Object.class));
          } catch (ReflectiveOperationException exception) {
            throw Escapes.blockEscape(
                "a future of the JDK or of unmodifiedClasses is awaited; use whenComplete on it");
          }
        }
      };

  private ThreadCalls() {}

  /**
   * Returns the relocated future of {@code stage}. The interface itself is not relocated, because
   * the adapter API uses it.
   */
  public static Object toCompletableFuture(CompletionStage<?> stage) throws Throwable {
    return (Object) STAGE_CONVERTERS.get(stage.getClass()).invokeExact((Object) stage);
  }

  /** Refuses a {@code stage} whose default executor is the JVM's real common pool. */
  public static void checkDefaultExecutor(@Nullable Object stage) {
    if (stage instanceof CompletableFuture) {
      throw Escapes.blockEscape(
          "an Async method of a future of the JDK or of unmodifiedClasses is called; pass an executor");
    }
  }

  /** Has the resolution that timed waits need, and lets time pass for a thread that polls it. */
  @Replaces(System.class)
  public static long nanoTime() {
    ThreadScheduler scheduler = ThreadScheduler.findCurrent();
    if (scheduler == null) {
      return ClockCalls.nanoTime();
    }
    Sandbox.getCurrent().countClockRead();
    scheduler.chargePoll();
    return scheduler.getHost().getClockNanos();
  }

  @Replaces(System.class)
  public static long currentTimeMillis() {
    SimulatedThread.onSpinWait();
    return ClockCalls.currentTimeMillis();
  }

  @Replaces(TimeUnit.class)
  public static void sleep(TimeUnit unit, long timeout) throws InterruptedException {
    long nanos = unit.toNanos(timeout);
    if (nanos > 0) {
      SimulatedThread.sleep(nanos / NANOS_PER_MILLI, (int) (nanos % NANOS_PER_MILLI));
    }
  }

  @Replaces(TimeUnit.class)
  public static void timedJoin(TimeUnit unit, SimulatedThread thread, long timeout)
      throws InterruptedException {
    if (timeout > 0) {
      thread.join(unit.toMillis(timeout), getExcessNanos(unit, timeout));
    }
  }

  /** Returns the part of {@code timeout} beyond its whole milliseconds. */
  static int getExcessNanos(TimeUnit unit, long timeout) {
    return (int) (unit.toNanos(timeout) % NANOS_PER_MILLI);
  }

  /** A node is only ever killed, so its hooks never run. */
  @Replaces(Runtime.class)
  public static void addShutdownHook(Runtime runtime, SimulatedThread hook) {}

  @Replaces(Runtime.class)
  public static boolean removeShutdownHook(Runtime runtime, SimulatedThread hook) {
    return true;
  }

  /** Returns the binary name of the class that the calling target gets for {@code className}. */
  public static String mapClassName(String className) {
    return className.startsWith("java.")
            && Sandbox.findTargetLoader() instanceof TargetLoader loader
        ? loader.mapClassName(className)
        : className;
  }

  @Replaces(ServiceLoader.class)
  public static <T> ServiceLoader<T> load(Class<T> service) {
    return ServiceLoader.load(service, SimulatedThread.currentThread().getContextClassLoader());
  }

  /** Selects a thread's queue in a fork-join pool. */
  @Replaces(ThreadLocalRandom.class)
  public static int getProbe() {
    return SimulatedRandom.advanceProbe(SimulatedThread.currentThread().hashCode());
  }

  @SuppressWarnings("removal") // The descriptor must equal the JDK's.
  @Replaces(ThreadLocalRandom.class)
  public static void setInheritedAccessControlContext(
      SimulatedThread thread, java.security.AccessControlContext context) {}

  @Replaces(ThreadLocalRandom.class)
  public static int nextSecondarySeed() {
    return SimulatedRandom.current().nextInt() | 1 << 16;
  }

  @Replaces(ThreadLocalRandom.class)
  public static void eraseThreadLocals(SimulatedThread thread) {
    thread.locals.clear();
  }
}
