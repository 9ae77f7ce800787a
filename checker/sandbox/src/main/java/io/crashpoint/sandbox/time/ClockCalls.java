package io.crashpoint.sandbox.time;

import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.SandboxedProcess;
import io.crashpoint.sandbox.runtime.StaticInitializers;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Replaces the monotonic clock and the wall clock. */
public final class ClockCalls {
  /** The wall-clock time when a node's monotonic clock reads 0: 2020-09-13T12:26:40Z. */
  private static final long EPOCH_MILLIS = 1_600_000_000_000L;

  private ClockCalls() {}

  /** Returns the wall-clock time of the node of {@code environment}. */
  public static long getWallMillis(SandboxedProcess environment) {
    return EPOCH_MILLIS + environment.getTimeMillis() + environment.getWallClockOffsetMillis();
  }

  @Replaces(System.class)
  public static long currentTimeMillis() {
    SandboxedProcess environment = startClockRead();
    if (environment != null) {
      return getWallMillis(environment);
    }
    return StaticInitializers.isRunning() ? EPOCH_MILLIS : System.currentTimeMillis();
  }

  @Replaces(System.class)
  public static long nanoTime() {
    SandboxedProcess environment = startClockRead();
    if (environment != null) {
      return TimeUnit.MILLISECONDS.toNanos(environment.getTimeMillis())
          + environment.getInstantSyncCount();
    }
    return StaticInitializers.isRunning() ? 0 : System.nanoTime();
  }

  private static @Nullable SandboxedProcess startClockRead() {
    Sandbox sandbox = Sandbox.getCurrent();
    sandbox.countClockRead();
    return sandbox.getEnvironment();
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
    return system(DateCalls.systemDefault());
  }

  @Replaces(Clock.class)
  public static Clock system(ZoneId zone) {
    InstantSource source = ClockCalls::now;
    return source.withZone(zone);
  }

  @Replaces(InstantSource.class)
  public static InstantSource system() {
    return systemUTC();
  }

  @Replaces(Clock.class)
  public static Clock tickMillis(ZoneId zone) {
    return Clock.tick(system(zone), Duration.ofMillis(1));
  }

  @Replaces(Clock.class)
  public static Clock tickSeconds(ZoneId zone) {
    return Clock.tick(system(zone), Duration.ofSeconds(1));
  }

  @Replaces(Clock.class)
  public static Clock tickMinutes(ZoneId zone) {
    return Clock.tick(system(zone), Duration.ofMinutes(1));
  }
}
