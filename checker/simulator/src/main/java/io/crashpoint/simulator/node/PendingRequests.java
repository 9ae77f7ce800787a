package io.crashpoint.simulator.node;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The requests of one incarnation that the library has promised to complete, and has not. */
public final class PendingRequests {
  private final Map<Long, String> namesById = new LinkedHashMap<>();
  private long requestCount;

  void addRequest(String name, CompletionStage<?> outcome) {
    Long id = requestCount++;
    namesById.put(id, name);
    outcome.handle((result, failure) -> namesById.remove(id));
  }

  public boolean hasHadRequest() {
    return requestCount > 0;
  }

  /** Describes the oldest pending request as a problem; null if there is none. */
  public @Nullable String describeOldest() {
    return namesById.isEmpty()
        ? null
        : "the node did not complete a call of " + namesById.values().iterator().next();
  }

  /** Returns a function that counts how many of the requests so far are still pending. */
  public LongSupplier createPendingCounter() {
    long endId = requestCount;
    return () -> namesById.keySet().stream().takeWhile(id -> id < endId).count();
  }

  /** Returns a condition that holds once all requests so far are complete. */
  public BooleanSupplier createCompletionCondition() {
    long endId = requestCount;
    return () -> namesById.isEmpty() || namesById.keySet().iterator().next() >= endId;
  }
}
