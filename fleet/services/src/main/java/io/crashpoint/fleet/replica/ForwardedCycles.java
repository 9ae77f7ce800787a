package io.crashpoint.fleet.replica;

import io.crashpoint.ledger.database.LedgerException;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Runs one cycle of each follower at a time. A follower sends another cycle when one times out, so
 * slow commits would otherwise fill the leader's queue with cycles that nobody waits for.
 */
final class ForwardedCycles {
  private final Set<Integer> activeMemberIds = ConcurrentHashMap.newKeySet();

  /** Throws {@link LedgerException} while an earlier cycle of {@code memberId} has not ended. */
  <T> T runCycle(int memberId, Supplier<T> cycle) {
    if (!activeMemberIds.add(memberId)) {
      throw new LedgerException(
          "the leader",
          new IOException("an earlier cycle of replica " + memberId + " has not ended"));
    }
    try {
      return cycle.get();
    } finally {
      activeMemberIds.remove(memberId);
    }
  }
}
