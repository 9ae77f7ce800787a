package io.crashpoint.simulator.coverage;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.sandbox.LoadedTarget;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.target.Capability;
import io.crashpoint.target.NodeSettings;
import io.crashpoint.target.Target;
import io.crashpoint.target.optional.BackupTools;
import io.crashpoint.target.workload.ServiceWorkload;
import io.crashpoint.target.workload.Workload;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.ProtocolProfile;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Says which declarations of a target turn each check on. */
final class RequiredDeclarations {
  private final Target target;
  private final Collection<Workload> workloads;
  private final ProtocolProfile profile;
  private final NodeSettings defaultSettings;

  RequiredDeclarations(LoadedTarget loadedTarget) {
    target = loadedTarget.getTarget();
    workloads = loadedTarget.getWorkloads().listWorkloads();
    profile = target.getProtocolProfile();
    SortedMap<String, String> library = new TreeMap<>();
    target.getSettingChoices().forEach((name, choices) -> library.put(name, choices.get(0)));
    defaultSettings = Settings.SIMPLEST.createNodeSettings(library);
  }

  /** Returns false for a check of a design that the target does not have. */
  boolean isApplicable(Precondition precondition) {
    boolean appointed = profile.leaderElection() == ProtocolProfile.LeaderElection.BY_COORDINATOR;
    return switch (precondition) {
      case APPOINTMENT -> appointed;
      case VOTE_REQUEST, GRANT_WITH_LOG, VOTE_AFTER_DISK_LOSS -> !appointed;
      case VOTER_CHANGE_ON_APPLY, CAMPAIGN_ON_APPLY ->
          profile.configurationEffect() == ProtocolProfile.ConfigurationEffect.ON_APPLY;
      case APPLIED_CONFIGURATION -> profile.claimLevel() != ClaimLevel.LOG;
      case JOINT_EXIT -> profile.membershipChange() == ProtocolProfile.MembershipChange.JOINT;
      case CLIENT_READ, FINAL_CLIENT_READS -> target.hasClients();
      case BARE_MAJORITY, SERVICE_BY_EVERY_VOTER -> profile.claimLevel() == ClaimLevel.CLIENTS;
      case WORKLOAD_REPLAY, WORKLOAD_INVARIANTS -> !workloads.isEmpty();
      case WORKLOAD_RESULT, WORKLOAD_QUERY, WORKLOAD_RETRY, WORKLOAD_CLIENT_RESULT ->
          workloads.stream().anyMatch(ServiceWorkload.class::isInstance);
      case RESTORED_CLUSTER,
          RESTORED_VOTERS,
          SAVED_BACKUP,
          TOOL_CALL,
          FOREIGN_DIRECTORY,
          REQUESTED_BACKUP ->
          workloads.isEmpty() && !target.hasClients();
      case RESTART_AFTER_CREATION, RESTART_AFTER_DELETION, DELETED_REPLICA_FILES ->
          target.hostsGroups();
      case FOREIGN_TERM -> workloads.isEmpty() && !target.hasClients() && !target.usesSockets();
      default -> true;
    };
  }

  /** Returns what the target would have to declare for the check; nothing if the check is on. */
  List<String> listMissing(Precondition precondition) {
    Stream<String> missing =
        switch (precondition) {
          case READ_AFTER_REPLY -> listMissing(Capability.LINEARIZABLE_READS);
          case VOTE_AFTER_DISK_LOSS -> listMissing(Capability.LOST_DISK_RECOVERY);
          case SERVICE_BY_EVERY_VOTER -> listMissing(Capability.EVERY_VOTER_SERVES);
          case FINAL_READ -> listMissing(Capability.LINEARIZABLE_READS);
          case QUORUM_AFTER_DISK_LOSS -> listMissing(Capability.LOST_DISK_RECOVERY);
          case ACCEPTED_SIZE ->
              listUnless(
                  target.getAcceptedCommandBytes(defaultSettings) > 0, "getAcceptedCommandBytes");
          case LOAD_CATCH_UP -> listMissing(Capability.PROGRESS_UNDER_LOAD);
          case LOAD_VOTER_CHANGE -> listMissing(ClaimLevel.VOTERS, Capability.PROGRESS_UNDER_LOAD);
          case MAJORITY_PROGRESS, SUCCESSOR_PROGRESS ->
              listMissing(Capability.PROGRESS_WITH_MAJORITY);
          case MAJORITY_REQUESTS ->
              concatenate(
                  listMissing(Capability.PROGRESS_WITH_MAJORITY),
                  listUnless(target.hasRequestTimeouts(defaultSettings), "hasRequestTimeouts"));
          case QUIET_PERIOD, AUTOMATIC_SNAPSHOT, REQUESTED_SNAPSHOT ->
              listMissing(ClaimLevel.LEADERS, Capability.STEADY_STATE);
          case UNDISTURBED_LEADER ->
              concatenate(
                  listMissing(ClaimLevel.LEADERS, Capability.STEADY_STATE),
                  listUnless(
                      target.toleratesPartialPartitions(defaultSettings),
                      "toleratesPartialPartitions"));
          case REQUESTED_REMOVAL ->
              listMissing(
                  ClaimLevel.VOTERS, Capability.STEADY_STATE, Capability.REJOIN_AFTER_REMOVAL);
          case REQUESTED_TRANSFER ->
              listMissing(
                  ClaimLevel.LEADERS, Capability.STEADY_STATE, Capability.LEADERSHIP_TRANSFER);
          case IDLE_VOTER_CHANGE -> listMissing(ClaimLevel.VOTERS, Capability.STEADY_STATE);
          case PROMOTION -> listMissing(ClaimLevel.LOG, Capability.CATCH_UP_BEFORE_PROMOTION);
          case RECOVERY_ON_FULL_DISK -> listUnless(declaresFreedSpace(), "freesSpaceBeforeWriting");
          case JOINT_EXIT -> listMissing(Capability.AUTOMATIC_JOINT_EXIT);
          case CLOSED_DELETED_FILES -> listMissing(Capability.CLOSES_DELETED_FILES);
          case RECOVERY_AFTER_SNAPSHOT_REQUEST -> listMissing(Capability.DURABLE_SNAPSHOT_REQUESTS);
          case REFUSAL -> listMissing(Capability.DEFINITE_REFUSALS);
          case FILE_LIMITS ->
              listUnless(!target.getFileLimits(defaultSettings).isEmpty(), "getFileLimits");
          case DELETED_REPLICA_FILES ->
              listUnless(target.getReplicaFiles() != null, "getReplicaFiles");
          case CLOSED_FILES_AT_STOP ->
              listMissing(Capability.CLEAN_STOP, Capability.STOP_CLOSES_FILES);
          case HOST_OUTLIVES_NODE -> listMissing(Capability.CLEAN_STOP, Capability.STOP_ENDS_WORK);
          case CHANGE_BESIDE_LEARNER, LEARNER_REQUEST_FOR_VOTER ->
              concatenate(
                  listMissing(ClaimLevel.VOTERS),
                  listMissing(Capability.LEARNERS, Capability.KEEPS_MEMBERS));
          case RESTORED_CLUSTER, RESTORED_VOTERS, SAVED_BACKUP, TOOL_CALL ->
              listUnless(target.getBackupTools() != null, "getBackupTools");
          case REQUESTED_BACKUP ->
              concatenate(
                  listMissing(ClaimLevel.LEADERS, Capability.STEADY_STATE),
                  listMissingFeature(BackupTools.Feature.ONLINE_BACKUP));
          case FOREIGN_TERM -> listMissingFeature(BackupTools.Feature.CLUSTER_IDENTITY);
          case FOREIGN_DIRECTORY ->
              concatenate(
                  listMissingFeature(BackupTools.Feature.CLUSTER_IDENTITY),
                  listMissing(Capability.LOST_DISK_RECOVERY));
          case FAULT_CYCLE -> listMissingRetention();
          case BOUNDED_LOG ->
              concatenate(
                  listMissing(ClaimLevel.LOG),
                  listMissing(Capability.BOUNDED_LOG),
                  listMissingRetention());
          default -> Stream.empty();
        };
    return concatenate(listMissing(precondition.getRequiredLevel()), missing).toList();
  }

  private Stream<String> listMissing(Capability... capabilities) {
    return Arrays.stream(capabilities)
        .filter(capability -> !target.getCapabilities().contains(capability))
        .map(Capability::name);
  }

  private Stream<String> listMissing(ClaimLevel level, Capability... capabilities) {
    return concatenate(
        listUnless(profile.claimLevel().includes(level), "claim level " + level),
        listMissing(capabilities));
  }

  /** That declaration is made for each path, and the paths are unknown before a run. */
  private boolean declaresFreedSpace() {
    return Arrays.stream(target.getClass().getMethods())
        .anyMatch(
            method -> method.getName().equals("freesSpaceBeforeWriting") && !method.isDefault());
  }

  private Stream<String> listMissingFeature(BackupTools.Feature feature) {
    BackupTools tools = target.getBackupTools();
    return tools == null
        ? Stream.of("getBackupTools")
        : listUnless(tools.getFeatures().contains(feature), feature.name());
  }

  private Stream<String> listMissingRetention() {
    return listUnless(target.getLogRetention(defaultSettings) != null, "getLogRetention");
  }

  private static Stream<String> listUnless(boolean declared, String declaration) {
    return declared ? Stream.empty() : Stream.of(declaration);
  }

  @SafeVarargs
  private static Stream<String> concatenate(Stream<String>... streams) {
    Stream<String> result = Stream.empty();
    for (Stream<String> stream : streams) {
      result = Stream.concat(result, stream);
    }
    return result;
  }
}
