package io.crashpoint.explorer;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/** The keys that one run knows: the campaign's as of the run's round, and those that it adds. */
final class KnownKeys {
  private final LongPredicate knownBefore;
  private final Set<Long> addedKeys = new LinkedHashSet<>();

  KnownKeys(LongPredicate knownBefore) {
    this.knownBefore = knownBefore;
  }

  boolean contains(long key) {
    return knownBefore.test(key) || addedKeys.contains(key);
  }

  /** Adds {@code key}, and returns whether it is new. */
  boolean add(long key) {
    return !knownBefore.test(key) && addedKeys.add(key);
  }

  long[] listAddedKeys() {
    return addedKeys.stream().mapToLong(Long::longValue).toArray();
  }
}
