package io.crashpoint.fleet.replica;

import io.crashpoint.ledger.replica.Leadership;
import io.crashpoint.ledger.replica.Membership;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this coordinator and its peers reach each other's HTTP ports, which an election does not
 * need. Each follower sends several batches a second to its leader, and the leader pushes files to
 * them.
 */
final class PeerContacts {
  private final Membership membership;
  private final LongSupplier clockNanos;

  // By member id.
  private final long[] contactNanos;
  private final int[] openRequestCounts;

  /** By member id, when the first probe since that peer's last answer was sent. */
  private final Map<Integer, Long> unansweredNanos = new HashMap<>();

  private @Nullable Leadership leadership;

  PeerContacts(Membership membership, LongSupplier clockNanos) {
    this.membership = membership;
    this.clockNanos = clockNanos;
    contactNanos = new long[membership.memberCount()];
    openRequestCounts = new int[membership.memberCount()];
  }

  /** The follower counts as in contact until {@link #endRequest}, since it waits for the answer. */
  synchronized void startRequest(int memberId) {
    openRequestCounts[memberId]++;
  }

  synchronized void endRequest(int memberId) {
    openRequestCounts[memberId]--;
    contactNanos[memberId] = clockNanos.getAsLong();
  }

  synchronized void recordProbe(int memberId) {
    unansweredNanos.putIfAbsent(memberId, clockNanos.getAsLong());
  }

  synchronized void recordAnswer(int memberId) {
    unansweredNanos.remove(memberId);
  }

  /**
   * Returns for how long no majority, with this member, has been in contact during {@code current}.
   */
  synchronized long measureSilenceMillis(Leadership current) {
    long nowNanos = clockNanos.getAsLong();
    if (!current.equals(leadership)) {
      leadership = current;
      Arrays.fill(contactNanos, nowNanos);
      unansweredNanos.clear();
    }
    long[] silenceNanos = new long[contactNanos.length];
    for (int peerId : membership.listPeerIds()) {
      silenceNanos[peerId] =
          Math.max(
              openRequestCounts[peerId] > 0 ? 0 : nowNanos - contactNanos[peerId],
              nowNanos - unansweredNanos.getOrDefault(peerId, nowNanos));
    }
    Arrays.sort(silenceNanos);
    return TimeUnit.NANOSECONDS.toMillis(silenceNanos[silenceNanos.length / 2]);
  }
}
