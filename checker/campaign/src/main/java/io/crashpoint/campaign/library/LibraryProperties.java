package io.crashpoint.campaign.library;

import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.management.ManagementFactory;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The system properties with which a user configures the library under test. */
public final class LibraryProperties {
  /** These configure the JDK or Crashpoint, and some hold the password of a proxy or key store. */
  private static final Pattern HOST_OPTION =
      Pattern.compile(
          "-D(socks|(crashpoint|java|javax|jdk|sun|com\\.sun|https?|ftp|file|user|stdout|stderr)\\.)");

  /** A build tool or an IDE passes these to its test JVM, with values that differ between runs. */
  private static final Pattern TOOL_PROPERTY =
      Pattern.compile("(org\\.gradle|surefire|maven|idea|junit|kotlinx)\\.");

  private LibraryProperties() {}

  /**
   * Returns "NAME=HASH" for each property that a finding of this JVM may need, separated by spaces.
   * A finding file is shared, so it holds no value.
   */
  public static String formatHashes() {
    return readProperties().entrySet().stream()
        .filter(entry -> !TOOL_PROPERTY.matcher(entry.getKey()).lookingAt())
        .map(
            entry ->
                URLEncoder.encode(entry.getKey(), StandardCharsets.UTF_8)
                    + "="
                    + hashValue(entry.getValue()))
        .collect(Collectors.joining(" "));
  }

  /**
   * Returns the names in a result of {@link #formatHashes} that now have another value, or none.
   */
  public static List<String> listChangedNames(String hashes) {
    List<String> names = new ArrayList<>();
    for (String entry : hashes.split(" ", -1)) {
      String[] parts = entry.split("=", 2);
      if (parts.length == 2) {
        String name = URLDecoder.decode(parts[0], StandardCharsets.UTF_8);
        String value = name.isEmpty() ? null : System.getProperty(name);
        if (value == null || !hashValue(value).equals(parts[1])) {
          names.add(name);
        }
      }
    }
    return names;
  }

  private static String hashValue(String value) {
    return HexFormat.of().toHexDigits((int) Hashing.komihash5_0().hashCharsToLong(value));
  }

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
