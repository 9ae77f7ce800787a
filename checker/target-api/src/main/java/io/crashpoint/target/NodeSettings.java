package io.crashpoint.target;

import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * The settings that a scenario gives every library.
 *
 * @param snapshotChunkBytes the largest part of a snapshot in one message
 * @param snapshotIntervalEntries the number of entries after which a node takes a snapshot unasked;
 *     0 for never
 * @param library a value for every key of {@link Target#getSettingChoices}
 */
public record NodeSettings(
    long electionTimeoutMillis,
    long heartbeatIntervalMillis,
    int snapshotChunkBytes,
    int snapshotIntervalEntries,
    SortedMap<String, String> library) {
  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,9}");

  /** Returns the value of the library setting {@code name}. */
  public String getLibrarySetting(String name) {
    return Objects.requireNonNull(
        library.get(name), () -> "library setting '" + name + "' is not declared");
  }

  /** Returns the library setting {@code name} as an integer of at least {@code minimum}. */
  public int getLibraryInteger(String name, int minimum) {
    String value = getLibrarySetting(name);
    if (!INTEGER.matcher(value).matches() || Integer.parseInt(value) < minimum) {
      throw new InvalidSettingException(
          name, value, "an integer from " + minimum + " to 999999999");
    }
    return Integer.parseInt(value);
  }

  /**
   * Returns the delay that the library setting {@code name} gives in percent of the election
   * timeout.
   */
  public long getLibraryDelayNanos(String name) {
    return TimeUnit.MILLISECONDS.toNanos(electionTimeoutMillis) / 100 * getLibraryInteger(name, 0);
  }

  /** Returns the library setting {@code name} as a boolean. */
  public boolean isLibraryEnabled(String name) {
    String value = getLibrarySetting(name);
    if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
      throw new InvalidSettingException(name, value, "true or false");
    }
    return Boolean.parseBoolean(value);
  }
}
