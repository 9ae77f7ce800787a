package io.crashpoint.sandbox.rewriting;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An adapter's exceptions from interception, read from {@value #RESOURCE_NAME}. Each value is a
 * comma-separated list of class name prefixes.
 *
 * @param unmodifiedClasses not redirected, for example a JDBC driver over native code
 * @param harmlessThreadClasses may start threads, which must not affect a run
 */
public record InterceptionPolicy(
    List<String> unmodifiedClasses, List<String> harmlessThreadClasses) {
  public static final String RESOURCE_NAME = "META-INF/crashpoint/interception.properties";

  public static InterceptionPolicy read(@Nullable InputStream resource) throws IOException {
    Properties properties = new Properties();
    if (resource != null) {
      properties.load(resource);
    }
    InterceptionPolicy policy =
        new InterceptionPolicy(
            removePrefixes(properties, "unmodifiedClasses"),
            removePrefixes(properties, "harmlessThreadClasses"));
    if (!properties.isEmpty()) {
      throw new IllegalArgumentException(
          "%s has unknown keys %s: expected unmodifiedClasses or harmlessThreadClasses"
              .formatted(RESOURCE_NAME, properties.keySet()));
    }
    return policy;
  }

  public boolean isUnmodified(String className) {
    return unmodifiedClasses.stream().anyMatch(className::startsWith);
  }

  boolean allowsThreads(String className) {
    return harmlessThreadClasses.stream().anyMatch(className::startsWith);
  }

  private static List<String> removePrefixes(Properties properties, String key) {
    String value = properties.getProperty(key, "");
    properties.remove(key);
    return Pattern.compile("[,\\s]+").splitAsStream(value).filter(text -> !text.isEmpty()).toList();
  }
}
