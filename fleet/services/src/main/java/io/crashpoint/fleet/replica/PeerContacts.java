package io.crashpoint.fleet.replica;

import io.crashpoint.ledger.replica.Leadership;
import io.crashpoint.ledger.replica.Membership;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When each follower last reached this coordinator's HTTP port. Each sends several batches a second
 * to its leader, whereas an election needs only the Raft port.
 */
final class PeerContacts {
  private final Membership membership;
  private final LongSupplier clockNanos;

  // By member id.
  private final long[] contactNanos;
  private final int[] openRequestCounts;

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

  /**
   * Returns for how long no majority, with this member, has been in contact during {@code current}.
   */
  synchronized long measureSilenceMillis(Leadership current) {
    long nowNanos = clockNanos.getAsLong();
    if (!current.equals(leadership)) {
      leadership = current;
      Arrays.fill(contactNanos, nowNanos);
    }
    long[] silenceNanos = new long[contactNanos.length];
    for (int peerId : membership.listPeerIds()) {
      silenceNanos[peerId] = openRequestCounts[peerId] > 0 ? 0 : nowNanos - contactNanos[peerId];
    }
    Arrays.sort(silenceNanos);
    return TimeUnit.NANOSECONDS.toMillis(silenceNanos[silenceNanos.length / 2]);
  }
}
