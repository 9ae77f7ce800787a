package io.crashpoint.campaign.library;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The system properties with which a user configures the library under test. */
public final class LibraryProperties {
  /** These configure the JDK or Crashpoint, and some hold the password of a proxy or key store. */
  private static final Pattern HOST_OPTION =
      Pattern.compile(
          "-D(socks|(crashpoint|java|javax|jdk|sun|com\\.sun|https?|ftp|file|user|stdout|stderr)\\.)");

  private LibraryProperties() {}

  /** Returns the value of each such -D option of this JVM, by the property's name. */
  public static SortedMap<String, String> readProperties() {
    SortedMap<String, String> properties = new TreeMap<>();
    for (String option : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
      if (option.startsWith("-D") && !HOST_OPTION.matcher(option).lookingAt()) {
        String[] parts = option.substring("-D".length()).split("=", 2);
        properties.put(parts[0], parts.length == 1 ? "" : parts[1]);
      }
    }
    return properties;
  }

  /** Returns the names that this JVM or {@code expected} lacks, or whose values differ. */
  public static List<String> listDifferingNames(Map<String, String> expected) {
    Map<String, String> actual = readProperties();
    return Stream.concat(expected.keySet().stream(), actual.keySet().stream())
        .distinct()
        .filter(name -> !Objects.equals(expected.get(name), actual.get(name)))
        .toList();
  }
}
