package io.crashpoint.sandbox.backport;

import io.crashpoint.sandbox.ordering.SeededCollections;
import java.util.HashMap;
import java.util.Map;

/** Replaces {@link java.util.WeakHashMap} with a map whose entries are never collected. */
public class WeakHashMap<K, V> extends HashMap<K, V> {
  private static final long serialVersionUID = 1;

  public WeakHashMap() {}

  public WeakHashMap(int capacity) {
    super(capacity);
  }

  public WeakHashMap(int capacity, float loadFactor) {
    super(capacity, loadFactor);
  }

  public WeakHashMap(Map<? extends K, ? extends V> map) {
    super(map);
  }

  public static <K, V> WeakHashMap<K, V> newWeakHashMap(int entryCount) {
    return new WeakHashMap<>(SeededCollections.computeCapacity(entryCount));
  }
}
