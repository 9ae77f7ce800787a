package io.crashpoint.targets.jgroups;

import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Declares jgroups-raft and starts its members. */
public final class JGroupsTarget implements Target {
  @Override
  public ProtocolProfile getProtocolProfile() {
    return new ProtocolProfile(
        ProtocolProfile.MembershipChange.SINGLE_SERVER,
        ProtocolProfile.ConfigurationEffect.ON_APPLY,
        ProtocolProfile.CommitQuorum.MAJORITY,
        /* durableVoteRequests= */ false,
        ProtocolProfile.LeaderElection.BY_COORDINATOR,
        ClaimLevel.MESSAGES);
  }

  /** With immediate commits, each response can cause several requests, and a run may not end. */
  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    return new TreeMap<>(Map.of("send_commits_immediately", List.of("false")));
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) {
    return new JGroupsNode(environment);
  }
}
