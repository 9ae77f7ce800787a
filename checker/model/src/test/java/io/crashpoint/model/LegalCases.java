package io.crashpoint.model;

import static io.crashpoint.model.LegalScripts.createCommitByDeposedLeader;
import static io.crashpoint.model.LegalScripts.createLateAcknowledgement;
import static io.crashpoint.model.LegalScripts.createRepeatedVote;
import static io.crashpoint.model.LegalScripts.createUndoneTruncation;
import static io.crashpoint.model.Scenarios.createDivergedLogs;
import static io.crashpoint.model.Scenarios.createOldEntryOnMajority;
import static io.crashpoint.model.Scenarios.createRetainedVoter;
import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.JOINT;
import static io.crashpoint.model.Script.createCluster;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;

/** The traces of {@link LegalBehaviourTest}. */
final class LegalCases {
  private static final Configuration BCD = new Configuration(0b1110, 0, 0);

  private LegalCases() {}

  static Stream<Named<Script>> listCases() {
    return Stream.of(
            listElectionCases(),
            listLogCases(),
            listDurabilityCases(),
            listMembershipCases(),
            LegalSnapshotCases.listCases(),
            listProfileCases(),
            listOverlapCases())
        .flatMap(List::stream);
  }

  private static List<Named<Script>> listOverlapCases() {
    return List.of(
        Named.of(
            "a later term is stored during an install",
            Scenarios.createSavedWrite()
                .saveSnapshot(A)
                .startInstall(A, C)
                .storeVote(C, 2, NodeSet.NO_NODE)
                .finishInstall(C, true)
                .acknowledgeIndex(C, A, 2)),
        Named.of(
            "a second install starts before the first has finished", createOverlappingInstalls()),
        Named.of(
            "a joint change starts before the leader's first commit",
            createCluster()
                .electLeader(B, 2, C)
                .proposeConfiguration(B, JOINT)
                .saveEntries(B, A)
                .proposeConfiguration(B, ABD)
                .saveEntries(B, A)),
        Named.of(
            "a node stores the term's leader in place of its vote",
            createCluster()
                .storeVote(C, 2, C)
                .requestVote(C, A)
                .electLeader(B, 2, A)
                .saveEntries(B, C)
                .storeVote(C, 2, B)
                .restartNode(C)),
        Named.of(
            "a node recovers the term's leader in place of its vote",
            createCluster()
                .storeVote(C, 2, C)
                .requestVote(C, B)
                .electLeader(B, 2, A)
                .saveEntries(B, C)
                .restartNode(C, state -> state.votedFor = B)
                .replicateLog(B, C)),
        Named.of(
            "applied voters are recovered with a volatile commit index",
            createCluster(Scenarios.ON_APPLY)
                .proposeConfiguration(A, Scenarios.ABCD)
                .saveEntries(A, B)
                .restartNode(B)
                .proposeCommand(A)
                .replicateLog(A, B)
                .commitIndex(B, 1)
                .proposeCommand(A)
                .replicateLog(A, B)));
  }

  private static Script createOverlappingInstalls() {
    Script script = Scenarios.createSavedWrite().saveSnapshot(A).startInstall(A, C);
    SnapshotMetadata first = script.getMetadata(script.nodes[A].log);
    return script
        .proposeCommand(A)
        .saveEntries(A, B)
        .saveSnapshot(A)
        .startInstall(A, C)
        .commitIndex(C, 3)
        .emitEvent(C, new Event.SnapshotRestored(script.getState(A, 2), 1))
        .emitEvent(C, new Event.InstallFinished(first, 2))
        .acknowledgeIndex(C, A, 2)
        .finishInstall(C, true)
        .acknowledgeIndex(C, A, 3);
  }

  private static List<Named<Script>> listElectionCases() {
    return List.of(
        Named.of(
            "two leaders in different terms",
            createCluster()
                .electLeader(B, 2, C)
                .proposeCommand(A)
                .proposeCommand(B)
                .saveEntries(B, C)),
        Named.of(
            "late votes elect a leader that lacks later entries",
            createCluster()
                .storeVote(C, 2, C)
                .grantVote(B, C)
                .electLeader(A, 3, B)
                .proposeCommand(A)
                .saveEntries(A, B)
                .becomeLeader(C)),
        Named.of(
            "a pre-vote carries a higher term",
            createCluster()
                .deliverMessage(C, B, new Message(Kind.PRE_VOTE_REQUEST, 2, 1, 1, false))
                .deliverMessage(B, C, new Message(Kind.PRE_VOTE_RESPONSE, 2, 0, 0, true))
                .proposeCommand(A)
                .saveEntries(A, B, C)),
        Named.of(
            "a higher-term vote request is ignored",
            createCluster()
                .storeVote(C, 2, C)
                .requestVote(C, B)
                .proposeCommand(A)
                .saveEntries(A, B)),
        Named.of("a vote is repeated after the log grew and after a restart", createRepeatedVote()),
        Named.of(
            "a message from before a crash arrives after the restart", createLateAcknowledgement()),
        Named.of(
            "a rejection is sent during recovery",
            createCluster()
                .crashNode(B)
                .startNode(B)
                .sendMessage(B, A, new Message(Kind.APPEND_RESPONSE, 0, 0, 0, false))
                .recoverNode(B, 1)),
        Named.of(
            "a node stops on an injected fault",
            createCluster()
                .emitEvent(B, new Event.Failed(Event.FailureKind.THREW, "EIO", true))
                .startNode(B)
                .recoverNode(B, 1)),
        Named.of(
            "a rolled-back node votes for a stale log that does not win",
            createSavedWrite().rollBackDisk(B, 1, 0).storeVote(C, 2, C).grantVote(B, C)),
        Named.of(
            "a replaced disk catches up and then votes",
            createSavedWrite()
                .crashNode(B)
                .startNode(B, Event.DiskOrigin.REPLACED)
                .recoverNode(B, List.of(), 0, state -> state.configuration = Configuration.EMPTY)
                .replicateLog(A, B, C)
                .electLeader(C, 2, B)));
  }

  private static List<Named<Script>> listLogCases() {
    return List.of(
        Named.of(
            "an entry that is durable on a majority is overwritten",
            createOldEntryOnMajority().electLeader(B, 4, C).saveEntries(B, A, C)),
        Named.of(
            "an acknowledged, uncommitted entry is truncated",
            createCluster()
                .proposeCommand(A)
                .replicateLog(A, D)
                .electLeader(B, 2, C)
                .saveEntries(B, C, D)
                .restartNode(D)),
        Named.of(
            "an entry is overwritten, comes back and commits",
            createCluster()
                .proposeCommand(A)
                .replicateLog(A, D)
                .electLeader(B, 2, C)
                .replicateLog(B, D)
                .electLeader(A, 3, C)
                .saveEntries(A, C, D)
                .restartNode(D)),
        Named.of(
            "a lagging leader truncates an entry that a later leader committed",
            createCluster()
                .proposeCommand(A)
                .replicateLog(A, D)
                .electLeader(B, 2, C)
                .electLeader(A, 3, C)
                .saveEntries(A, C)
                .replicateLog(B, D)
                .restartNode(D)),
        Named.of(
            "commit returns to zero and commands are applied again",
            createSavedWrite().restartNode(B).commitIndex(B, 2).applyEntries(B)),
        Named.of(
            "a leader commits, applies and loses an entry before its own sync",
            createCluster()
                .proposeCommand(A)
                .replicateLog(A, B, C)
                .commitIndex(A, 2)
                .applyEntries(A)
                .crashNode(A)
                .startNode(A)
                .recoverNode(A, 1)),
        Named.of(
            "a follower applies ahead of its durable point",
            createSavedWrite()
                .receiveEntries(A, C)
                .commitIndex(C, 2)
                .applyEntries(C)
                .crashNode(C)
                .startNode(C)
                .recoverNode(C, 1)),
        Named.of(
            "a commit index is recovered, or not",
            createSavedWrite()
                .restartNode(B, state -> state.commitIndex = 2)
                .restartNode(B, state -> state.commitIndex = 1)));
  }

  private static List<Named<Script>> listDurabilityCases() {
    return List.of(
        Named.of(
            "an unsynced entry survives and is acknowledged without a notice",
            createCluster()
                .proposeCommand(A)
                .syncLog(A)
                .receiveEntries(A, B)
                .restartNode(B)
                .acknowledgeIndex(B, A, 2)
                .commitIndex(A, 2)),
        Named.of(
            "an entry that survived a kill is lost to a power loss",
            createCluster()
                .proposeCommand(A)
                .receiveEntries(A, B)
                .restartNode(B)
                .crashNode(B)
                .startNode(B)
                .recoverNode(B, 1)),
        Named.of(
            "a new leader reports its predecessor's commit",
            createCluster()
                .proposeCommand(A)
                .saveEntries(A, C)
                .replicateLog(A, B)
                .electLeader(B, 2, C)
                .commitIndex(B, 2)),
        Named.of("an unsynced truncation is undone by a crash", createUndoneTruncation()),
        Named.of("a deposed leader commits its entry as a follower", createCommitByDeposedLeader()),
        Named.of(
            "a notice and a response arrive after their entry was truncated",
            createCluster()
                .proposeCommand(A)
                .receiveEntries(A, D)
                .electLeader(B, 2, C)
                .receiveEntries(B, D)
                .emitEvent(D, new Event.LogDurable(2, 1))
                .acknowledgeIndex(D, A, 2)
                .crashNode(D)
                .startNode(D)
                .recoverNode(D, 1)),
        Named.of(
            "a stale append is acknowledged at a higher or a lower index",
            createSavedWrite()
                .deliverLeaderMessage(A, B, Kind.APPEND_REQUEST, 1)
                .acknowledgeIndex(B, A, 2)
                .acknowledgeIndex(B, A, 1)),
        Named.of(
            "a retried command appears twice",
            createSavedWrite().appendEntry(A, new LogEntry(3, 1, 102, null)).saveEntries(A, B)),
        Named.of(
            "a call that timed out takes effect",
            createCluster()
                .emitEvent(A, new Event.ClientCalled(1, 102))
                .proposeCommand(A)
                .emitEvent(A, new Event.ClientFailed(1))
                .saveEntries(A, B)),
        Named.of(
            "a read misses a concurrent write",
            createCluster()
                .emitEvent(A, new Event.ClientCalled(1, 0))
                .proposeCommand(A)
                .saveEntries(A, B)
                .emitEvent(A, new Event.WriteAcknowledged(2, 102, 2))
                .emitEvent(A, new Event.ReadAnswered(1, StateDigest.EMPTY))));
  }

  private static List<Named<Script>> listMembershipCases() {
    Script leaving =
        createCluster()
            .proposeConfiguration(A, new Configuration(BCD.voters(), ABC.voters(), 0))
            .saveEntries(A, B, C, D)
            .proposeConfiguration(A, BCD);
    return List.of(
        Named.of(
            "an uncommitted configuration reverts", createDivergedLogs(JOINT).saveEntries(B, A)),
        Named.of(
            "a node follows and votes for a leader outside its configuration",
            createRetainedVoter().electLeader(D, 2, C, A).saveEntries(D, A, C)),
        Named.of("a leader outside its configuration commits", leaving.saveEntries(A, B, C)),
        Named.of(
            "a removed node campaigns", createRetainedVoter().storeVote(C, 2, C).requestVote(C, A)),
        Named.of(
            "a learner votes",
            createCluster()
                .proposeConfiguration(A, new Configuration(ABC.voters(), 0, 1 << D))
                .saveEntries(A, B, D)
                .electLeader(B, 2, C, D)),
        Named.of(
            "a new leader uses the joint configuration",
            createCluster()
                .proposeConfiguration(A, JOINT)
                .replicateLog(A, B)
                .electLeader(B, 2, C, D)
                .saveEntries(B, C, D)
                .proposeConfiguration(B, ABD)),
        Named.of("the final configuration commits under the new set alone", createRetainedVoter()),
        Named.of(
            "saved entries are not yet on a majority of the new set",
            createCluster()
                .proposeCommand(A)
                .saveEntries(A, C)
                .proposeConfiguration(A, JOINT)
                .restartNode(A)),
        Named.of(
            "two configurations look uncommitted after a restart",
            createCluster()
                .proposeConfiguration(A, JOINT)
                .saveEntries(A, B)
                .proposeConfiguration(A, ABD)
                .replicateLog(A, B)
                .restartNode(B)),
        Named.of(
            "a configuration proposal becomes an empty entry",
            createCluster()
                .proposeConfiguration(A, JOINT)
                .proposeConfiguration(A, null)
                .saveEntries(A, B)),
        Named.of(
            "a new leader repeats the configuration in force",
            createCluster().electLeader(B, 2, C).proposeConfiguration(B, ABC).saveEntries(B, C)));
  }

  private static List<Named<Script>> listProfileCases() {
    return List.of(
        Named.of(
            "one server joins and another leaves",
            createCluster(Scenarios.SINGLE_SERVER)
                .proposeConfiguration(A, Scenarios.ABCD)
                .saveEntries(A, B, D)
                .proposeConfiguration(A, ABD)
                .saveEntries(A, D)),
        Named.of(
            "a configuration takes effect on apply",
            createCluster(Scenarios.ON_APPLY)
                .proposeConfiguration(A, Scenarios.ABCD)
                .saveEntries(A, B)
                .setConfiguration(A, Scenarios.ABCD)
                .proposeCommand(A)
                .saveEntries(A, B, D)
                .restartNode(B, state -> state.configuration = ABC)),
        Named.of(
            "a vote request leaves before the vote is durable",
            createCluster(Scenarios.ON_APPLY)
                .deliverMessage(B, C, new Message(Kind.VOTE_REQUEST, 2, 1, 1, false))
                .restartNode(B)),
        Named.of(
            "half of four voters commit",
            createCluster(Scenarios.HALF_OF_EVEN)
                .proposeConfiguration(A, Scenarios.ABCD)
                .saveEntries(A, B, D)
                .proposeCommand(A)
                .saveEntries(A, B)),
        Named.of(
            "a fetch acknowledges, and a diverged one does not",
            createDivergedLogs(null)
                .deliverMessage(A, B, new Message(Kind.FETCH_REQUEST, 1, 2, 1, false))
                .receiveEntries(B, C)
                .syncLog(C)
                .deliverMessage(C, B, new Message(Kind.FETCH_REQUEST, 2, 2, 2, false))
                .commitIndex(B, 2)),
        Named.of("formatting writes a configuration entry", createFormattedCluster()));
  }

  private static Script createFormattedCluster() {
    var script = new Script(ProtocolProfile.JOINT_CONSENSUS, ABC, 3);
    script.records.clear();
    for (int node = A; node <= C; node++) {
      script.nodes[node].incarnation = 0;
      script
          .startNode(node)
          .recoverNode(
              node,
              List.of(new LogEntry(1, 0, 0, ABC)),
              0,
              state -> state.snapshot = new SnapshotMetadata(0, 0, ABC));
    }
    return script.electLeader(A, 1, B).saveEntries(A, B, C).restartNode(C);
  }
}
