package io.crashpoint.campaign.library;

import com.dynatrace.hash4j.hashing.Hashing;
import io.crashpoint.sandbox.runtime.TargetProperties;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** The system properties with which a user configures the library under test. */
public final class LibraryProperties {
  private static final Map<String, List<String>> UNNAMED_OPTIONS_BY_BUILD =
      new ConcurrentHashMap<>();

  private LibraryProperties() {}

  /** Returns the names in {@link #formatHashes} for which {@link #isNamedIn} is false. */
  public static List<String> listUnnamedOptions(Build build) {
    return UNNAMED_OPTIONS_BY_BUILD.computeIfAbsent(
        build.id(),
        id ->
            readProperties().keySet().stream()
                .filter(name -> !TargetProperties.isToolProperty(name))
                .filter(name -> !isNamedIn(build.bundle().listAllJars(), name))
                .toList());
  }

  /**
   * Returns {@code neededNames} and the options that {@code build} names. A later build may read
   * those by a computed name.
   */
  static List<String> addNamedOptions(Build build, List<String> neededNames) {
    List<String> unnamedOptions = listUnnamedOptions(build);
    return readProperties().keySet().stream()
        .filter(name -> !TargetProperties.isToolProperty(name))
        .filter(name -> neededNames.contains(name) || !unnamedOptions.contains(name))
        .toList();
  }

  static String formatNames(List<String> names) {
    return names.stream()
        .map(name -> URLEncoder.encode(name, StandardCharsets.UTF_8))
        .collect(Collectors.joining(" "));
  }

  /** Returns the names under {@link Build#NEEDED_PROPERTIES_KEY} in a finding's {@code header}. */
  public static List<String> listNeededNames(Map<String, String> header) {
    return Stream.of(header.getOrDefault(Build.NEEDED_PROPERTIES_KEY, "").split(" ", -1))
        .filter(name -> !name.isEmpty())
        .map(name -> URLDecoder.decode(name, StandardCharsets.UTF_8))
        .toList();
  }

  /**
   * Returns "NAME=HASH" for each property that a finding of this JVM may need, separated by spaces.
   * A finding file is shared, so it holds no value.
   */
  public static String formatHashes() {
    return readProperties().entrySet().stream()
        .filter(entry -> !TargetProperties.isToolProperty(entry.getKey()))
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
        String value = name.isEmpty() ? null : TargetProperties.getJvmValue(name);
        if (value == null || !hashValue(value).equals(parts[1])) {
          names.add(name);
        }
      }
    }
    return names;
  }

  /**
   * Returns whether a file in {@code jars} has the text {@code name}, or parts from which a class
   * may compose it: a prefix such as "raft.", or both "raft" and the rest of the name.
   */
  public static boolean isNamedIn(List<Path> jars, String name) {
    List<String> texts = new ArrayList<>(List.of(name));
    for (int index = name.indexOf('.'); index >= 0; index = name.indexOf('.', index + 1)) {
      String prefix = name.substring(0, index + 1);
      // A concatenation marks each argument with the byte 1.
      texts.addAll(List.of(encodeConstant(prefix), prefix + "\1", prefix + "%"));
      String rest = name.substring(index + 1);
      if (containsAnyText(jars, List.of(encodeConstant(name.substring(0, index))))
          && containsAnyText(jars, List.of(encodeConstant(rest), "." + rest))) {
        return true;
      }
    }
    return containsAnyText(jars, texts);
  }

  /** In a class file, a constant follows its length. */
  private static String encodeConstant(String text) {
    return "\0" + (char) text.length() + text;
  }

  private static boolean containsAnyText(List<Path> jars, List<String> texts) {
    List<String> patterns =
        texts.stream().map(text -> decodeBytes(text.getBytes(StandardCharsets.UTF_8))).toList();
    for (Path jar : jars) {
      try (ZipFile file = new ZipFile(jar.toFile())) {
        for (ZipEntry entry : file.stream().toList()) {
          if (patterns.stream()
              .anyMatch(decodeBytes(file.getInputStream(entry).readAllBytes())::contains)) {
            return true;
          }
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return false;
  }

  private static String decodeBytes(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  private static String hashValue(String value) {
    return HexFormat.of().toHexDigits((int) Hashing.komihash5_0().hashCharsToLong(value));
  }

  /** Returns the value of each such -D option of this JVM, by the property's name. */
  public static SortedMap<String, String> readProperties() {
    return TargetProperties.readLibraryOptions();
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
