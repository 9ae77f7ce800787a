package io.crashpoint.sandbox.ordering;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replaces {@link IdentityHashMap} with a map that iterates in insertion order. */
public class OrderedIdentityMap<K, V> extends AbstractMap<K, V> {
  private final Map<IdentityKey, Entry<K, V>> entries = new LinkedHashMap<>();

  private record IdentityKey(@Nullable Object key) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof IdentityKey identityKey && identityKey.key == key;
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(key);
    }
  }

  public OrderedIdentityMap() {}

  public OrderedIdentityMap(int expectedSize) {}

  public OrderedIdentityMap(Map<? extends K, ? extends V> map) {
    putAll(map);
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return entries.containsKey(new IdentityKey(key));
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    return getValue(entries.get(new IdentityKey(key)));
  }

  @Override
  public @Nullable V put(K key, V value) {
    return getValue(entries.put(new IdentityKey(key), new SimpleEntry<>(key, value)));
  }

  @Override
  public @Nullable V remove(@Nullable Object key) {
    return getValue(entries.remove(new IdentityKey(key)));
  }

  @Override
  public Set<K> keySet() {
    Set<K> keys = super.keySet();
    return new AbstractSet<>() {
      @Override
      public Iterator<K> iterator() {
        return keys.iterator();
      }

      @Override
      public int size() {
        return entries.size();
      }

      @Override
      public boolean contains(Object key) {
        return containsKey(key);
      }

      @Override
      public boolean remove(Object key) {
        return entries.remove(new IdentityKey(key)) != null;
      }
    };
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<K, V>> iterator() {
        return entries.values().iterator();
      }

      @Override
      public int size() {
        return entries.size();
      }
    };
  }

  private @Nullable V getValue(@Nullable Entry<K, V> entry) {
    return entry == null ? null : entry.getValue();
  }
}
