package io.crashpoint.targets.jgroups;

import io.crashpoint.target.Capability;
import io.crashpoint.target.LibraryRelease;
import io.crashpoint.target.LogRetention;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.PayloadCodec;
import io.crashpoint.target.SettingType;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jgroups.protocols.raft.RAFT;
import org.jgroups.protocols.raft.Role;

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

  /** A release without learners does not start a removed member again. */
  @Override
  public Set<Capability> getCapabilities() {
    Set<Capability> capabilities =
        EnumSet.of(
            Capability.IO_ERROR_HANDLING,
            Capability.CLEAN_STOP,
            Capability.WALL_CLOCK_JUMPS,
            Capability.ANY_CLOCK_ORIGIN,
            Capability.FOREIGN_FILES,
            Capability.SMALL_GROUPS,
            Capability.PROGRESS_UNDER_LOAD,
            Capability.PROGRESS_WITH_MAJORITY,
            Capability.STEADY_STATE,
            Capability.STALE_MESSAGES,
            Capability.CLOSES_DELETED_FILES);
    if (LibraryRelease.hasMethod(RAFT.class, "getAsync")) {
      capabilities.add(Capability.LINEARIZABLE_READS);
    }
    if (supportsLearners()) {
      capabilities.add(Capability.REJOIN_AFTER_REMOVAL);
    }
    return capabilities;
  }

  static boolean supportsLearners() {
    return Arrays.stream(Role.values()).anyMatch(role -> role.name().equals("Learner"));
  }

  /**
   * A snapshot is one array and one message, whatever the chunk size. The liveness bound grows with
   * the chunk count, so that is limited.
   */
  @Override
  public SizeLimits getSizeLimits() {
    return new SizeLimits(1 << 20, 8 << 20, 8 << 20, 2100, 256);
  }

  /** The library limits the number of pending commands, and not their size. */
  @Override
  public int getAcceptedCommandBytes(NodeSettings settings) {
    return getSizeLimits().maxCommandBytes();
  }

  @Override
  public Set<String> getChangeableSettings() {
    return Set.of("snapshot.interval", "max_log_cache_size", "processing_queue_max_size");
  }

  @Override
  public PayloadCodec getPayloadCodec() {
    return new PayloadCodec() {
      @Override
      public byte[] encodePayload(Object payload) {
        return (byte[]) payload;
      }

      @Override
      public Object decodePayload(byte[] bytes) {
        return bytes;
      }
    };
  }

  /** A compaction keeps the snapshot's last entry, and the log grows in steps of 4 KiB. */
  @Override
  public LogRetention getLogRetention(NodeSettings settings) {
    return new LogRetention(1, 4096, false);
  }

  /** With immediate commits, each response can cause several requests, and a run may not end. */
  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    boolean preVote = RAFT.class.getResource("ELECTION2.class") != null;
    return new TreeMap<>(
        Map.of(
            "add_after_join",
            supportsLearners() ? List.of("true", "true", "false") : List.of("false"),
            "election_protocol",
            preVote ? List.of("ELECTION", "ELECTION2") : List.of("ELECTION"),
            "max_log_cache_size",
            List.of("1024", "0", "4"),
            "processing_queue_max_size",
            List.of("9182", "9182", "16"),
            "redirect",
            List.of("false", "true"),
            "snapshot_delay_percent",
            List.of("0", "0", "10", "50"),
            "send_commits_immediately",
            List.of("false")));
  }

  @Override
  public Map<String, SettingType> getSettingTypes() {
    return Map.of(
        "election_protocol", new SettingType.OneOf(List.of("ELECTION", "ELECTION2")),
        "max_log_cache_size", new SettingType.IntegerRange(0, 1 << 20),
        "processing_queue_max_size", new SettingType.IntegerRange(1, 1 << 20));
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) {
    return new JGroupsNode(environment);
  }
}
