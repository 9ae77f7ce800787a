package io.crashpoint.sandbox.runtime;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The system properties of one loaded target, which are the defaults of its nodes. A node lists the
 * same names in every JVM: those that every JDK has, the library's {@code -D} options, and those
 * that the target has set. The others can still be looked up.
 *
 * <p>A change also reaches the JVM's properties, for the JDK and for unmodified classes. No other
 * target sees it there.
 */
public final class TargetProperties extends Properties {
  private static final long serialVersionUID = 1;

  private static final List<String> STANDARD_NAMES =
      List.of(
          ("java.class.path java.class.version java.home java.library.path java.vendor"
                  + " java.specification.name java.specification.vendor java.specification.version"
                  + " java.vm.specification.name java.vm.specification.vendor"
                  + " java.vm.specification.version java.vm.name java.vm.vendor java.vm.version"
                  + " file.separator line.separator path.separator os.arch os.name")
              .split(" "));

  /**
   * These configure the JDK or Crashpoint, and some hold the password of a proxy or key store. Any
   * other name under a prefix such as "http." or "file." may be the library's.
   */
  private static final Pattern HOST_OPTION =
      Pattern.compile(
          "-D((crashpoint|java|javax|jdk|sun|com\\.sun)\\.|socks(Proxy|NonProxy)"
              + "|(https?|ftp)\\.(proxy|nonProxyHosts|auth\\.)"
              + "|(https\\.(protocols|cipherSuites)|http\\.agent|file\\.(encoding|separator)"
              + "|std(out|err)\\.encoding"
              + "|user\\.(dir|home|name|timezone|(language|country|region|script|variant)(\\.\\w+)?))(=|$))");

  /** A build tool or an IDE passes these to its test JVM, with values that differ between runs. */
  private static final Pattern TOOL_PROPERTY =
      Pattern.compile("(org\\.gradle|surefire|maven|idea|junit|kotlinx)\\.");

  /** What else the JDK, JNA and Surefire set in a test's JVM. */
  private static final Pattern TEST_JVM_PROPERTY =
      Pattern.compile(
          "(apple|jna|jnidispatch|native|os|stdin)\\..*|(line|path)\\.separator|basedir|localRepository|test");

  private static final Set<String> TEST_PROPERTY_NAMES = ConcurrentHashMap.newKeySet();

  /** The values that the JVM's properties had before any target changed them. */
  private static final Map<String, Optional<String>> ORIGINAL_VALUES = new ConcurrentHashMap<>();

  private final transient Set<String> configuredNames = ConcurrentHashMap.newKeySet();
  private final transient Set<String> removedNames = ConcurrentHashMap.newKeySet();

  private TargetProperties() {
    for (String name : System.getProperties().stringPropertyNames()) {
      Optional.ofNullable(getJvmValue(name)).ifPresent(value -> super.put(name, value));
    }
    SystemProperties.HOST_PROPERTIES.forEach(super::put);
    configuredNames.addAll(listLibraryNames());
  }

  /** Returns the names of the JVM's properties with which the user configures the library. */
  public static List<String> listLibraryNames() {
    return Stream.concat(readLibraryOptions().keySet().stream(), TEST_PROPERTY_NAMES.stream())
        .filter(name -> !isToolProperty(name) && getJvmValue(name) != null)
        .distinct()
        .toList();
  }

  /**
   * Counts the present properties as the library's. A test or its build tool sets them without a
   * {@code -D} option.
   */
  public static void addTestProperties() {
    System.getProperties().stringPropertyNames().stream()
        .filter(
            name ->
                !HOST_OPTION.matcher("-D" + name).lookingAt()
                    && !TEST_JVM_PROPERTY.matcher(name).matches())
        .forEach(TEST_PROPERTY_NAMES::add);
  }

  /** Returns the names that a node lists. */
  List<String> listNamesForNode() {
    return Stream.concat(STANDARD_NAMES.stream(), configuredNames.stream())
        .filter(name -> get(name) instanceof String)
        .toList();
  }

  /** Returns the value of each {@code -D} option that may configure the library, by its name. */
  public static SortedMap<String, String> readLibraryOptions() {
    SortedMap<String, String> properties = new TreeMap<>();
    for (String option : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
      if (option.startsWith("-D") && !HOST_OPTION.matcher(option).lookingAt()) {
        String[] parts = option.substring("-D".length()).split("=", 2);
        properties.put(parts[0], parts.length == 1 ? "" : parts[1]);
      }
    }
    return properties;
  }

  public static boolean isToolProperty(String name) {
    return TOOL_PROPERTY.matcher(name).lookingAt();
  }

  /** Returns the JVM's value of {@code name}, without the changes of any target. */
  public static @Nullable String getJvmValue(String name) {
    // A change records the original before it writes, so this order cannot miss it.
    String value = System.getProperty(name);
    return ORIGINAL_VALUES.getOrDefault(name, Optional.ofNullable(value)).orElse(null);
  }

  /** Returns the properties of the calling target. */
  static TargetProperties getCurrent() {
    return Sandbox.findTargetLoader() instanceof TargetLoader loader
        ? (TargetProperties)
            loader
                .getRegistrations()
                .computeIfAbsent(TargetProperties.class, unused -> new TargetProperties())
        : new TargetProperties();
  }

  /** Like a lookup in {@link #getCurrent}, which most targets never need to create. */
  static @Nullable String findValue(String name) {
    return Sandbox.findTargetLoader() instanceof TargetLoader loader
            && loader.getRegistrations().get(TargetProperties.class)
                instanceof Properties properties
        ? properties.getProperty(name)
        : getJvmValue(name);
  }

  @Override
  public @Nullable String getProperty(String name) {
    String value = super.getProperty(name);
    return value != null || removedNames.contains(name) ? value : getJvmValue(name);
  }

  @Override
  public synchronized @Nullable Object put(Object key, Object value) {
    if (!(key instanceof String name && value instanceof String text)) {
      return super.put(key, value);
    }
    String previous = saveOriginal(name);
    System.setProperty(name, text);
    configuredNames.add(name);
    super.put(name, text);
    return previous;
  }

  @Override
  public synchronized void putAll(Map<?, ?> entries) {
    entries.forEach(this::put);
  }

  @Override
  public synchronized @Nullable Object remove(Object key) {
    if (!(key instanceof String name)) {
      return super.remove(key);
    }
    String previous = saveOriginal(name);
    System.clearProperty(name);
    removedNames.add(name);
    super.remove(name);
    return previous;
  }

  /** Returns the value that this target has for {@code name}. */
  private @Nullable String saveOriginal(String name) {
    ORIGINAL_VALUES.computeIfAbsent(name, unused -> Optional.ofNullable(System.getProperty(name)));
    return getProperty(name);
  }
}
