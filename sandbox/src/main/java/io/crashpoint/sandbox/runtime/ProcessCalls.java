package io.crashpoint.sandbox.runtime;

import io.crashpoint.sandbox.Sandbox;
import io.crashpoint.target.NodeEnvironment;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;

/** Replaces the clocks and the other properties of the process. */
public final class ProcessCalls {
  /** The wall-clock time when a node's monotonic clock reads 0: 2020-09-13T12:26:40Z. */
  private static final long EPOCH_MILLIS = 1_600_000_000_000L;

  private static final int PROCESSOR_COUNT = 4;

  private ProcessCalls() {}

  @Replaces(System.class)
  public static long currentTimeMillis() {
    NodeEnvironment environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null) {
      return EPOCH_MILLIS + environment.getTimeMillis();
    }
    return StaticInitializers.isRunning() ? EPOCH_MILLIS : System.currentTimeMillis();
  }

  @Replaces(System.class)
  public static long nanoTime() {
    NodeEnvironment environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null) {
      return TimeUnit.MILLISECONDS.toNanos(environment.getTimeMillis());
    }
    return StaticInitializers.isRunning() ? 0 : System.nanoTime();
  }

  @Replaces(Instant.class)
  public static Instant now() {
    return Instant.ofEpochMilli(currentTimeMillis());
  }

  @Replaces(Clock.class)
  public static Clock systemUTC() {
    return system(ZoneOffset.UTC);
  }

  @Replaces(Clock.class)
  public static Clock systemDefaultZone() {
    return systemUTC();
  }

  @Replaces(Clock.class)
  public static Clock system(ZoneId zone) {
    InstantSource source = ProcessCalls::now;
    return source.withZone(zone);
  }

  @Replaces(Runtime.class)
  public static int availableProcessors(Runtime runtime) {
    return PROCESSOR_COUNT;
  }

  /** Stops the node instead of the checker. */
  @Replaces(System.class)
  public static void exit(int status) {
    Error error = new Error("the library called exit(" + status + ")");
    NodeEnvironment environment = Sandbox.getCurrent().getEnvironment();
    if (environment != null) {
      environment.getObserver().reportFailure(error);
    }
    throw error;
  }

  @Replaces(Runtime.class)
  public static void exit(Runtime runtime, int status) {
    exit(status);
  }

  @Replaces(Runtime.class)
  public static void halt(Runtime runtime, int status) {
    exit(status);
  }
}
