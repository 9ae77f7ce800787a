package io.crashpoint.sandbox.management;

import io.crashpoint.sandbox.runtime.Escapes;
import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import io.crashpoint.sandbox.runtime.TargetLoader;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the environment variables with those that the target's jars declare. A static
 * initializer may read one for all runs, so they belong to the build and not to a scenario.
 */
public final class EnvironmentCalls {
  public static final String RESOURCE_NAME = "META-INF/crashpoint/environment.properties";

  /** These describe the checker's host, and nobody sets them to configure the target. */
  private static final Pattern HOST_VARIABLES =
      Pattern.compile(
          "HOME|PWD|TMP|TMPDIR|TEMP|USER|LOGNAME|HOSTNAME|PATH|LD_LIBRARY_PATH|SHELL|TERM|COLUMNS|LINES"
              + "|NO_COLOR|CI|TZ|LANG|(LC|XDG|_?JAVA|JDK|KUBERNETES|CRASHPOINT)_\\w+|(?i:\\w+_proxy)");

  /** Checks each name that the target asks for. */
  private static final class CheckedMap extends AbstractMap<String, String> {
    private final Map<String, String> variables;

    CheckedMap(Map<String, String> variables) {
      this.variables = variables;
    }

    @Override
    public Set<Entry<String, String>> entrySet() {
      return variables.entrySet();
    }

    @Override
    public boolean containsKey(Object name) {
      return get(name) != null;
    }

    @Override
    public @Nullable String get(Object name) {
      String value = variables.get((String) name);
      if (value == null) {
        checkUnsetOnHost((String) name);
      }
      return value;
    }
  }

  private EnvironmentCalls() {}

  @Replaces(System.class)
  public static @Nullable String getenv(String name) {
    return getenv().get(name);
  }

  @Replaces(System.class)
  public static Map<String, String> getenv() {
    return Collections.unmodifiableMap(
        new CheckedMap(
            Sandbox.findTargetLoader() instanceof TargetLoader loader
                ? loader.getEnvironmentVariables()
                : Map.of()));
  }

  /** Ignoring the host's variable would check another configuration than the user expects. */
  private static void checkUnsetOnHost(String name) {
    if (System.getenv(name) != null && !HOST_VARIABLES.matcher(name).matches()) {
      String action =
          "a read of the host's environment variable %s; unset it, or give its value in %s of a jar in adapter/"
              .formatted(name, RESOURCE_NAME);
      if (!Sandbox.isTargetRunning()) {
        throw Escapes.blockEscape(action);
      }
      Escapes.reportEscape(action);
    }
  }
}
