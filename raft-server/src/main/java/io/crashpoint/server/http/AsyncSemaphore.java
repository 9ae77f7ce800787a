package io.crashpoint.server.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** A fair semaphore with weighted permits that blocks no thread. */
@SuppressWarnings("CollectionUndefinedEquality") // Permits are compared by identity.
final class AsyncSemaphore {
  private final LongSupplier capacity;
  private final Map<CompletableFuture<Void>, Long> waitingWeights = new LinkedHashMap<>();
  private final Map<CompletableFuture<Void>, Long> grantedWeights = new HashMap<>();
  private long totalGrantedWeight;

  AsyncSemaphore(LongSupplier capacity) {
    this.capacity = capacity;
  }

  /**
   * Returns a permit that completes when it is granted. Release it once, granted or not. Its {@code
   * weight} must not exceed the capacity.
   */
  CompletableFuture<Void> requestPermit(long weight) {
    CompletableFuture<Void> permit = new CompletableFuture<>();
    synchronized (this) {
      waitingWeights.put(permit, weight);
    }
    grantPermits();
    return permit;
  }

  void releasePermit(CompletableFuture<Void> permit) {
    synchronized (this) {
      if (waitingWeights.remove(permit) == null) {
        totalGrantedWeight -= Objects.requireNonNull(grantedWeights.remove(permit));
      }
    }
    grantPermits();
  }

  synchronized boolean hasWaiters() {
    return !waitingWeights.isEmpty();
  }

  /** Completes the permits outside the lock, because that runs their callbacks. */
  private void grantPermits() {
    admitWaiters().forEach(permit -> permit.complete(null));
  }

  private synchronized List<CompletableFuture<Void>> admitWaiters() {
    List<CompletableFuture<Void>> permits = new ArrayList<>();
    Iterator<Map.Entry<CompletableFuture<Void>, Long>> waiters =
        waitingWeights.entrySet().iterator();
    while (waiters.hasNext()) {
      Map.Entry<CompletableFuture<Void>, Long> waiter = waiters.next();
      if (totalGrantedWeight + waiter.getValue() > capacity.getAsLong()) {
        break;
      }
      totalGrantedWeight += waiter.getValue();
      grantedWeights.put(waiter.getKey(), waiter.getValue());
      permits.add(waiter.getKey());
      waiters.remove();
    }
    return permits;
  }
}
