package io.crashpoint.server.http;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A fair semaphore that blocks no thread. */
final class AsyncSemaphore {
  private final IntSupplier permitCount;
  private final Set<CompletableFuture<Void>> waiters = new LinkedHashSet<>();
  private int grantedCount;

  AsyncSemaphore(IntSupplier permitCount) {
    this.permitCount = permitCount;
  }

  /** Returns a permit that completes when it is granted. Release it once, granted or not. */
  synchronized CompletableFuture<Void> requestPermit() {
    CompletableFuture<Void> permit = new CompletableFuture<>();
    if (grantedCount < permitCount.getAsInt()) {
      grantedCount++;
      permit.complete(null);
    } else {
      waiters.add(permit);
    }
    return permit;
  }

  void releasePermit(CompletableFuture<Void> permit) {
    CompletableFuture<Void> successor = transferPermit(permit);
    if (successor != null) {
      successor.complete(null);
    }
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Permits are compared by identity.
  private synchronized @Nullable CompletableFuture<Void> transferPermit(
      CompletableFuture<Void> permit) {
    if (waiters.remove(permit)) {
      return null;
    }
    if (waiters.isEmpty()) {
      grantedCount--;
      return null;
    }
    CompletableFuture<Void> successor = waiters.iterator().next();
    waiters.remove(successor);
    return successor;
  }
}
