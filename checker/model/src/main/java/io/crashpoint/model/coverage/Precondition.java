package io.crashpoint.model.coverage;

import io.crashpoint.model.Rule;
import io.crashpoint.trace.ClaimLevel;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a run must reach before a check can fail. A check records its precondition where it compares
 * known values, so a correct library reaches it too. A check whose precondition no run reached has
 * tested nothing.
 */
public enum Precondition {
  // The model's checks. Each SubCase names one.
  APPEND(ClaimLevel.LOG, "an appended entry"),
  DURABILITY_NOTICE(ClaimLevel.LOG, "a durability notice for the log"),
  TRUNCATION(ClaimLevel.LOG, "a truncation of the log"),
  ACKNOWLEDGEMENT(ClaimLevel.LOG, "an acknowledgement of entries to their leader"),
  LEADER_COMMIT(ClaimLevel.LOG, "a leader's commit"),
  FOLLOWER_COMMIT(ClaimLevel.LOG, "a follower's commit"),
  APPLY(ClaimLevel.STATE_MACHINE, "an applied command"),
  WRITE_REPLY(ClaimLevel.STATE_MACHINE, "an acknowledged write"),
  REFUSAL(ClaimLevel.STATE_MACHINE, "a write that the library refused as having no effect"),
  READ_AFTER_REPLY(ClaimLevel.STATE_MACHINE, "a read that began after an acknowledged write"),
  CLIENT_READ(ClaimLevel.CLIENTS, "a client process's read of a key after an acknowledged write"),
  ELECTION(ClaimLevel.LEADERS, "an election"),
  ELECTION_QUORUM(ClaimLevel.LOG, "an election with known voters"),
  ELECTION_AFTER_COMMIT(ClaimLevel.LOG, "an election after a commit"),
  APPOINTMENT(ClaimLevel.MESSAGES, "a coordinator's appointment of a node that had voted"),
  REPLICATION(ClaimLevel.LOG, "a leader's append request or heartbeat"),
  STORED_VOTE(ClaimLevel.LOG, "a durability notice for a term and a vote"),
  VOTE(ClaimLevel.MESSAGES, "a vote"),
  VOTE_REQUEST(ClaimLevel.LOG, "a vote request that describes a log"),
  GRANT_WITH_LOG(ClaimLevel.LOG, "a vote for a peer by a node with durable entries"),
  VOTE_AFTER_DISK_LOSS(
      ClaimLevel.LOG, "a vote by a node that lost acknowledged entries with its disk"),
  VOTERS_IN_USE(ClaimLevel.LOG, "a message of a node with known voters"),
  VOTER_CHANGE(ClaimLevel.LOG, "a leader's append of other voters"),
  VOTER_CHANGE_ON_APPLY(ClaimLevel.LOG, "a commit of voters that take effect on apply"),
  CAMPAIGN_ON_APPLY(ClaimLevel.LOG, "a campaign with voters that take effect on apply"),
  APPLIED_CONFIGURATION(ClaimLevel.VOTERS, "a configuration that two nodes applied"),
  VOTER_CHANGE_REPLY(ClaimLevel.LOG, "an acknowledged voter change"),
  SNAPSHOT_CONTENT(ClaimLevel.STATE_MACHINE, "a saved snapshot of a captured state"),
  SNAPSHOT_METADATA(ClaimLevel.LOG, "a saved snapshot with its voters"),
  INSTALL_START(ClaimLevel.LOG, "the start of an install"),
  INSTALL_END(ClaimLevel.LOG, "a finished install"),
  RESTORE(ClaimLevel.STATE_MACHINE, "a running node's restore of a snapshot"),
  RUNNING_NODE(ClaimLevel.CLIENTS, "a node that finished its recovery"),
  RESTART(ClaimLevel.CLIENTS, "a restart"),

  RECOVERED_LOG(ClaimLevel.STATE_MACHINE, "a recovery of log entries"),
  RECOVERED_HISTORY(ClaimLevel.LOG, "a recovery of entries that the node had reported"),
  RECOVERED_SNAPSHOT(ClaimLevel.STATE_MACHINE, "a recovery of a snapshot"),
  RECOVERED_SNAPSHOT_METADATA(
      ClaimLevel.LOG, "a recovery of a snapshot that the node had reported"),
  RECOVERY_AFTER_ACKNOWLEDGEMENT(ClaimLevel.MESSAGES, "a recovery after an acknowledgement"),
  RECOVERY_AFTER_NOTICE(ClaimLevel.LOG, "a recovery after a durability notice"),
  RECOVERY_AFTER_SNAPSHOT_REQUEST(
      ClaimLevel.STATE_MACHINE, "a recovery after an acknowledged snapshot request"),
  RECOVERY_AFTER_VOTE(ClaimLevel.MESSAGES, "a recovery after a vote"),
  RECOVERY_AFTER_VOTER_CHANGE(ClaimLevel.VOTERS, "a recovery of changed voters"),
  RESTORED_CLUSTER(ClaimLevel.STATE_MACHINE, "a recovery of what a restore wrote"),
  RESTORED_VOTERS(ClaimLevel.VOTERS, "a recovery of the voters that a restore wrote"),
  FOREIGN_TERM(ClaimLevel.LOG, "a message with a higher term from an earlier cluster"),
  FOREIGN_DIRECTORY(ClaimLevel.STATE_MACHINE, "a start on the directory of an earlier cluster"),

  // The simulator's checks, which end an incarnation with a failure.
  WORKLOAD_REPLAY(Rule.WRONG_WORKLOAD_STATE, "a comparison of a workload's state with its replay"),
  WORKLOAD_RESULT(Rule.WRONG_WORKLOAD_RESULT, "a result of a workload's command"),
  WORKLOAD_QUERY(Rule.WRONG_WORKLOAD_RESULT, "a result of a workload's query"),
  WORKLOAD_RETRY(Rule.WRONG_WORKLOAD_RESULT, "a second copy of an exactly-once command"),
  WORKLOAD_INVARIANTS(Rule.WORKLOAD_INVARIANT, "a workload's check of its invariants"),
  WORKLOAD_CLIENT_RESULT(Rule.WORKLOAD_INVARIANT, "a result that a workload's client received"),
  INPUT_IN_RECOVERY(
      Rule.ACTIVE_BEFORE_RECOVERY, "a message or a client call for a node in recovery"),
  FINAL_WRITE(Rule.NO_PROGRESS, "a write after the last fault"),
  FINAL_READ(Rule.NO_PROGRESS, "a read after the last fault"),
  FINAL_CLIENT_READS(
      ClaimLevel.CLIENTS, Rule.NO_PROGRESS, "a read of every written key after the last fault"),
  SERVICE_BY_EVERY_VOTER(
      ClaimLevel.CLIENTS, Rule.NO_PROGRESS, "a client of each voter after the last fault"),
  BARE_MAJORITY(
      ClaimLevel.CLIENTS, Rule.NO_PROGRESS, "each voter in a bare majority after the last fault"),
  FINAL_RECOVERY(ClaimLevel.CLIENTS, Rule.NO_PROGRESS, "a restarted node after the last fault"),
  FINAL_REQUESTS(Rule.NO_PROGRESS, "a reported request before the end of a run"),
  QUORUM_AFTER_DISK_LOSS(Rule.NO_PROGRESS, "a quorum that needs a voter which lost its disk"),
  ACCEPTED_SIZE(Rule.NO_PROGRESS, "a command of an exact size"),
  LOAD_CATCH_UP(Rule.NO_PROGRESS, "a catch-up while writes continue"),
  LOAD_VOTER_CHANGE(Rule.NO_PROGRESS, "a voter change while writes continue"),
  MAJORITY_PROGRESS(Rule.NO_PROGRESS, "a write without a minority"),
  MAJORITY_REQUESTS(Rule.NO_PROGRESS, "a reported request of a leader without a minority"),
  SUCCESSOR_PROGRESS(Rule.NO_PROGRESS, "a majority that can elect only one follower"),
  QUIET_PERIOD(Rule.NO_PROGRESS, "an idle cluster with timely heartbeats"),
  UNDISTURBED_LEADER(Rule.NO_PROGRESS, "a follower that lost only its link to the leader"),
  AUTOMATIC_SNAPSHOT(Rule.NO_PROGRESS, "writes beyond the snapshot interval without faults"),
  REQUESTED_SNAPSHOT(Rule.NO_PROGRESS, "a request for a snapshot without faults"),
  REQUESTED_REMOVAL(Rule.NO_PROGRESS, "a request for a follower's removal without faults"),
  REQUESTED_TRANSFER(Rule.NO_PROGRESS, "a request for a leadership transfer without faults"),
  REQUESTED_BACKUP(Rule.NO_PROGRESS, "a request for an online backup without faults"),
  IDLE_VOTER_CHANGE(Rule.NO_PROGRESS, "a voter change in an idle cluster"),
  PROMOTION(Rule.NO_PROGRESS, "a leader's append of a new voter"),
  RECOVERY_ON_FULL_DISK(Rule.NO_PROGRESS, "a recovery's write to a full disk"),
  JOINT_EXIT(Rule.NO_PROGRESS, "changed voters at the end of a run"),
  CLOSED_DELETED_FILES(Rule.RESOURCE_LEAK, "a member without faults at the end of a run"),
  FILE_LIMITS(Rule.RESOURCE_LEAK, "an idle member with a file that a limit names"),
  DELETED_REPLICA_FILES(Rule.RESOURCE_LEAK, "an idle host that had deleted a replica"),
  CLOSED_FILES_AT_STOP(ClaimLevel.CLIENTS, Rule.RESOURCE_LEAK, "a completed stop"),
  HOST_OUTLIVES_NODE(
      ClaimLevel.CLIENTS, Rule.ACTIVE_AFTER_STOP, "a process that outlived its node"),
  CHANGE_BESIDE_LEARNER(
      Rule.UNREQUESTED_REMOVAL, "a saved voter change beside a learner that no request removed"),
  LEARNER_REQUEST_FOR_VOTER(Rule.UNREQUESTED_REMOVAL, "a request to add a voter as a learner"),
  RESTART_AFTER_CREATION(Rule.GROUP_LOST, "a restart of a host that had created a replica"),
  RESTART_AFTER_DELETION(Rule.GROUP_RETURNED, "a restart of a host that had deleted a replica"),
  SAVED_BACKUP(Rule.BACKUP_LOST, "a power loss after a saved backup"),
  TOOL_CALL(Rule.BACKUP_TOOL_FAILED, "a call of a backup tool without a fault"),
  FAULT_CYCLE(Rule.RESOURCE_LEAK, "a repeated fault cycle"),
  BOUNDED_LOG(Rule.RESOURCE_LEAK, "a repeated fault cycle with automatic snapshots");

  private final ClaimLevel requiredLevel;
  private final @Nullable Rule simulatorRule;
  private final String description;

  Precondition(ClaimLevel requiredLevel, String description) {
    this(requiredLevel, null, description);
  }

  Precondition(Rule simulatorRule, String description) {
    this(ClaimLevel.STATE_MACHINE, simulatorRule, description);
  }

  Precondition(ClaimLevel requiredLevel, @Nullable Rule simulatorRule, String description) {
    this.requiredLevel = requiredLevel;
    this.simulatorRule = simulatorRule;
    this.description = description;
  }

  /** Returns the stable name that reports use, such as "leader-commit". */
  public String getId() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns the lowest claim level at which an adapter reports what the check needs. */
  public ClaimLevel getRequiredLevel() {
    return requiredLevel;
  }

  /** Returns the rule of a check that the simulator makes; null for a check of the model. */
  public @Nullable Rule getSimulatorRule() {
    return simulatorRule;
  }

  /** Returns a noun phrase, such as "a leader's commit". */
  public String getDescription() {
    return description;
  }
}
