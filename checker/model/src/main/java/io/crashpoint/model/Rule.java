package io.crashpoint.model;

import java.util.Locale;

/** The rules of the model, the most severe first. */
public enum Rule {
  SAVED_ENTRY_LOST(
      Severity.DATA_LOSS,
      "A saved entry keeps its index and content, and every later leader holds it."),
  NOT_LINEARIZABLE(
      Severity.DATA_LOSS,
      "The operations of client processes have a sequential order that respects real time."),
  DURABLE_ENTRY_LOST(
      Severity.DATA_LOSS,
      "A restarted node holds every entry that it acknowledged or reported durable."),
  ACKNOWLEDGED_ENTRY_DISCARDED(
      Severity.DATA_LOSS,
      "A node removes an acknowledged entry only when it conflicts with a leader's log."),
  COMMIT_WITHOUT_QUORUM(
      Severity.DATA_LOSS,
      "An entry is saved only after durability notices from a quorum of every voter set in force."),
  UNSAVED_WRITE_ACKNOWLEDGED(
      Severity.DATA_LOSS,
      "A client is told that a write is saved only when it is saved at that index."),
  ACKNOWLEDGED_BEFORE_DURABLE(
      Severity.DATA_LOSS,
      "A node acknowledges only entries that it holds durably, in a durable term."),
  WRONG_RESTORE(
      Severity.DATA_LOSS,
      "A restored cluster has its new voters and exactly one state, with every write that preceded the backup."),
  BACKUP_LOST(
      Severity.DATA_LOSS, "A saved backup survives a power loss and an interrupted later backup."),
  GROUP_LOST(
      Severity.DATA_LOSS,
      "A host restarts with every replica that it has created and was not asked to delete."),
  GROUP_RETURNED(
      Severity.INCONSISTENCY,
      "A host never opens a replica that it has deleted, and a new replica starts empty."),
  EARLIER_CLUSTER_EFFECT(
      Severity.INCONSISTENCY,
      "No message or directory of an earlier cluster affects a restored one."),
  INCOHERENT_RECOVERY(
      Severity.INCONSISTENCY,
      "A restarted node's snapshot, log and state machine describe one history that it held."),
  WRONG_RECOVERED_VOTERS(
      Severity.INCONSISTENCY,
      "A restarted node's voter set is the newest configuration in its history."),
  WRONG_VOTERS(
      Severity.INCONSISTENCY,
      "A running node's voter set is the newest configuration in its history."),
  WRONG_SNAPSHOT_DATA(
      Severity.INCONSISTENCY, "A snapshot holds exactly the saved state at its index."),
  WRONG_SNAPSHOT_VOTERS(
      Severity.INCONSISTENCY, "A snapshot holds the configuration in force at its index."),
  ACKNOWLEDGED_SNAPSHOT_LOST(
      Severity.INCONSISTENCY,
      "A restarted node has a snapshot through the index that a snapshot request acknowledged."),
  LOG_MISMATCH(
      Severity.INCONSISTENCY,
      "A log is contiguous, and an index and a term identify one entry and all entries before it."),
  UNSAVED_ENTRY_COMMITTED(
      Severity.INCONSISTENCY, "A node's commit index covers only saved entries in its own log."),
  WRONG_APPLY(
      Severity.INCONSISTENCY, "A state machine applies the saved commands in order, each once."),
  STALE_READ(
      Severity.INCONSISTENCY,
      "A read returns a saved state that includes every operation completed before it began."),
  WRONG_WORKLOAD_STATE(
      Severity.INCONSISTENCY,
      "A workload's state equals a replay of the committed commands through its applied index, and keeps what it flushed."),
  WRONG_WORKLOAD_RESULT(
      Severity.INCONSISTENCY,
      "A workload's results equal those of a replay of the committed commands, and an exactly-once command takes effect once."),
  WORKLOAD_INVARIANT(
      Severity.INCONSISTENCY, "A workload's state and clients pass their own checks."),
  TWO_LEADERS(
      Severity.UNSAFE_PROTOCOL,
      "A term has at most one leader, which does not resume it after a restart."),
  LEADER_WITHOUT_QUORUM(
      Severity.UNSAFE_PROTOCOL,
      "A node leads only with the votes of a majority of every voter set in force."),
  DOUBLE_VOTE(Severity.UNSAFE_PROTOCOL, "A node votes for at most one candidate in a term."),
  VOTE_BEFORE_DURABLE(
      Severity.UNSAFE_PROTOCOL,
      "A node's term and vote are durable before it grants the vote or acts on it."),
  WRONG_RECOVERED_VOTE(
      Severity.UNSAFE_PROTOCOL,
      "A restarted node keeps its durable term and vote, and holds no vote that it never cast. Its term is at least that of its last entry."),
  VOTE_FOR_STALE_LOG(
      Severity.UNSAFE_PROTOCOL,
      "A node votes only for a candidate whose log is at least as up to date as its own."),
  TERM_REGRESSION(Severity.UNSAFE_PROTOCOL, "A node never returns to an earlier term."),
  UNSAFE_MEMBERSHIP_CHANGE(
      Severity.UNSAFE_PROTOCOL,
      "Voters change one overlapping step at a time, after a commit in the leader's own term."),
  ACTIVE_BEFORE_RECOVERY(
      Severity.UNSAFE_PROTOCOL,
      "Until recovery finishes, a node refuses to vote, campaign, acknowledge or serve."),
  ACTIVE_AFTER_STOP(
      Severity.UNSAFE_PROTOCOL,
      "After its stop has completed, a node neither writes, sends nor calls its state machine."),
  CANNOT_RESTART(
      Severity.UNAVAILABILITY, "A node restarts from every disk state that a crash can leave."),
  NODE_FAILED(
      Severity.UNAVAILABILITY, "A node throws or stops only after an I/O error or corruption."),
  BACKUP_TOOL_FAILED(
      Severity.UNAVAILABILITY,
      "A backup, export or restore succeeds when it is repeated without a fault, and an export changes no directory."),
  NODE_HUNG(Severity.UNAVAILABILITY, "Every task of a node terminates."),
  NO_PROGRESS(
      Severity.UNAVAILABILITY,
      "After faults stop, the cluster commits and every member catches up."),
  UNREQUESTED_REMOVAL(
      Severity.UNAVAILABILITY,
      "A voter or a learner loses its role only by a request for that change."),
  RESOURCE_LEAK(Severity.UNAVAILABILITY, "A node's files, bytes and descriptors stay bounded.");

  private final Severity severity;
  private final String promise;

  Rule(Severity severity, String promise) {
    this.severity = severity;
    this.promise = promise;
  }

  /** Returns the stable name that reports and baselines use, such as "double-vote". */
  public String getId() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public String getPromise() {
    return promise;
  }

  public Severity getSeverity() {
    return severity;
  }
}
