package io.crashpoint.sandbox.ordering;

import io.crashpoint.sandbox.runtime.Escapes;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Replaces {@link ConcurrentHashMap}, which has no ordered variant. Its order follows the keys'
 * hash codes, so iterating over keys whose hash codes the JVM chooses is an escape.
 */
public class CheckedConcurrentMap<K, V> extends ConcurrentHashMap<K, V> {
  private static final long serialVersionUID = 1;

  public CheckedConcurrentMap() {}

  public CheckedConcurrentMap(int capacity) {
    super(capacity);
  }

  public CheckedConcurrentMap(int capacity, float loadFactor) {
    super(capacity, loadFactor);
  }

  public CheckedConcurrentMap(int capacity, float loadFactor, int concurrencyLevel) {
    super(capacity, loadFactor, concurrencyLevel);
  }

  public CheckedConcurrentMap(Map<? extends K, ? extends V> map) {
    super(map);
  }

  @Override
  public KeySetView<K, V> keySet() {
    checkOrder();
    return super.keySet();
  }

  @Override
  public Collection<V> values() {
    checkOrder();
    return super.values();
  }

  @Override
  public Set<Entry<K, V>> entrySet() {
    checkOrder();
    return super.entrySet();
  }

  @Override
  public void forEach(BiConsumer<? super K, ? super V> action) {
    checkOrder();
    super.forEach(action);
  }

  private void checkOrder() {
    Iterator<K> keys = super.keySet().iterator();
    if (keys.hasNext() && HashCodes.hasJvmHashCode(keys.next()) && keys.hasNext()) {
      Escapes.reportEscape("iteration over a ConcurrentHashMap with identity-hashed keys");
    }
  }
}
