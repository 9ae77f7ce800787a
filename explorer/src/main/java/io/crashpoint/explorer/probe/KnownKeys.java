package io.crashpoint.explorer.probe;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/** The keys that one run knows: the campaign's as of the run's round, and those that it adds. */
public final class KnownKeys {
  private final LongPredicate knownBefore;
  private final Set<Long> addedKeys = new LinkedHashSet<>();

  public KnownKeys(LongPredicate knownBefore) {
    this.knownBefore = knownBefore;
  }

  public boolean contains(long key) {
    return knownBefore.test(key) || addedKeys.contains(key);
  }

  /** Adds {@code key}, and returns whether it is new. */
  public boolean add(long key) {
    return !knownBefore.test(key) && addedKeys.add(key);
  }

  public long[] listAddedKeys() {
    return addedKeys.stream().mapToLong(Long::longValue).toArray();
  }
}
