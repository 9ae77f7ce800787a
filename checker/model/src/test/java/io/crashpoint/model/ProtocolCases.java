package io.crashpoint.model;

import static io.crashpoint.model.RuleCase.addStep;
import static io.crashpoint.model.RuleCase.omitStep;
import static io.crashpoint.model.Scenarios.createDivergedLogs;
import static io.crashpoint.model.Scenarios.createRetainedVoter;
import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.E;
import static io.crashpoint.model.Script.JOINT;
import static io.crashpoint.model.Script.createCluster;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.List;
import java.util.stream.Stream;

/** Alterations of replication, commits, votes and membership changes. */
final class ProtocolCases {
  private static final Message OTHER = new Message(Kind.OTHER, 1, 0, 0, false);
  private static final Message GRANT = new Message(Kind.VOTE_RESPONSE, 2, 0, 0, true);

  private ProtocolCases() {}

  static Stream<RuleCase> listCases() {
    return Stream.of(
            listAcknowledgementCases(),
            listLogCases(),
            listCommitCases(),
            listVoteCases(),
            listElectionCases(),
            listMembershipCases())
        .flatMap(List::stream);
  }

  private static List<RuleCase> listAcknowledgementCases() {
    return List.of(
        omitStep(
            Rule.ACKNOWLEDGED_BEFORE_DURABLE,
            "entries-not-durable",
            () -> createCluster().proposeCommand(A).receiveEntries(A, B),
            script -> script.syncLog(B),
            script -> script.acknowledgeIndex(B, A, 2)),
        omitStep(
            Rule.ACKNOWLEDGED_BEFORE_DURABLE,
            "entries-not-durable",
            () ->
                createDivergedLogs(null)
                    .receiveEntries(B, A)
                    .emitEvent(A, new Event.LogDurable(2, 1)),
            script -> script.syncLog(A),
            script -> script.acknowledgeIndex(A, B, 2)),
        omitStep(
            Rule.ACKNOWLEDGED_BEFORE_DURABLE,
            "entries-not-in-log",
            () -> createDivergedLogs(null).deliverLeaderMessage(B, A, Kind.HEARTBEAT, 0),
            script -> script.receiveEntries(B, A).syncLog(A),
            script -> script.acknowledgeIndex(A, B, 2)),
        omitStep(
            Rule.ACKNOWLEDGED_BEFORE_DURABLE,
            "term-not-durable",
            () -> createCluster().electLeader(B, 2, A),
            script -> script.storeVote(C, 2, NodeSet.NO_NODE),
            script -> script.acknowledgeIndex(C, B, 1)));
  }

  private static List<RuleCase> listLogCases() {
    return List.of(
        addStep(
            Rule.ACKNOWLEDGED_ENTRY_DISCARDED,
            "truncation-without-conflict",
            () -> createCluster().proposeCommand(A).replicateLog(A, B),
            script -> script.truncateLog(B, 2)),
        new RuleCase(
            Rule.ACKNOWLEDGED_ENTRY_DISCARDED,
            "install-without-conflict",
            bad -> Scenarios.createSuffixPastSnapshot().startInstall(A, B).finishInstall(B, !bad)),
        addStep(
            Rule.SAVED_ENTRY_LOST,
            "truncation-below-commit",
            Scenarios::createSavedWrite,
            script -> script.truncateLog(B, 2)),
        addStep(
            Rule.SAVED_ENTRY_LOST,
            "append-replaces-saved-entry",
            () ->
                createDivergedLogs(null)
                    .saveEntries(B, C)
                    .saveSnapshot(B)
                    .copyEntries(B, D, 1)
                    .startInstall(B, D),
            script -> script.appendEntry(D, script.nodes[A].log.get(1))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "leader-log-replaced",
            bad ->
                createCluster()
                    .saveSnapshot(A)
                    .startInstall(A, B)
                    .electLeader(B, 2, C)
                    .emitEvent(
                        B,
                        new Event.InstallFinished(new SnapshotMetadata(1, 1, ABC), bad ? 1 : 2))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "entry-differs",
            bad -> createSavedWrite().appendEntry(C, new LogEntry(2, 1, bad ? 7 : 102, null))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "append-not-contiguous",
            bad ->
                createSavedWrite()
                    .proposeCommand(A)
                    .appendEntry(bad ? C : B, new LogEntry(3, 1, 103, null))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "entry-not-from-leader",
            bad -> createCluster().proposeCommand(bad ? B : A)),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "notice-for-unknown-entry",
            bad -> createCluster().emitEvent(B, new Event.LogDurable(bad ? 2 : 1, 1))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "install-keeps-unrelated-log",
            bad ->
                createRetainedVoter()
                    .startInstall(A, B)
                    .emitEvent(
                        B,
                        new Event.InstallFinished(new SnapshotMetadata(4, 1, ABD), bad ? 2 : 4))));
  }

  private static List<RuleCase> listCommitCases() {
    return List.of(
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "too-few-acknowledgements",
            () -> createCluster().proposeCommand(A).syncLog(A).replicateLog(A, D),
            script -> script.replicateLog(A, B),
            script -> script.commitIndex(A, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "too-few-acknowledgements",
            () -> createCluster().proposeConfiguration(A, JOINT).syncLog(A).replicateLog(A, D),
            script -> script.replicateLog(A, C),
            script -> script.commitIndex(A, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "too-few-acknowledgements",
            () ->
                createCluster(Scenarios.HALF_OF_EVEN)
                    .proposeConfiguration(A, Scenarios.ABCD)
                    .syncLog(A)
                    .replicateLog(A, B),
            script -> script.replicateLog(A, C),
            script -> script.commitIndex(A, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "too-few-acknowledgements",
            () ->
                createDivergedLogs(null)
                    .storeVote(A, 2, NodeSet.NO_NODE)
                    .deliverMessage(A, B, new Message(Kind.FETCH_REQUEST, 2, 2, 1, false)),
            script -> script.replicateLog(B, A),
            script -> script.commitIndex(B, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "leader-copy-not-durable",
            () -> createCluster().proposeCommand(A).replicateLog(A, B),
            script -> script.syncLog(A),
            script -> script.commitIndex(A, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "entry-of-earlier-term",
            Scenarios::createOldEntryOnMajority,
            script -> script.replicateLog(A, C),
            script -> script.commitIndex(A, 2)),
        omitStep(
            Rule.UNSAVED_ENTRY_COMMITTED,
            "commit-beyond-log",
            Scenarios::createSavedWrite,
            script -> script.receiveEntries(A, C),
            script -> script.commitIndex(C, 2)),
        omitStep(
            Rule.UNSAVED_ENTRY_COMMITTED,
            "not-committed-by-leader",
            () -> createCluster().proposeCommand(A).receiveEntries(A, C),
            script -> script.saveEntries(A, B),
            script -> script.commitIndex(C, 2)),
        omitStep(
            Rule.UNSAVED_ENTRY_COMMITTED,
            "conflicts-with-saved",
            () ->
                createDivergedLogs(null)
                    .saveEntries(B, C)
                    .deliverLeaderMessage(B, A, Kind.HEARTBEAT, 0),
            script -> script.receiveEntries(B, A),
            script -> script.commitIndex(A, 2)),
        omitStep(
            Rule.UNSAVED_WRITE_ACKNOWLEDGED,
            "index-not-saved",
            () -> createCluster().proposeCommand(A),
            script -> script.saveEntries(A, B),
            script -> script.emitEvent(A, new Event.WriteAcknowledged(1, 102, 2))),
        addStep(
            Rule.UNSAVED_WRITE_ACKNOWLEDGED,
            "other-entry-saved",
            () -> createDivergedLogs(null).saveEntries(B, A),
            script -> script.emitEvent(A, new Event.WriteAcknowledged(1, 102, 2))),
        // The votes are never seen to be requested, so only their consequence is visible.
        new RuleCase(
            Rule.SAVED_ENTRY_LOST,
            "leader-lacks-saved-entry",
            bad ->
                createSavedWrite()
                    .storeVote(bad ? C : A, 2, bad ? C : A)
                    .storeVote(B, 2, bad ? C : A)
                    .deliverMessage(B, bad ? C : A, GRANT)
                    .becomeLeader(bad ? C : A)));
  }

  private static List<RuleCase> listVoteCases() {
    return List.of(
        omitStep(
            Rule.VOTE_BEFORE_DURABLE,
            "granted-before-durable",
            () -> createCluster().storeVote(B, 2, B).requestVote(B, C),
            script -> script.storeVote(C, 2, B),
            script -> script.sendMessage(C, B, GRANT)),
        omitStep(
            Rule.VOTE_BEFORE_DURABLE,
            "requested-before-durable",
            Script::createCluster,
            script -> script.storeVote(B, 2, B),
            script -> script.sendMessage(B, C, new Message(Kind.VOTE_REQUEST, 2, 1, 1, false))),
        new RuleCase(
            Rule.DOUBLE_VOTE,
            "two-candidates",
            bad -> createCluster().electLeader(B, 2, C).sendMessage(C, bad ? A : B, GRANT)),
        new RuleCase(
            Rule.DOUBLE_VOTE,
            "two-candidates",
            bad -> {
              // C voted for B in term 2 on a lost disk. Only an entry saved after the loss voids
              // that vote.
              Script script =
                  createCluster()
                      .storeVote(C, 2, B)
                      .sendMessage(C, B, GRANT)
                      .crashNode(C)
                      .startNode(C, Event.DiskOrigin.REPLACED)
                      .recoverNode(
                          C, List.of(), 0, state -> state.configuration = Configuration.EMPTY);
              return (bad ? script : script.proposeCommand(A).saveEntries(A, B))
                  .storeVote(C, 2, A)
                  .sendMessage(C, A, GRANT);
            }),
        new RuleCase(
            Rule.DOUBLE_VOTE,
            "vote-replaced",
            bad -> createCluster().electLeader(B, 2, C).storeVote(C, bad ? 2 : 3, C)),
        new RuleCase(
            Rule.DOUBLE_VOTE,
            "vote-cleared",
            bad ->
                createCluster().electLeader(B, 2, C).storeVote(C, bad ? 2 : 3, NodeSet.NO_NODE)));
  }

  private static List<RuleCase> listElectionCases() {
    return List.of(
        omitStep(
            Rule.VOTE_FOR_STALE_LOG,
            "candidate-log-behind",
            Scenarios::createSavedWrite,
            script -> script.replicateLog(A, C),
            script -> script.electLeader(C, 2, B)),
        omitStep(
            Rule.SAVED_ENTRY_LOST,
            "leader-lacks-saved-entry",
            () -> createSavedWrite().rollBackDisk(B, 1, 0),
            script -> script.replicateLog(A, C),
            script -> script.electLeader(C, 2, B)),
        omitStep(
            Rule.VOTE_FOR_STALE_LOG,
            "voted-before-catch-up",
            () ->
                createSavedWrite()
                    .crashNode(B)
                    .startNode(B, Event.DiskOrigin.REPLACED)
                    .recoverNode(B, 0),
            script -> script.replicateLog(A, C),
            script -> script.electLeader(C, 2, B)),
        new RuleCase(
            Rule.VOTE_FOR_STALE_LOG,
            "log-overstated",
            bad ->
                createCluster()
                    .storeVote(B, 2, B)
                    .sendMessage(B, C, new Message(Kind.VOTE_REQUEST, 2, 1, bad ? 2 : 1, false))),
        new RuleCase(
            Rule.TERM_REGRESSION,
            "durable-term-lowered",
            bad -> createCluster().storeVote(C, 3, C).storeVote(C, bad ? 2 : 4, C)),
        new RuleCase(
            Rule.TERM_REGRESSION,
            "acknowledged-in-earlier-term",
            bad ->
                createCluster()
                    .electLeader(B, 2, C)
                    .proposeCommand(A)
                    .replicateLog(bad ? A : B, C)),
        new RuleCase(
            Rule.LEADER_WITHOUT_QUORUM,
            "too-few-votes",
            bad -> createCluster().electLeader(B, 2, bad ? D : C)),
        new RuleCase(
            Rule.LEADER_WITHOUT_QUORUM,
            "too-few-votes",
            bad ->
                createCluster()
                    .proposeConfiguration(A, JOINT)
                    .replicateLog(A, B)
                    .electLeader(B, 2, D, bad ? E : C)),
        new RuleCase(
            Rule.TWO_LEADERS,
            "two-nodes",
            bad -> createCluster().deliverLeaderMessage(bad ? B : A, C, Kind.HEARTBEAT, 0)),
        addStep(
            Rule.TWO_LEADERS,
            "two-incarnations",
            () -> createCluster().restartNode(A),
            script -> script.becomeLeader(A)));
  }

  private static List<RuleCase> listMembershipCases() {
    return List.of(
        new RuleCase(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "quorums-do-not-overlap",
            bad -> createCluster().proposeConfiguration(A, bad ? ABD : JOINT)),
        new RuleCase(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "quorums-do-not-overlap",
            bad ->
                createCluster(Scenarios.SINGLE_SERVER)
                    .proposeConfiguration(A, bad ? ABD : Scenarios.ABCD)),
        omitStep(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "previous-change-uncommitted",
            () -> createCluster().proposeConfiguration(A, JOINT),
            script -> script.saveEntries(A, B),
            script -> script.proposeConfiguration(A, ABD)),
        omitStep(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "no-commit-in-own-term",
            () -> createCluster().electLeader(B, 2, C),
            script -> script.saveEntries(B, C),
            script -> script.proposeConfiguration(B, Scenarios.ABCD)),
        omitStep(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "campaign-with-unapplied-change",
            () ->
                createCluster(Scenarios.ON_APPLY)
                    .proposeConfiguration(A, Scenarios.ABCD)
                    .saveEntries(A, B),
            script -> script.setConfiguration(B, Scenarios.ABCD),
            script -> script.storeVote(B, 2, B).requestVote(B, C)),
        omitStep(
            Rule.WRONG_VOTERS,
            "configuration-entry-ignored",
            () ->
                createCluster()
                    .proposeConfiguration(A, JOINT)
                    .copyEntries(A, B, 2)
                    .syncLog(B)
                    .acknowledgeIndex(B, A, 2),
            script -> script.updateConfiguration(B),
            script -> script.acknowledgeIndex(B, A, 2)),
        omitStep(
            Rule.WRONG_VOTERS,
            "configuration-entry-ignored",
            () -> createCluster().proposeConfiguration(A, JOINT).copyEntries(A, B, 2),
            script -> script.updateConfiguration(B),
            script -> script.sendMessage(B, A, OTHER)),
        omitStep(
            Rule.WRONG_VOTERS,
            "no-configuration",
            () -> createCluster().setConfiguration(B, Configuration.EMPTY),
            script -> script.updateConfiguration(B),
            script -> script.sendMessage(B, A, OTHER)),
        omitStep(
            Rule.WRONG_VOTERS,
            "configuration-not-in-history",
            () -> createDivergedLogs(JOINT).copyEntries(B, A, 2),
            script -> script.updateConfiguration(A),
            script -> script.sendMessage(A, B, OTHER)),
        omitStep(
            Rule.WRONG_VOTERS,
            "configuration-not-in-history",
            () -> createCluster(Scenarios.ON_APPLY).proposeConfiguration(A, Scenarios.ABCD),
            script -> script.saveEntries(A, B),
            script -> script.setConfiguration(A, Scenarios.ABCD).sendMessage(A, B, OTHER)),
        omitStep(
            Rule.WRONG_VOTERS,
            "snapshot-configuration-ignored",
            () -> createRetainedVoter().startInstall(A, B).finishInstall(B, true),
            script -> script.updateConfiguration(B),
            script -> script.sendMessage(B, A, OTHER)));
  }
}
