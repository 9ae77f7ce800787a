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
            listLogCases(),
            listCommitCases(),
            listVoteCases(),
            listElectionCases(),
            listMembershipCases())
        .flatMap(List::stream);
  }

  private static List<RuleCase> listLogCases() {
    return List.of(
        omitStep(
            Rule.ACKNOWLEDGED_BEFORE_DURABLE,
            "entries-not-durable",
            () -> createCluster().write(A).receive(A, B),
            script -> script.sync(B),
            script -> script.acknowledge(B, A, 2)),
        omitStep(
            Rule.ACKNOWLEDGED_BEFORE_DURABLE,
            "entries-not-durable",
            () -> createDivergedLogs(null).receive(B, A).emit(A, new Event.LogDurable(2, 1)),
            script -> script.sync(A),
            script -> script.acknowledge(A, B, 2)),
        omitStep(
            Rule.ACKNOWLEDGED_BEFORE_DURABLE,
            "entries-not-in-log",
            () -> createDivergedLogs(null).contact(B, A, Kind.HEARTBEAT, 0),
            script -> script.receive(B, A).sync(A),
            script -> script.acknowledge(A, B, 2)),
        omitStep(
            Rule.ACKNOWLEDGED_BEFORE_DURABLE,
            "term-not-durable",
            () -> createCluster().elect(B, 2, A),
            script -> script.storeVote(C, 2, NodeSet.NO_NODE),
            script -> script.acknowledge(C, B, 1)),
        addStep(
            Rule.ACKNOWLEDGED_ENTRY_DISCARDED,
            "truncation-without-conflict",
            () -> createCluster().write(A).replicate(A, B),
            script -> script.truncate(B, 2)),
        new RuleCase(
            Rule.ACKNOWLEDGED_ENTRY_DISCARDED,
            "install-without-conflict",
            bad -> Scenarios.createSuffixPastSnapshot().startInstall(A, B).finishInstall(B, !bad)),
        addStep(
            Rule.SAVED_ENTRY_LOST,
            "truncation-below-commit",
            Scenarios::createSavedWrite,
            script -> script.truncate(B, 2)),
        addStep(
            Rule.SAVED_ENTRY_LOST,
            "append-replaces-saved-entry",
            () ->
                createDivergedLogs(null)
                    .save(B, C)
                    .saveSnapshot(B)
                    .copyEntries(B, D, 1)
                    .startInstall(B, D),
            script -> script.append(D, script.nodes[A].log.get(1))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "leader-log-replaced",
            bad ->
                createCluster()
                    .saveSnapshot(A)
                    .startInstall(A, B)
                    .elect(B, 2, C)
                    .emit(
                        B,
                        new Event.InstallFinished(new SnapshotMetadata(1, 1, ABC), bad ? 1 : 2))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "entry-differs",
            bad -> createSavedWrite().append(C, new LogEntry(2, 1, bad ? 7 : 102, null))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "append-not-contiguous",
            bad -> createSavedWrite().write(A).append(bad ? C : B, new LogEntry(3, 1, 103, null))),
        new RuleCase(
            Rule.LOG_MISMATCH, "entry-not-from-leader", bad -> createCluster().write(bad ? B : A)),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "notice-for-unknown-entry",
            bad -> createCluster().emit(B, new Event.LogDurable(bad ? 2 : 1, 1))),
        new RuleCase(
            Rule.LOG_MISMATCH,
            "install-keeps-unrelated-log",
            bad ->
                createRetainedVoter()
                    .startInstall(A, B)
                    .emit(
                        B,
                        new Event.InstallFinished(new SnapshotMetadata(4, 1, ABD), bad ? 2 : 4))));
  }

  private static List<RuleCase> listCommitCases() {
    return List.of(
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "too-few-acknowledgements",
            () -> createCluster().write(A).sync(A).replicate(A, D),
            script -> script.replicate(A, B),
            script -> script.commit(A, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "too-few-acknowledgements",
            () -> createCluster().change(A, JOINT).sync(A).replicate(A, D),
            script -> script.replicate(A, C),
            script -> script.commit(A, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "too-few-acknowledgements",
            () ->
                createCluster(Scenarios.HALF_OF_EVEN)
                    .change(A, Scenarios.ABCD)
                    .sync(A)
                    .replicate(A, B),
            script -> script.replicate(A, C),
            script -> script.commit(A, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "too-few-acknowledgements",
            () ->
                createDivergedLogs(null)
                    .storeVote(A, 2, NodeSet.NO_NODE)
                    .deliver(A, B, new Message(Kind.FETCH_REQUEST, 2, 2, 1, false)),
            script -> script.replicate(B, A),
            script -> script.commit(B, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "leader-copy-not-durable",
            () -> createCluster().write(A).replicate(A, B),
            script -> script.sync(A),
            script -> script.commit(A, 2)),
        omitStep(
            Rule.COMMIT_WITHOUT_QUORUM,
            "entry-of-earlier-term",
            Scenarios::createOldEntryOnMajority,
            script -> script.replicate(A, C),
            script -> script.commit(A, 2)),
        omitStep(
            Rule.UNSAVED_ENTRY_COMMITTED,
            "commit-beyond-log",
            Scenarios::createSavedWrite,
            script -> script.receive(A, C),
            script -> script.commit(C, 2)),
        omitStep(
            Rule.UNSAVED_ENTRY_COMMITTED,
            "not-committed-by-leader",
            () -> createCluster().write(A).receive(A, C),
            script -> script.save(A, B),
            script -> script.commit(C, 2)),
        omitStep(
            Rule.UNSAVED_ENTRY_COMMITTED,
            "conflicts-with-saved",
            () -> createDivergedLogs(null).save(B, C).contact(B, A, Kind.HEARTBEAT, 0),
            script -> script.receive(B, A),
            script -> script.commit(A, 2)),
        omitStep(
            Rule.UNSAVED_WRITE_ACKNOWLEDGED,
            "index-not-saved",
            () -> createCluster().write(A),
            script -> script.save(A, B),
            script -> script.emit(A, new Event.WriteAcknowledged(1, 102, 2))),
        addStep(
            Rule.UNSAVED_WRITE_ACKNOWLEDGED,
            "other-entry-saved",
            () -> createDivergedLogs(null).save(B, A),
            script -> script.emit(A, new Event.WriteAcknowledged(1, 102, 2))),
        // The votes are never seen to be requested, so only their consequence is visible.
        new RuleCase(
            Rule.SAVED_ENTRY_LOST,
            "leader-lacks-saved-entry",
            bad ->
                createSavedWrite()
                    .storeVote(bad ? C : A, 2, bad ? C : A)
                    .storeVote(B, 2, bad ? C : A)
                    .deliver(B, bad ? C : A, GRANT)
                    .lead(bad ? C : A)));
  }

  private static List<RuleCase> listVoteCases() {
    return List.of(
        omitStep(
            Rule.VOTE_BEFORE_DURABLE,
            "granted-before-durable",
            () -> createCluster().storeVote(B, 2, B).requestVote(B, C),
            script -> script.storeVote(C, 2, B),
            script -> script.send(C, B, GRANT)),
        omitStep(
            Rule.VOTE_BEFORE_DURABLE,
            "requested-before-durable",
            Script::createCluster,
            script -> script.storeVote(B, 2, B),
            script -> script.send(B, C, new Message(Kind.VOTE_REQUEST, 2, 1, 1, false))),
        new RuleCase(
            Rule.DOUBLE_VOTE,
            "two-candidates",
            bad -> createCluster().elect(B, 2, C).send(C, bad ? A : B, GRANT)),
        new RuleCase(
            Rule.DOUBLE_VOTE,
            "two-candidates",
            bad -> {
              // C voted for B in term 2 on a lost disk. Only an entry saved after the loss voids
              // that vote.
              Script script =
                  createCluster()
                      .storeVote(C, 2, B)
                      .send(C, B, GRANT)
                      .crash(C)
                      .start(C, Event.DiskOrigin.REPLACED)
                      .recover(C, List.of(), 0, state -> state.configuration = Configuration.EMPTY);
              return (bad ? script : script.write(A).save(A, B))
                  .storeVote(C, 2, A)
                  .send(C, A, GRANT);
            }),
        new RuleCase(
            Rule.DOUBLE_VOTE,
            "vote-replaced",
            bad -> createCluster().elect(B, 2, C).storeVote(C, bad ? 2 : 3, C)),
        new RuleCase(
            Rule.DOUBLE_VOTE,
            "vote-cleared",
            bad -> createCluster().elect(B, 2, C).storeVote(C, bad ? 2 : 3, NodeSet.NO_NODE)));
  }

  private static List<RuleCase> listElectionCases() {
    return List.of(
        omitStep(
            Rule.VOTE_FOR_STALE_LOG,
            "candidate-log-behind",
            Scenarios::createSavedWrite,
            script -> script.replicate(A, C),
            script -> script.elect(C, 2, B)),
        omitStep(
            Rule.SAVED_ENTRY_LOST,
            "leader-lacks-saved-entry",
            () -> createSavedWrite().rollBack(B, 1, 0),
            script -> script.replicate(A, C),
            script -> script.elect(C, 2, B)),
        omitStep(
            Rule.VOTE_FOR_STALE_LOG,
            "voted-before-catch-up",
            () -> createSavedWrite().crash(B).start(B, Event.DiskOrigin.REPLACED).recover(B, 0),
            script -> script.replicate(A, C),
            script -> script.elect(C, 2, B)),
        new RuleCase(
            Rule.VOTE_FOR_STALE_LOG,
            "log-overstated",
            bad ->
                createCluster()
                    .storeVote(B, 2, B)
                    .send(B, C, new Message(Kind.VOTE_REQUEST, 2, 1, bad ? 2 : 1, false))),
        new RuleCase(
            Rule.TERM_REGRESSION,
            "durable-term-lowered",
            bad -> createCluster().storeVote(C, 3, C).storeVote(C, bad ? 2 : 4, C)),
        new RuleCase(
            Rule.TERM_REGRESSION,
            "acknowledged-in-earlier-term",
            bad -> createCluster().elect(B, 2, C).write(A).replicate(bad ? A : B, C)),
        new RuleCase(
            Rule.LEADER_WITHOUT_QUORUM,
            "too-few-votes",
            bad -> createCluster().elect(B, 2, bad ? D : C)),
        new RuleCase(
            Rule.LEADER_WITHOUT_QUORUM,
            "too-few-votes",
            bad -> createCluster().change(A, JOINT).replicate(A, B).elect(B, 2, D, bad ? E : C)),
        new RuleCase(
            Rule.TWO_LEADERS,
            "two-nodes",
            bad -> createCluster().contact(bad ? B : A, C, Kind.HEARTBEAT, 0)),
        addStep(
            Rule.TWO_LEADERS,
            "two-incarnations",
            () -> createCluster().restart(A),
            script -> script.lead(A)));
  }

  private static List<RuleCase> listMembershipCases() {
    return List.of(
        new RuleCase(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "quorums-do-not-overlap",
            bad -> createCluster().change(A, bad ? ABD : JOINT)),
        new RuleCase(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "quorums-do-not-overlap",
            bad -> createCluster(Scenarios.SINGLE_SERVER).change(A, bad ? ABD : Scenarios.ABCD)),
        omitStep(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "previous-change-uncommitted",
            () -> createCluster().change(A, JOINT),
            script -> script.save(A, B),
            script -> script.change(A, ABD)),
        omitStep(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "no-commit-in-own-term",
            () -> createCluster().elect(B, 2, C),
            script -> script.save(B, C),
            script -> script.change(B, JOINT)),
        omitStep(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "campaign-with-unapplied-change",
            () -> createCluster(Scenarios.ON_APPLY).change(A, Scenarios.ABCD).save(A, B),
            script -> script.configure(B, Scenarios.ABCD),
            script -> script.storeVote(B, 2, B).requestVote(B, C)),
        omitStep(
            Rule.WRONG_VOTERS,
            "configuration-entry-ignored",
            () ->
                createCluster().change(A, JOINT).copyEntries(A, B, 2).sync(B).acknowledge(B, A, 2),
            script -> script.updateConfiguration(B),
            script -> script.acknowledge(B, A, 2)),
        omitStep(
            Rule.WRONG_VOTERS,
            "configuration-entry-ignored",
            () -> createCluster().change(A, JOINT).copyEntries(A, B, 2),
            script -> script.updateConfiguration(B),
            script -> script.send(B, A, OTHER)),
        omitStep(
            Rule.WRONG_VOTERS,
            "configuration-not-in-history",
            () -> createDivergedLogs(JOINT).copyEntries(B, A, 2),
            script -> script.updateConfiguration(A),
            script -> script.send(A, B, OTHER)),
        omitStep(
            Rule.WRONG_VOTERS,
            "configuration-not-in-history",
            () -> createCluster(Scenarios.ON_APPLY).change(A, Scenarios.ABCD),
            script -> script.save(A, B),
            script -> script.configure(A, Scenarios.ABCD).send(A, B, OTHER)),
        omitStep(
            Rule.WRONG_VOTERS,
            "snapshot-configuration-ignored",
            () -> createRetainedVoter().startInstall(A, B).finishInstall(B, true),
            script -> script.updateConfiguration(B),
            script -> script.send(B, A, OTHER)));
  }
}
