package io.crashpoint.sandbox.ordering;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Replaces {@link IdentityHashMap} with a map that iterates in an order that is drawn from the
 * seed.
 */
public class SeededIdentityMap<K, V> extends AbstractMap<K, V> implements Serializable {
  private static final long serialVersionUID = 1;

  private transient KeyHasher hasher = KeyHasher.createHasher();
  private transient IdentityHashMap<@Nullable Object, Long> positions = new IdentityHashMap<>();
  private transient SortedMap<Long, Entry<K, V>> entries = new TreeMap<>();
  private transient long insertionCount;

  public SeededIdentityMap() {}

  public SeededIdentityMap(int expectedSize) {}

  public SeededIdentityMap(Map<? extends K, ? extends V> map) {
    putAll(map);
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return positions.containsKey(key);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean containsValue(@Nullable Object value) {
    return entries.values().stream().anyMatch(entry -> entry.getValue() == value);
  }

  @Override
  public @Nullable V get(@Nullable Object key) {
    Long position = positions.get(key);
    return position == null ? null : getValue(entries.get(position));
  }

  @Override
  public @Nullable V put(K key, V value) {
    Long position =
        positions.computeIfAbsent(
            key, absent -> hasher.drawNumber(++insertionCount) << Integer.SIZE | insertionCount);
    return getValue(entries.put(position, new SimpleEntry<>(key, value)));
  }

  @Override
  public @Nullable V remove(@Nullable Object key) {
    Long position = positions.remove(key);
    return position == null ? null : getValue(entries.remove(position));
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
        boolean isPresent = containsKey(key);
        SeededIdentityMap.this.remove(key);
        return isPresent;
      }
    };
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<K, V>> iterator() {
        Iterator<Entry<K, V>> iterator = entries.values().iterator();
        return new Iterator<>() {
          private @Nullable K lastKey;

          @Override
          public boolean hasNext() {
            return iterator.hasNext();
          }

          @Override
          public Entry<K, V> next() {
            Entry<K, V> entry = iterator.next();
            lastKey = entry.getKey();
            return entry;
          }

          @Override
          public void remove() {
            iterator.remove();
            positions.remove(lastKey);
          }
        };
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

  private void writeObject(ObjectOutputStream output) throws IOException {
    output.defaultWriteObject();
    output.writeInt(entries.size());
    for (Entry<K, V> entry : entries.values()) {
      output.writeObject(entry.getKey());
      output.writeObject(entry.getValue());
    }
  }

  @SuppressWarnings("unchecked") // Type arguments are not serialized.
  private void readObject(ObjectInputStream input) throws IOException, ClassNotFoundException {
    input.defaultReadObject();
    hasher = KeyHasher.createHasher();
    positions = new IdentityHashMap<>();
    entries = new TreeMap<>();
    for (int entryCount = input.readInt(); entryCount > 0; entryCount--) {
      put((K) input.readObject(), (V) input.readObject());
    }
  }
}
