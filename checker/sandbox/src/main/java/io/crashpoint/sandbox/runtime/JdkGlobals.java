package io.crashpoint.sandbox.runtime;

import java.io.InputStream;
import java.io.PrintStream;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The static state of the JDK that a target can change. Each incarnation of a threaded target has
 * its own instance, and each run of any other target.
 */
public final class JdkGlobals {
  /**
   * Omits the preemption points that an earlier iteration has had too. A loop then has those of its
   * longest iteration, whatever the number of {@code -D} options, and they resume after a break.
   */
  public static final class PropertyLoop {
    private long pointCount;
    private long maxPointCount;

    void startIteration() {
      maxPointCount = Math.max(maxPointCount, pointCount);
      pointCount = 0;
    }

    /** Counts a preemption point, and returns whether it is offered. */
    public boolean admitPoint() {
      return ++pointCount > maxPointCount;
    }
  }

  /** Null until the target changes a system property, or asks for all of them. */
  @Nullable Properties properties;

  /** The names that were set or cleared, even if to their initial values. */
  final Set<String> assignedPropertyNames = new HashSet<>();

  /** The content of {@link #properties} at its creation. */
  @Nullable Properties initialProperties;

  /** In a shared static initializer, the state of the code that has triggered it. */
  @Nullable JdkGlobals callerGlobals;

  /**
   * The loop over the properties that the running thread may be in. An event or a suspension clears
   * this.
   */
  public @Nullable PropertyLoop propertyLoop;

  /** The name of the only thread of a target without threads. */
  String threadName = "main";

  Locale locale = Locale.US;
  Locale displayLocale = Locale.US;
  Locale formatLocale = Locale.US;
  @Nullable InputStream input;
  @Nullable PrintStream output;
  @Nullable PrintStream errorOutput;
  private @Nullable TimeZone timeZone;
  private final Map<Class<?>, Object> registrations = new HashMap<>();

  public static JdkGlobals getCurrent() {
    Sandbox sandbox = Sandbox.getCurrent();
    NodeProcess process = sandbox.getProcess();
    return process == null ? sandbox.getRunState().globals : process.getGlobals();
  }

  /** Returns, by type, the factories and filters that a JVM accepts only once. */
  public Map<Class<?>, Object> getRegistrations() {
    return registrations;
  }

  public TimeZone getTimeZone() {
    return timeZone == null ? TimeZone.getTimeZone(ZoneOffset.UTC) : (TimeZone) timeZone.clone();
  }

  public ZoneId getZoneId() {
    return timeZone == null ? ZoneOffset.UTC : timeZone.toZoneId();
  }

  /** A null {@code zone} restores UTC. */
  public void setTimeZone(@Nullable TimeZone zone) {
    timeZone = zone == null ? null : (TimeZone) zone.clone();
  }
}
