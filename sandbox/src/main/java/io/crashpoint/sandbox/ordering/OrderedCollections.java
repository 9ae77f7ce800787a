package io.crashpoint.sandbox.ordering;

import io.crashpoint.sandbox.runtime.Replaces;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collector;
import java.util.stream.Collectors;

/**
 * Replaces the factories of hashed collections with ones that iterate in insertion order. The JDK's
 * order depends on a per-process salt, on identity hash codes and on the JDK's version.
 */
public final class OrderedCollections {
  private OrderedCollections() {}

  /** Stands for every overload of {@link Set#of}. */
  public static Set<Object> createSet(Object[] elements) {
    Set<Object> set = new LinkedHashSet<>();
    for (Object element : elements) {
      if (!set.add(Objects.requireNonNull(element))) {
        throw new IllegalArgumentException("duplicate element in " + Arrays.toString(elements));
      }
    }
    return Collections.unmodifiableSet(set);
  }

  /** Stands for every overload of {@link Map#of}. */
  public static Map<Object, Object> createMap(Object[] keysAndValues) {
    Map.Entry<?, ?>[] entries = new Map.Entry<?, ?>[keysAndValues.length / 2];
    Arrays.setAll(
        entries, index -> Map.entry(keysAndValues[2 * index], keysAndValues[2 * index + 1]));
    return ofEntries(entries);
  }

  @Replaces(Map.class)
  public static Map<Object, Object> ofEntries(Map.Entry<?, ?>... entries) {
    Map<Object, Object> map = new LinkedHashMap<>();
    for (Map.Entry<?, ?> entry : entries) {
      Object key = Objects.requireNonNull(entry.getKey());
      if (map.put(key, Objects.requireNonNull(entry.getValue())) != null) {
        throw new IllegalArgumentException("duplicate key: " + key);
      }
    }
    return Collections.unmodifiableMap(map);
  }

  @Replaces(Set.class)
  public static <T> Set<T> copyOf(Collection<? extends T> elements) {
    return Collections.unmodifiableSet(new LinkedHashSet<>(List.copyOf(elements)));
  }

  @Replaces(Map.class)
  public static Map<Object, Object> copyOf(Map<?, ?> map) {
    return ofEntries(map.entrySet().toArray(new Map.Entry<?, ?>[0]));
  }

  @SuppressWarnings("NonApiType") // The descriptor must equal the JDK's.
  @Replaces(HashMap.class)
  public static <K, V> HashMap<K, V> newHashMap(int expectedSize) {
    return new LinkedHashMap<>();
  }

  @SuppressWarnings("NonApiType") // The descriptor must equal the JDK's.
  @Replaces(HashSet.class)
  public static <T> HashSet<T> newHashSet(int expectedSize) {
    return new LinkedHashSet<>();
  }

  @Replaces(Collectors.class)
  public static <T> Collector<T, ?, Set<T>> toSet() {
    return Collectors.toCollection(LinkedHashSet::new);
  }

  @Replaces(Collectors.class)
  public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
    return Collectors.collectingAndThen(Collectors.<T>toList(), OrderedCollections::copyOf);
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> key, Function<T, V> value) {
    return toMap(key, value, OrderedCollections::rejectDuplicate);
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> toMap(
      Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
    return Collectors.toMap(key, value, merge, LinkedHashMap::new);
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<T, K> key, Function<T, V> value) {
    return toUnmodifiableMap(key, value, OrderedCollections::rejectDuplicate);
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<Object, Object>> toUnmodifiableMap(
      Function<T, K> key, Function<T, V> value, BinaryOperator<V> merge) {
    return Collectors.collectingAndThen(toMap(key, value, merge), OrderedCollections::copyOf);
  }

  @Replaces(Collectors.class)
  public static <T, K> Collector<T, ?, Map<K, List<T>>> groupingBy(Function<T, K> classifier) {
    return groupingBy(classifier, Collectors.toList());
  }

  @Replaces(Collectors.class)
  public static <T, K, V> Collector<T, ?, Map<K, V>> groupingBy(
      Function<T, K> classifier, Collector<T, ?, V> downstream) {
    return Collectors.groupingBy(classifier, LinkedHashMap::new, downstream);
  }

  private static <V> V rejectDuplicate(V first, V second) {
    throw new IllegalStateException("duplicate key with the values " + first + " and " + second);
  }
}
