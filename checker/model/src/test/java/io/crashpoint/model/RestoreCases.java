package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import java.util.stream.Stream;

/** Alterations of a cluster that was restored after A and B had saved a command at index 2. */
final class RestoreCases {
  private RestoreCases() {}

  static Stream<RuleCase> listCases() {
    return Stream.of(
        new RuleCase(
            Rule.WRONG_RESTORE,
            "backup-lacks-writes",
            bad -> restoreCluster(acknowledgeWrite(), false, ABC).recoverNode(A, bad ? 1 : 2)),
        // Only an export must include a write that no client knows of.
        new RuleCase(
            Rule.WRONG_RESTORE,
            "backup-lacks-writes",
            bad -> restoreCluster(createSavedWrite(), bad, ABC).recoverNode(A, 1)),
        // Only an export may include an uncommitted write.
        new RuleCase(
            Rule.WRONG_RESTORE,
            "data-not-in-backup",
            bad ->
                restoreCluster(createSavedWrite().proposeCommand(A), !bad, ABC).recoverNode(A, 3)),
        new RuleCase(
            Rule.WRONG_RESTORE,
            "restored-nodes-differ",
            bad ->
                restoreCluster(createSavedWrite(), false, ABC)
                    .recoverNode(A, 2)
                    .startNode(C, Event.DiskOrigin.RESTORED)
                    .recoverNode(
                        C,
                        createSavedWrite().nodes[A].log.subList(0, bad ? 1 : 2),
                        0,
                        state -> state.votedFor = NodeSet.NO_NODE)),
        new RuleCase(
            Rule.WRONG_RESTORE,
            "restored-voters-differ",
            bad -> restoreCluster(createSavedWrite(), false, bad ? ABD : ABC).recoverNode(A, 2)),
        new RuleCase(
            Rule.DURABLE_ENTRY_LOST,
            "durable-entries-missing",
            bad -> createRestoredNode().crashNode(A).startNode(A).recoverNode(A, bad ? 1 : 2)),
        new RuleCase(
            Rule.EARLIER_CLUSTER_EFFECT,
            "foreign-term-adopted",
            bad ->
                createRestoredNode()
                    .emitEvent(
                        A,
                        new Event.ForeignMessageReceived(
                            B, new Message(Message.Kind.VOTE_REQUEST, 9, 2, 1, false)))
                    .storeVote(A, 9, bad ? B : A)),
        new RuleCase(
            Rule.EARLIER_CLUSTER_EFFECT,
            "foreign-directory-recovered",
            bad -> {
              Script script =
                  createRestoredNode().crashNode(A).startNode(A, Event.DiskOrigin.EARLIER_CLUSTER);
              return bad
                  ? script.recoverNode(A, 2)
                  : script.emitEvent(A, createFailure(Event.FailureKind.THREW, false));
            }),
        RuleCase.addStep(
            Rule.BACKUP_LOST,
            "backup-lost",
            Script::createCluster,
            script -> script.emitEvent(B, createFailure(Event.FailureKind.BACKUP_LOST, true))),
        RuleCase.addStep(
            Rule.BACKUP_TOOL_FAILED,
            "tool-failed",
            Script::createCluster,
            script -> script.emitEvent(B, createFailure(Event.FailureKind.TOOL_FAILED, true))));
  }

  private static Event createFailure(Event.FailureKind kind, boolean faultInjected) {
    return new Event.Failed(kind, "", faultInjected);
  }

  private static Script acknowledgeWrite() {
    return createSavedWrite().emitEvent(A, new Event.WriteAcknowledged(1, 102, 2));
  }

  private static Script createRestoredNode() {
    return restoreCluster(acknowledgeWrite(), false, ABC).recoverNode(A, 2);
  }

  /** Leaves A in its first recovery. */
  private static Script restoreCluster(Script earlier, boolean exported, Configuration voters) {
    return earlier
        .emitEvent(A, new Event.BackupStarted(exported))
        .emitEvent(A, new Event.BackupSaved())
        .emitEvent(A, new Event.ClusterRestored(voters))
        .startNode(A, Event.DiskOrigin.RESTORED);
  }
}
