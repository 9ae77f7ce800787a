package io.crashpoint.sandbox.concurrent;

import io.crashpoint.sandbox.runtime.Replaces;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the system properties that name directories of the host with the simulated root. A
 * property that a process has set keeps its value there, whatever parallel runs set.
 */
public final class SystemProperties {
  private static final Set<String> DIRECTORY_NAMES =
      Set.of("java.io.tmpdir", "user.dir", "user.home");

  private SystemProperties() {}

  @Replaces(System.class)
  public static @Nullable String getProperty(String name) {
    return getProperty(name, null);
  }

  @Replaces(System.class)
  public static @Nullable String getProperty(String name, @Nullable String defaultValue) {
    // 0 disables Netty's count of direct memory, which all runs share and killed nodes never lower.
    if (name.endsWith("io.netty.maxDirectMemory")) {
      return "0";
    }
    return DIRECTORY_NAMES.contains(name)
        ? "/"
        : ProcessState.getCurrent()
            .properties
            .getOrDefault(name, System.getProperty(name, defaultValue));
  }

  /** Also sets the JVM's property, which the JDK and the initializers of shared classes read. */
  @Replaces(System.class)
  public static @Nullable String setProperty(String name, String value) {
    String previousValue = getProperty(name);
    System.setProperty(name, value);
    ProcessState.getCurrent().properties.put(name, value);
    return previousValue;
  }

  @Replaces(System.class)
  public static @Nullable String clearProperty(String name) {
    String previousValue = getProperty(name);
    System.clearProperty(name);
    ProcessState.getCurrent().properties.remove(name);
    return previousValue;
  }
}
