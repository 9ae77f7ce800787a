package io.crashpoint.target.workload;

import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One client of a {@link ServiceWorkload}, with one request at a time. It runs on no node, so it
 * uses no file, clock or thread, and only the random source that it is given.
 */
public interface ServiceClient {
  /**
   * Returns the next command.
   *
   * @param suggestedBytes the size that the scenario drew; a command of a fixed size ignores it
   */
  byte[] createCommand(RandomGenerator random, int suggestedBytes);

  /** Returns the next query, or null for none. A query without a result is not retried. */
  default byte @Nullable [] createQuery(RandomGenerator random) {
    return null;
  }

  /** Returns what happens if the result of {@code command} does not arrive. */
  default RetryPolicy getRetryPolicy(byte[] command) {
    return RetryPolicy.NEVER;
  }

  /**
   * Receives the result of the latest command or query, which is {@code request}.
   *
   * @throws AssertionError if the result breaks a promise of the application
   */
  default void handleResult(byte[] request, byte[] result) {}

  /** Like {@link WorkloadState#getReachedSituations}. It is read after each result. */
  default Set<String> getReachedSituations() {
    return Set.of();
  }
}
