package io.crashpoint.cli;

import io.crashpoint.target.ForwardingTarget;
import io.crashpoint.target.Target;
import io.crashpoint.trace.ProtocolProfile;

/** The Raft target for a build of the library whose configurations take effect on apply. */
public final class OnApplyTarget extends ForwardingTarget {
  public OnApplyTarget() throws ReflectiveOperationException {
    super(
        (Target)
            Class.forName("io.crashpoint.targets.raft.RaftTarget").getConstructor().newInstance());
  }

  @Override
  public ProtocolProfile getProtocolProfile() {
    return new ProtocolProfile(
        ProtocolProfile.MembershipChange.JOINT,
        ProtocolProfile.ConfigurationEffect.ON_APPLY,
        ProtocolProfile.CommitQuorum.MAJORITY,
        /* durableVoteRequests= */ true);
  }
}
