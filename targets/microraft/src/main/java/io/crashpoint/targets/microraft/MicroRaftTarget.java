package io.crashpoint.targets.microraft;

import io.crashpoint.target.Capability;
import io.crashpoint.target.DeclaredStore;
import io.crashpoint.target.NodeEnvironment;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.SettingType;
import io.crashpoint.target.SizeLimits;
import io.crashpoint.target.Target;
import io.crashpoint.target.TargetNode;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.ProtocolProfile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Starts MicroRaft nodes inside the simulator. */
public final class MicroRaftTarget implements Target {
  /** Stands for the application's configuration file, which lists the initial members. */
  private static final String MEMBERS_FILE = "initial-members";

  @Override
  public ProtocolProfile getProtocolProfile() {
    return new ProtocolProfile(
        ProtocolProfile.MembershipChange.SINGLE_SERVER,
        ProtocolProfile.ConfigurationEffect.ON_APPEND,
        ProtocolProfile.CommitQuorum.HALF_OF_EVEN,
        true);
  }

  @Override
  public Set<Capability> getCapabilities() {
    return EnumSet.of(
        Capability.LINEARIZABLE_READS,
        Capability.LEADERSHIP_TRANSFER,
        Capability.CLEAN_STOP,
        Capability.SMALL_GROUPS,
        Capability.LEARNERS,
        Capability.BOUNDED_LOG,
        Capability.PROGRESS_UNDER_LOAD,
        Capability.PROGRESS_WITH_MAJORITY,
        Capability.STEADY_STATE,
        Capability.STALE_MESSAGES,
        Capability.KEEPS_MEMBERS,
        Capability.DEFINITE_REFUSALS,
        Capability.DURABLE_SNAPSHOT_REQUESTS,
        Capability.STOP_ENDS_WORK);
  }

  @Override
  public boolean toleratesPartialPartitions(NodeSettings settings) {
    return true;
  }

  /**
   * MicroRaft states no limit, but holds its log and its snapshots in memory, and its SQLite store
   * gets slower with each chunk of a snapshot.
   */
  @Override
  public SizeLimits getSizeLimits() {
    return new SizeLimits(4 << 20, 16 << 20, 4 << 20, 5_000, 1_100);
  }

  /** The library limits the number of pending commands, and not their size. */
  @Override
  public int getAcceptedCommandBytes(NodeSettings settings) {
    return getSizeLimits().maxCommandBytes();
  }

  @Override
  public List<String> getDiskModels() {
    return List.of("process", "linux");
  }

  @Override
  public SortedMap<String, List<String>> getSettingChoices() {
    SortedMap<String, List<String>> choices = new TreeMap<>();
    // One run in eight uses SQLite, which costs about as much as the other seven together.
    choices.put(
        "store", List.of("model", "model", "model", "model", "model", "model", "model", "sqlite"));
    choices.put("truncate_stale_data", List.of("false", "true"));
    choices.put("default_snapshot_interval", List.of("30", "100"));
    choices.put("batch_entries", List.of("16", "1", "3", "256"));
    choices.put("max_pending_entries", List.of("100", "10"));
    choices.put("snapshots_from_followers", List.of("false", "true"));
    choices.put("join_as_learner", List.of("false", "true"));
    return choices;
  }

  @Override
  public Map<String, SettingType> getSettingTypes() {
    return Map.of(
        "store",
        new SettingType.OneOf(List.of("model", "sqlite")),
        "truncate_stale_data",
        SettingType.BOOLEAN,
        "default_snapshot_interval",
        new SettingType.IntegerRange(1, 1_000_000),
        "batch_entries",
        new SettingType.IntegerRange(1, 1_000_000),
        "max_pending_entries",
        new SettingType.IntegerRange(1, 1_000_000),
        "snapshots_from_followers",
        SettingType.BOOLEAN,
        "join_as_learner",
        SettingType.BOOLEAN);
  }

  @Override
  public Set<String> getChangeableSettings() {
    return Set.of(
        "batch_entries", "truncate_stale_data", "snapshots_from_followers", "join_as_learner");
  }

  @Override
  public void formatNode(NodeEnvironment environment, Configuration initialConfiguration)
      throws IOException {
    DeclaredStore.formatJournal(environment);
    Files.writeString(
        environment.getDataDirectory().resolve(MEMBERS_FILE),
        Long.toString(initialConfiguration.voters()));
  }

  @Override
  public TargetNode startNode(NodeEnvironment environment) throws IOException {
    long members =
        Long.parseLong(Files.readString(environment.getDataDirectory().resolve(MEMBERS_FILE)));
    return new MicroRaftNode(environment, members);
  }
}
