package io.crashpoint.simulator.liveness;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.NodeSet;

/**
 * The voters to request on the way to {@code voters}. A library may refuse to change several voters
 * at once, so a change that it does not begin is requested one voter at a time.
 */
final class VoterChangeRequest {
  private final long voters;
  private final long refusalTimeoutMicros;
  private long refusalDeadlineMicros = Long.MAX_VALUE;
  private Configuration previousConfiguration = Configuration.EMPTY;
  private long contactedNodes;
  private boolean refused;

  VoterChangeRequest(long voters, long refusalTimeoutMicros) {
    this.voters = voters;
    this.refusalTimeoutMicros = refusalTimeoutMicros;
  }

  /** Records an append or a snapshot chunk that was sent to {@code receiver}. */
  void recordContact(int receiver) {
    contactedNodes |= NodeSet.createSingleton(receiver);
  }

  /** Returns the {@link NodeSet} to request while {@code saved} is the saved configuration. */
  long selectVoters(Configuration saved, long nowMicros) {
    long addedVoters = voters & ~saved.voters();
    boolean unchanged = saved.equals(previousConfiguration);
    if (!unchanged || nowMicros >= refusalDeadlineMicros) {
      refused |=
          unchanged
              && saved.outgoingVoters() == 0
              && (addedVoters & ~saved.learners() & contactedNodes) == 0;
      previousConfiguration = saved;
      contactedNodes = 0;
      refusalDeadlineMicros = nowMicros + refusalTimeoutMicros;
    }
    return refused
        ? saved.voters()
            ^ Long.lowestOneBit(addedVoters != 0 ? addedVoters : saved.voters() & ~voters)
        : voters;
  }
}
