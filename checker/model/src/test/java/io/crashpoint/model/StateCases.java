package io.crashpoint.model;

import static io.crashpoint.model.RuleCase.addStep;
import static io.crashpoint.model.RuleCase.omitStep;
import static io.crashpoint.model.Scenarios.createDivergedLogs;
import static io.crashpoint.model.Scenarios.createRetainedVoter;
import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Scenarios.recoverInstall;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.JOINT;
import static io.crashpoint.model.Script.createCluster;

import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Alterations of snapshots, state machines and recoveries. */
final class StateCases {
  private static final StateDigest STATE = createSavedWrite().getState(A, 2);

  private StateCases() {}

  static Stream<RuleCase> listCases() {
    return Stream.of(
            listSnapshotCases(),
            listStateMachineCases(),
            listDurabilityCases(),
            listCoherenceCases(),
            listVoterCases(),
            listLifecycleCases())
        .flatMap(List::stream);
  }

  /** Restarts B after it saved indexes 1 to 4, with a snapshot at index 2. */
  private static RuleCase alterRecovery(Rule rule, String cause, Consumer<Recovery> edit) {
    return new RuleCase(
        rule,
        cause,
        bad ->
            createSavedWrite()
                .saveSnapshot(B)
                .proposeCommand(A)
                .proposeCommand(A)
                .saveEntries(A, B)
                .restartNode(B, bad ? edit : state -> {}));
  }

  private static List<RuleCase> listSnapshotCases() {
    return List.of(
        new RuleCase(
            Rule.WRONG_SNAPSHOT_VOTERS,
            "saved-snapshot-configuration",
            bad ->
                createSavedWrite()
                    .proposeConfiguration(A, JOINT)
                    .emitEvent(
                        A, new Event.SnapshotSaved(new SnapshotMetadata(2, 1, bad ? JOINT : ABC)))),
        new RuleCase(
            Rule.WRONG_SNAPSHOT_VOTERS,
            "received-snapshot-configuration",
            bad ->
                createCluster()
                    .proposeConfiguration(A, JOINT)
                    .saveEntries(A, B)
                    .emitEvent(
                        C,
                        new Event.InstallStarted(new SnapshotMetadata(2, 1, bad ? ABD : JOINT)))),
        new RuleCase(
            Rule.WRONG_SNAPSHOT_DATA,
            "index-disagrees-with-content",
            bad ->
                createSavedWrite()
                    .emitEvent(A, new Event.SnapshotCaptured(STATE))
                    .emitEvent(
                        A, new Event.SnapshotSaved(new SnapshotMetadata(bad ? 1 : 2, 1, ABC)))),
        new RuleCase(
            Rule.WRONG_SNAPSHOT_DATA,
            "saved-snapshot-of-unsaved-entry",
            bad ->
                createSavedWrite()
                    .proposeCommand(A)
                    .emitEvent(
                        A, new Event.SnapshotSaved(new SnapshotMetadata(bad ? 3 : 2, 1, ABC)))),
        new RuleCase(
            Rule.WRONG_SNAPSHOT_DATA,
            "restored-bytes-damaged",
            bad ->
                createSavedWrite()
                    .emitEvent(
                        C,
                        new Event.SnapshotRestored(new StateDigest(2, STATE.digest(), !bad), 9))),
        new RuleCase(
            Rule.WRONG_SNAPSHOT_DATA,
            "restored-state-not-saved",
            bad ->
                createSavedWrite()
                    .emitEvent(
                        C,
                        new Event.SnapshotRestored(bad ? new StateDigest(2, 5, true) : STATE, 9))));
  }

  private static List<RuleCase> listStateMachineCases() {
    return List.of(
        new RuleCase(
            Rule.UNSAVED_WRITE_ACKNOWLEDGED,
            "voters-not-saved",
            bad ->
                createSavedWrite()
                    .emitEvent(A, new Event.VoterChangeAcknowledged(bad ? ABD : ABC))),
        new RuleCase(
            Rule.WRONG_APPLY,
            "refused-command-applied",
            bad ->
                createCluster()
                    .proposeCommand(A)
                    .emitEvent(A, bad ? new Event.WriteRefused(1, 102) : new Event.ClientFailed(1))
                    .saveEntries(A, B)),
        new RuleCase(
            Rule.WRONG_APPLY,
            "refused-command-applied",
            bad ->
                createCluster()
                    .proposeCommand(A)
                    .saveEntries(A, B)
                    .emitEvent(A, new Event.WriteRefused(1, bad ? 102 : 7))),
        omitStep(
            Rule.WRONG_APPLY,
            "entry-not-saved",
            () -> createCluster().proposeCommand(A).receiveEntries(A, C),
            script -> script.saveEntries(A, B),
            script -> script.emitEvent(C, new Event.Applied(2, 102, STATE.digest()))),
        new RuleCase(
            Rule.WRONG_APPLY,
            "wrong-command",
            bad ->
                createSavedWrite()
                    .receiveEntries(A, C)
                    .emitEvent(C, new Event.Applied(2, bad ? 7 : 102, STATE.digest()))),
        addStep(
            Rule.WRONG_APPLY,
            "command-repeated",
            Scenarios::createSavedWrite,
            script ->
                script.emitEvent(
                    B, new Event.Applied(2, 102, Digests.extendState(STATE.digest(), 102)))),
        addStep(
            Rule.WRONG_APPLY,
            "command-skipped",
            () -> createSavedWrite().proposeCommand(A).saveEntries(A, B).receiveEntries(A, C),
            script ->
                script.emitEvent(
                    C, new Event.Applied(3, 103, Digests.extendState(Digests.EMPTY_STATE, 103)))),
        new RuleCase(
            Rule.STALE_READ,
            "completed-operation-missing",
            bad ->
                createSavedWrite()
                    .emitEvent(A, new Event.WriteAcknowledged(1, 102, 2))
                    .emitEvent(C, new Event.ClientCalled(2, 0))
                    .emitEvent(C, new Event.ReadAnswered(2, bad ? StateDigest.EMPTY : STATE))),
        omitStep(
            Rule.STALE_READ,
            "state-not-saved",
            () -> createCluster().proposeCommand(A),
            script -> script.saveEntries(A, B),
            script -> script.emitEvent(A, new Event.ReadAnswered(2, STATE))));
  }

  private static List<RuleCase> listDurabilityCases() {
    return List.of(
        new RuleCase(
            Rule.DURABLE_ENTRY_LOST,
            "acknowledged-entries-missing",
            bad -> createSavedWrite().crashNode(B).startNode(B).recoverNode(B, bad ? 1 : 2)),
        new RuleCase(
            Rule.NOT_LINEARIZABLE,
            "completed-write-missing",
            bad ->
                createSavedWrite()
                    .emitEvent(
                        A,
                        new Event.OperationStarted(
                            1, A, Event.OperationKind.WRITE, "key", "", "v1"))
                    .emitEvent(A, new Event.OperationEnded(1, Event.OperationResult.SUCCEEDED, ""))
                    .emitEvent(
                        B,
                        new Event.OperationStarted(2, B, Event.OperationKind.READ, "key", "", ""))
                    .emitEvent(
                        B,
                        new Event.OperationEnded(
                            2, Event.OperationResult.SUCCEEDED, bad ? "" : "v1"))),
        RuleCase.omitStep(
            Rule.ACKNOWLEDGED_SNAPSHOT_LOST,
            "snapshot-behind-acknowledgement",
            Scenarios::createSavedWrite,
            script -> script.saveSnapshot(A),
            script -> script.emitEvent(A, new Event.SnapshotAcknowledged(2)).restartNode(A)),
        new RuleCase(
            Rule.DURABLE_ENTRY_LOST,
            "durable-entries-missing",
            bad ->
                createCluster()
                    .proposeCommand(A)
                    .syncLog(A)
                    .crashNode(A)
                    .startNode(A)
                    .recoverNode(A, bad ? 1 : 2)),
        new RuleCase(
            Rule.DURABLE_ENTRY_LOST,
            "acknowledged-entries-missing",
            bad ->
                createCluster()
                    .proposeCommand(A)
                    .receiveEntries(A, B)
                    .restartNode(B)
                    .acknowledgeIndex(B, A, bad ? 2 : 1)
                    .crashNode(B)
                    .startNode(B)
                    .recoverNode(B, 1)),
        alterRecovery(Rule.INCOHERENT_RECOVERY, "hole-in-log", state -> state.entries.remove(0)));
  }

  private static List<RuleCase> listCoherenceCases() {
    return List.of(
        alterRecovery(
            Rule.INCOHERENT_RECOVERY,
            "hole-in-log",
            state -> state.retainLogFrom(1).entries.remove(1)),
        alterRecovery(
            Rule.INCOHERENT_RECOVERY,
            "entries-out-of-order",
            state -> state.entries.add(state.entries.get(0))),
        alterRecovery(
            Rule.INCOHERENT_RECOVERY, "gap-after-snapshot", state -> state.retainLogFrom(4)),
        alterRecovery(
            Rule.INCOHERENT_RECOVERY,
            "entry-altered",
            state -> state.entries.set(0, new LogEntry(3, 1, 7, null))),
        alterRecovery(
            Rule.INCOHERENT_RECOVERY,
            "snapshot-not-in-history",
            state -> state.snapshot = new SnapshotMetadata(2, 2, ABC)),
        alterRecovery(Rule.INCOHERENT_RECOVERY, "wrong-last-entry", state -> state.lastTerm = 0),
        alterRecovery(
            Rule.INCOHERENT_RECOVERY, "commit-beyond-history", state -> state.commitIndex = 5),
        alterRecovery(
            Rule.INCOHERENT_RECOVERY,
            "snapshot-bytes-damaged",
            state -> state.state = new StateDigest(2, STATE.digest(), false)),
        alterRecovery(
            Rule.INCOHERENT_RECOVERY,
            "state-behind-snapshot",
            state -> state.state = StateDigest.EMPTY),
        alterRecovery(
            Rule.INCOHERENT_RECOVERY,
            "state-differs",
            state -> state.state = new StateDigest(2, 5, true)),
        new RuleCase(
            Rule.INCOHERENT_RECOVERY,
            "commit-not-saved",
            bad ->
                createCluster()
                    .proposeCommand(A)
                    .restartNode(A, state -> state.commitIndex = bad ? 2 : 1)),
        new RuleCase(
            Rule.INCOHERENT_RECOVERY,
            "state-ahead-of-history",
            bad ->
                createCluster()
                    .proposeCommand(A)
                    .restartNode(A, state -> state.state = bad ? STATE : StateDigest.EMPTY)),
        omitStep(
            Rule.INCOHERENT_RECOVERY,
            "history-never-held",
            Scenarios::createSavedWrite,
            script -> script.receiveEntries(A, C),
            script ->
                script
                    .crashNode(C)
                    .startNode(C)
                    .recoverNode(C, script.nodes[A].log, 0, state -> {})),
        new RuleCase(
            Rule.INCOHERENT_RECOVERY,
            "log-conflicts-with-snapshot",
            bad -> {
              Script script =
                  createDivergedLogs(null)
                      .saveEntries(B, C)
                      .saveSnapshot(B)
                      .startInstall(B, A)
                      .crashNode(A)
                      .startNode(A);
              List<LogEntry> retained = script.nodes[bad ? A : B].log;
              return script.recoverNode(
                  A, script.nodes[B].log, 2, state -> state.retainLogFrom(1).entries = retained);
            }));
  }

  private static List<RuleCase> listVoterCases() {
    return List.of(
        new RuleCase(
            Rule.WRONG_RECOVERED_VOTERS,
            "voters-older-than-history",
            bad -> recoverInstall(state -> state.configuration = bad ? ABC : ABD)),
        new RuleCase(
            Rule.WRONG_RECOVERED_VOTERS,
            "voters-not-in-history",
            bad ->
                createRetainedVoter()
                    .startInstall(A, B)
                    .restartNode(B, state -> state.configuration = bad ? ABD : JOINT)),
        alterRecovery(
            Rule.WRONG_SNAPSHOT_VOTERS,
            "recovered-snapshot-configuration",
            state -> state.snapshot = new SnapshotMetadata(2, 1, ABD)),
        alterRecovery(Rule.WRONG_RECOVERED_VOTE, "term-lost", state -> state.term = 0),
        new RuleCase(
            Rule.WRONG_RECOVERED_VOTE,
            "term-behind-log",
            bad -> {
              Script script = createSavedWrite().replicateLog(A, C).electLeader(B, 2, C);
              // A writes the entry of term 2 before that term.
              return script
                  .restartNode(A)
                  .appendEntry(A, script.nodes[B].log.get(2))
                  .crashNode(A)
                  .startNode(A)
                  .recoverNode(
                      A,
                      script.nodes[B].log,
                      0,
                      state -> {
                        state.term = bad ? 1 : 2;
                        state.votedFor = bad ? A : NodeSet.NO_NODE;
                      });
            }),
        alterRecovery(
            Rule.WRONG_RECOVERED_VOTE, "vote-lost", state -> state.votedFor = NodeSet.NO_NODE),
        alterRecovery(Rule.WRONG_RECOVERED_VOTE, "vote-never-cast", state -> state.term = 2));
  }

  private static List<RuleCase> listLifecycleCases() {
    Supplier<Script> recovering =
        () -> createSavedWrite().storeVote(B, 2, B).crashNode(B).startNode(B);
    UnaryOperator<Script> recover = script -> script.recoverNode(B, 2);
    return List.of(
        omitStep(
            Rule.ACTIVE_BEFORE_RECOVERY,
            "campaigned",
            recovering,
            recover,
            script -> script.requestVote(B, C)),
        omitStep(
            Rule.ACTIVE_BEFORE_RECOVERY,
            "voted",
            recovering,
            recover,
            script -> script.sendMessage(B, C, new Message(Kind.PRE_VOTE_RESPONSE, 3, 0, 0, true))),
        omitStep(
            Rule.ACTIVE_BEFORE_RECOVERY,
            "acknowledged",
            recovering,
            recover,
            script -> script.acknowledgeIndex(B, A, 1)),
        omitStep(
            Rule.ACTIVE_BEFORE_RECOVERY,
            "served",
            recovering,
            recover,
            script -> script.emitEvent(B, new Event.ReadAnswered(1, STATE))),
        new RuleCase(
            Rule.CANNOT_RESTART,
            "stopped",
            bad ->
                recovering
                    .get()
                    .emitEvent(B, new Event.Failed(Event.FailureKind.STOPPED, "", !bad))),
        new RuleCase(
            Rule.NODE_FAILED,
            "threw",
            bad ->
                createCluster().emitEvent(B, new Event.Failed(Event.FailureKind.THREW, "", !bad))),
        addStep(
            Rule.NODE_HUNG,
            "hung",
            Script::createCluster,
            script -> script.emitEvent(B, new Event.Failed(Event.FailureKind.HUNG, "", false))),
        addStep(
            Rule.NODE_HUNG,
            "hung",
            Script::createCluster,
            script -> script.emitEvent(B, new Event.Failed(Event.FailureKind.HUNG, "", true))),
        addStep(
            Rule.NO_PROGRESS,
            "stalled",
            Script::createCluster,
            script -> script.emitEvent(B, new Event.Failed(Event.FailureKind.STALLED, "", false))),
        addWorkloadFailure(Rule.WRONG_WORKLOAD_STATE, "diverged", Event.FailureKind.DIVERGED),
        addWorkloadFailure(
            Rule.WRONG_WORKLOAD_RESULT, "wrong-result", Event.FailureKind.WRONG_RESULT),
        addWorkloadFailure(
            Rule.WORKLOAD_INVARIANT, "invariant-violated", Event.FailureKind.INVARIANT_VIOLATED),
        addStep(
            Rule.UNREQUESTED_REMOVAL,
            "removed-member",
            Script::createCluster,
            script ->
                script.emitEvent(B, new Event.Failed(Event.FailureKind.REMOVED_MEMBER, "", true))),
        createFailureCase(Rule.GROUP_LOST, Event.FailureKind.GROUP_LOST),
        createFailureCase(Rule.GROUP_RETURNED, Event.FailureKind.GROUP_RETURNED),
        addStep(
            Rule.ACTIVE_AFTER_STOP,
            "active-after-stop",
            Script::createCluster,
            script ->
                script.emitEvent(
                    B, new Event.Failed(Event.FailureKind.ACTIVE_AFTER_STOP, "", true))),
        addStep(
            Rule.RESOURCE_LEAK,
            "leaked",
            Script::createCluster,
            script -> script.emitEvent(B, new Event.Failed(Event.FailureKind.LEAKED, "", false))));
  }

  private static RuleCase addWorkloadFailure(Rule rule, String cause, Event.FailureKind kind) {
    return addStep(
        rule,
        cause,
        Script::createCluster,
        script -> script.emitEvent(B, new Event.Failed(kind, "", true)));
  }

  private static RuleCase createFailureCase(Rule rule, Event.FailureKind kind) {
    return addStep(
        rule,
        rule.getId(),
        Script::createCluster,
        script -> script.emitEvent(B, new Event.Failed(kind, "", true)));
  }
}
