package io.crashpoint.triage.attribution;

import io.crashpoint.model.Rule;

/** Words the violation of each rule for the title of a finding. */
final class Consequences {
  private Consequences() {}

  static String describeViolation(Rule rule) {
    return switch (rule) {
      case SAVED_ENTRY_LOST -> "a committed entry is lost";
      case NOT_LINEARIZABLE -> "the history of the clients is not linearizable";
      case DURABLE_ENTRY_LOST -> "acknowledged entries are lost";
      case ACKNOWLEDGED_ENTRY_DISCARDED -> "a node discards acknowledged entries";
      case COMMIT_WITHOUT_QUORUM -> "an entry is committed without a durable quorum";
      case UNSAVED_WRITE_ACKNOWLEDGED -> "an uncommitted write is acknowledged to its client";
      case ACKNOWLEDGED_BEFORE_DURABLE -> "entries are acknowledged before they are durable";
      case INCOHERENT_RECOVERY -> "the recovered log and snapshot are inconsistent";
      case WRONG_RECOVERED_VOTERS -> "a node restarts with the wrong voters";
      case WRONG_VOTERS -> "a node uses the wrong voters";
      case WRONG_SNAPSHOT_DATA -> "a snapshot holds the wrong state";
      case WRONG_SNAPSHOT_VOTERS -> "a snapshot holds the wrong voters";
      case ACKNOWLEDGED_SNAPSHOT_LOST -> "an acknowledged snapshot is lost";
      case LOG_MISMATCH -> "the log matching property is violated";
      case UNSAVED_ENTRY_COMMITTED -> "the commit index covers an uncommitted entry";
      case WRONG_APPLY -> "the state machine diverges from the log";
      case STALE_READ -> "a linearizable read is stale";
      case WRONG_WORKLOAD_STATE -> "the application state diverges from the log";
      case WRONG_WORKLOAD_RESULT -> "a client of the application gets a wrong result";
      case WORKLOAD_INVARIANT -> "an invariant of the application is violated";
      case TWO_LEADERS -> "a term has two leaders";
      case LEADER_WITHOUT_QUORUM -> "a leader is elected without a quorum";
      case DOUBLE_VOTE -> "a node votes twice in a term";
      case VOTE_BEFORE_DURABLE -> "a vote is used before it is durable";
      case WRONG_RECOVERED_VOTE -> "a node restarts with the wrong term or vote";
      case VOTE_FOR_STALE_LOG -> "a node votes for a candidate with a stale log";
      case TERM_REGRESSION -> "a node's term decreases";
      case UNSAFE_MEMBERSHIP_CHANGE -> "a membership change is unsafe";
      case ACTIVE_BEFORE_RECOVERY -> "a node is active before it has recovered";
      case ACTIVE_AFTER_STOP -> "a node is active after its stop has completed";
      case GROUP_LOST -> "a host loses a group";
      case GROUP_RETURNED -> "a deleted group returns";
      case CANNOT_RESTART -> "a node cannot restart";
      case NODE_FAILED -> "a node fails";
      case WRONG_RESTORE -> "a restored cluster has the wrong data or voters";
      case BACKUP_LOST -> "a saved backup is lost";
      case BACKUP_TOOL_FAILED -> "a backup tool fails";
      case EARLIER_CLUSTER_EFFECT -> "an earlier cluster affects a restored one";
      case NODE_HUNG -> "a node hangs";
      case NO_PROGRESS -> "progress stops after all faults have ended";
      case UNREQUESTED_REMOVAL -> "a member is removed without a request";
      case RESOURCE_LEAK -> "a node leaks resources";
    };
  }
}
