package io.crashpoint.sandbox.files;

import io.crashpoint.sandbox.runtime.Replaces;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replaces the system properties that name directories of the host with the simulated root. */
public final class DirectoryProperties {
  private static final Set<String> NAMES = Set.of("java.io.tmpdir", "user.dir", "user.home");

  private DirectoryProperties() {}

  @Replaces(System.class)
  public static @Nullable String getProperty(String name) {
    return getProperty(name, null);
  }

  @Replaces(System.class)
  public static @Nullable String getProperty(String name, @Nullable String defaultValue) {
    return NAMES.contains(name) ? "/" : System.getProperty(name, defaultValue);
  }
}
