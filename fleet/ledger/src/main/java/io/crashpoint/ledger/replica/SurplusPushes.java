package io.crashpoint.ledger.replica;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the pushes that no request waits for any more, such as those to a paused
 * member. A member whose push is cancelled fetches the file later.
 */
final class SurplusPushes {
  private final long maxBytes;

  /** Oldest first. */
  private final Map<CompletableFuture<?>, Integer> bytesByPush = new LinkedHashMap<>();

  private long totalBytes;

  SurplusPushes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Cancels the oldest pending pushes while all of them hold more than {@code maxBytes}. */
  void addPush(CompletableFuture<?> push, int byteCount) {
    synchronized (this) {
      bytesByPush.put(push, byteCount);
      totalBytes += byteCount;
    }
    var unused = push.whenComplete((result, failure) -> removePush(push));
    for (var oldest = takeExcessPush(); oldest != null; oldest = takeExcessPush()) {
      oldest.cancel(true);
    }
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
  private synchronized void removePush(CompletableFuture<?> push) {
    Integer byteCount = bytesByPush.remove(push);
    totalBytes -= byteCount == null ? 0 : byteCount;
  }

  private synchronized @Nullable CompletableFuture<?> takeExcessPush() {
    if (totalBytes <= maxBytes) {
      return null;
    }
    CompletableFuture<?> oldest = bytesByPush.keySet().iterator().next();
    removePush(oldest);
    return oldest;
  }
}
