package io.crashpoint.sandbox.runtime;

import java.util.AbstractCollection;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the system properties. A node changes only its {@link JdkGlobals}. Code outside a node,
 * such as the adapter's constructor, changes the {@link TargetProperties}.
 */
public final class SystemProperties {
  /**
   * The directories of the host become the simulated root. Its user, kernel, charset, locale and
   * zone are fixed, and its JDK has a constant update number.
   */
  static final Map<String, String> HOST_PROPERTIES =
      Map.of(
          "java.io.tmpdir",
          "/",
          "user.dir",
          "/",
          "user.home",
          "/",
          "java.version",
          Runtime.version().feature() + ".0.1",
          "file.encoding",
          "UTF-8",
          "user.name",
          "crashpoint",
          "os.version",
          "6.1.0",
          "user.language",
          "en",
          "user.country",
          "US",
          "user.timezone",
          "UTC");

  /** A copy of the {@link TargetProperties}, in which their unlisted names can be looked up. */
  @SuppressWarnings(
      "UnsynchronizedOverridesSynchronized") // Properties is backed by a concurrent map.
  private static final class ProcessProperties extends Properties {
    private static final long serialVersionUID = 1;
    private final transient Properties targetProperties;
    private final transient Set<String> listedNames;
    private final transient Set<String> assignedNames;
    private transient boolean isCleared;

    /** The unlisted names that were removed. A clone shares the set, so a removal copies it. */
    private transient Set<Object> removedNames = Set.of();

    ProcessProperties(TargetProperties targetProperties, Set<String> assignedNames) {
      this.targetProperties = targetProperties;
      this.assignedNames = assignedNames;
      SortedMap<String, String> values = new TreeMap<>(HOST_PROPERTIES);
      targetProperties
          .listNamesForNode()
          .forEach(name -> values.putIfAbsent(name, targetProperties.getProperty(name)));
      values.forEach(this::setProperty);
      listedNames = values.keySet();
    }

    @Override
    public @Nullable String getProperty(String name) {
      String value = super.getProperty(name);
      return value == null ? findUnlistedValue(name) : value;
    }

    @Override
    public @Nullable Object get(Object key) {
      Object value = super.get(key);
      return value == null && key instanceof String name ? findUnlistedValue(name) : value;
    }

    @Override
    public @Nullable Object getOrDefault(Object key, @Nullable Object defaultValue) {
      Object value = get(key);
      return value == null ? defaultValue : value;
    }

    @Override
    public boolean containsKey(Object key) {
      return get(key) != null;
    }

    private @Nullable String findUnlistedValue(String name) {
      return isCleared
              || removedNames.contains(name)
              || listedNames.contains(name)
              || assignedNames.contains(name)
          ? null
          : targetProperties.getProperty(name);
    }

    @Override
    public synchronized @Nullable Object putIfAbsent(Object key, Object value) {
      Object oldValue = get(key);
      return oldValue == null ? super.putIfAbsent(key, value) : oldValue;
    }

    @Override
    public synchronized @Nullable Object remove(Object key) {
      Object oldValue = get(key);
      super.remove(key);
      if (containsKey(key)) {
        removedNames = new HashSet<>(removedNames);
        removedNames.add(key);
      }
      return oldValue;
    }

    @Override
    public synchronized void clear() {
      isCleared = true;
      super.clear();
    }

    /** A deserialized instance would lack the transient fields. */
    private Object writeReplace() {
      Properties copy = new Properties();
      copy.putAll(this);
      return copy;
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return wrapSet(super.entrySet());
    }

    @Override
    public Set<Object> keySet() {
      return wrapSet(super.keySet());
    }

    @Override
    public Set<String> stringPropertyNames() {
      return wrapSet(super.stringPropertyNames());
    }

    @Override
    public Collection<Object> values() {
      return wrapCollection(super.values());
    }

    @Override
    public synchronized Enumeration<Object> keys() {
      return Collections.enumeration(keySet());
    }

    @Override
    public synchronized Enumeration<Object> elements() {
      return Collections.enumeration(values());
    }

    @Override
    public Enumeration<?> propertyNames() {
      return Collections.enumeration(wrapCollection(Collections.list(super.propertyNames())));
    }

    /** Takes no monitor, since {@code action} may be suspended while another thread needs it. */
    @Override
    public void forEach(BiConsumer<? super Object, ? super Object> action) {
      entrySet().forEach(entry -> action.accept(entry.getKey(), entry.getValue()));
    }
  }

  private SystemProperties() {}

  private static <T> Set<T> wrapSet(Set<T> elements) {
    return new AbstractSet<>() {
      @Override
      public Iterator<T> iterator() {
        return wrapIterator(elements.iterator());
      }

      @Override
      public int size() {
        return elements.size();
      }

      @Override
      public boolean contains(Object element) {
        return elements.contains(element);
      }

      @Override
      public boolean remove(Object element) {
        return elements.remove(element);
      }
    };
  }

  private static <T> Collection<T> wrapCollection(Collection<T> elements) {
    return new AbstractCollection<>() {
      @Override
      public Iterator<T> iterator() {
        return wrapIterator(elements.iterator());
      }

      @Override
      public int size() {
        return elements.size();
      }
    };
  }

  /** Keeps {@link JdkGlobals#propertyLoop} set until {@code iterator} is exhausted. */
  private static <T> Iterator<T> wrapIterator(Iterator<T> iterator) {
    JdkGlobals.PropertyLoop loop = new JdkGlobals.PropertyLoop();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        boolean hasNext = iterator.hasNext();
        loop.startIteration();
        JdkGlobals.getCurrent().propertyLoop = hasNext ? loop : null;
        return hasNext;
      }

      @Override
      public T next() {
        return iterator.next();
      }

      @Override
      public void remove() {
        iterator.remove();
      }
    };
  }

  @Replaces(System.class)
  public static @Nullable String getProperty(String name) {
    // 0 disables Netty's count of direct memory, which all runs share and killed nodes never lower.
    if (name.endsWith("io.netty.maxDirectMemory")) {
      return "0";
    }
    // Netty's epoll, kqueue and io_uring transports would open real sockets in native code.
    if (name.endsWith("io.netty.transport.noNative")) {
      return "true";
    }
    String sharedValue = HOST_PROPERTIES.getOrDefault(name, TargetProperties.findValue(name));
    // Each incarnation has its own pool. With Netty's chunks of 4 or 16 MiB in place of 128 KiB, a
    // campaign exhausts direct memory, or fragments the native heap.
    if (sharedValue == null && name.endsWith("io.netty.allocator.maxOrder")) {
      sharedValue = "4";
    }
    JdkGlobals globals = JdkGlobals.getCurrent();
    for (JdkGlobals caller = globals.callerGlobals; caller != null; caller = caller.callerGlobals) {
      if (!Objects.equals(selectValue(caller, name, sharedValue), sharedValue)) {
        Escapes.reportEscape(
            "a static initializer that all runs share reads the system property '"
                + name
                + "', which one node has changed; set it in the adapter's constructor, or list the"
                + " initialized class in isolatedClasses");
      }
    }
    return selectValue(globals, name, sharedValue);
  }

  @Replaces(System.class)
  public static @Nullable String getProperty(String name, @Nullable String defaultValue) {
    String value = getProperty(name);
    return value == null ? defaultValue : value;
  }

  /** Returns {@code sharedValue}, unless the property was changed in {@code globals}. */
  private static @Nullable String selectValue(
      JdkGlobals globals, String name, @Nullable String sharedValue) {
    if (globals.properties == null || globals.initialProperties == null) {
      return sharedValue;
    }
    String value = globals.properties.getProperty(name);
    return !globals.assignedPropertyNames.contains(name)
            && Objects.equals(value, globals.initialProperties.getProperty(name))
        ? sharedValue
        : value;
  }

  @Replaces(System.class)
  public static Properties getProperties() {
    if (Sandbox.getCurrent().getEnvironment() == null) {
      return TargetProperties.getCurrent();
    }
    JdkGlobals globals = JdkGlobals.getCurrent();
    if (globals.properties == null) {
      setProperties(null);
    }
    return Objects.requireNonNull(globals.properties);
  }

  @Replaces(System.class)
  public static void setProperties(@Nullable Properties properties) {
    if (Sandbox.getCurrent().getEnvironment() == null) {
      Properties current = TargetProperties.getCurrent();
      if (properties != null) {
        current.stringPropertyNames().stream()
            .filter(name -> properties.getProperty(name) == null)
            .forEach(current::remove);
        properties.stringPropertyNames().stream()
            .filter(name -> !properties.getProperty(name).equals(current.getProperty(name)))
            .forEach(name -> current.setProperty(name, properties.getProperty(name)));
      }
      return;
    }
    JdkGlobals globals = JdkGlobals.getCurrent();
    Properties initialProperties =
        new ProcessProperties(TargetProperties.getCurrent(), globals.assignedPropertyNames);
    globals.initialProperties = initialProperties;
    globals.properties = properties == null ? (Properties) initialProperties.clone() : properties;
  }

  @Replaces(System.class)
  public static @Nullable String setProperty(String name, String value) {
    JdkGlobals.getCurrent().assignedPropertyNames.add(name);
    return (String) getProperties().setProperty(name, value);
  }

  @Replaces(System.class)
  public static @Nullable String clearProperty(String name) {
    JdkGlobals.getCurrent().assignedPropertyNames.add(name);
    return (String) getProperties().remove(name);
  }

  @Replaces(Boolean.class)
  public static boolean getBoolean(@Nullable String name) {
    return Objects.requireNonNull(decodeProperty(name, Boolean::valueOf, false));
  }

  @Replaces(Integer.class)
  public static @Nullable Integer getInteger(@Nullable String name) {
    return getInteger(name, null);
  }

  @Replaces(Integer.class)
  public static @Nullable Integer getInteger(@Nullable String name, int defaultValue) {
    return getInteger(name, Integer.valueOf(defaultValue));
  }

  @Replaces(Integer.class)
  public static @Nullable Integer getInteger(
      @Nullable String name, @Nullable Integer defaultValue) {
    return decodeProperty(name, Integer::decode, defaultValue);
  }

  @Replaces(Long.class)
  public static @Nullable Long getLong(@Nullable String name) {
    return getLong(name, null);
  }

  @Replaces(Long.class)
  public static @Nullable Long getLong(@Nullable String name, long defaultValue) {
    return getLong(name, Long.valueOf(defaultValue));
  }

  @Replaces(Long.class)
  public static @Nullable Long getLong(@Nullable String name, @Nullable Long defaultValue) {
    return decodeProperty(name, Long::decode, defaultValue);
  }

  private static <T> @Nullable T decodeProperty(
      @Nullable String name, Function<String, T> decoder, @Nullable T defaultValue) {
    String value = name == null || name.isEmpty() ? null : getProperty(name);
    try {
      return value == null ? defaultValue : decoder.apply(value);
    } catch (NumberFormatException exception) {
      return defaultValue;
    }
  }
}
