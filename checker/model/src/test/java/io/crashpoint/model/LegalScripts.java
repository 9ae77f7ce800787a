package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.createDivergedLogs;
import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.E;
import static io.crashpoint.model.Script.createCluster;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.StateDigest;
import java.util.List;

/** The longer scripts of {@link LegalCases}. */
final class LegalScripts {
  private LegalScripts() {}

  static Script createRepeatedVote() {
    Message grant = new Message(Kind.VOTE_RESPONSE, 2, 0, 0, true);
    Event request = new Event.MessageReceived(1, B, new Message(Kind.VOTE_REQUEST, 2, 1, 1, false));
    return createCluster()
        .electLeader(B, 2, C)
        .saveEntries(B, C)
        .emitEvent(C, request)
        .sendMessage(C, B, grant)
        .restartNode(C)
        .syncLog(C)
        .emitEvent(C, request)
        .sendMessage(C, B, grant);
  }

  static Script createLateAcknowledgement() {
    Message response = new Message(Kind.APPEND_RESPONSE, 1, 2, 0, true);
    Script script =
        createCluster()
            .proposeCommand(A)
            .syncLog(A)
            .receiveEntries(A, B)
            .syncLog(B)
            .sendMessage(B, A, response);
    var sent = (Event.MessageSent) script.records.get(script.records.size() - 1).event();
    return script
        .restartNode(B)
        .emitEvent(A, new Event.MessageReceived(sent.messageId(), B, response))
        .commitIndex(A, 2);
  }

  /** C, a stale leader, removes B's copy of index 2, which A commits as a follower of term 3. */
  static Script createCommitByDeposedLeader() {
    int nodeF = 5;
    int nodeG = 6;
    return new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b1111111, 0, 0), 7)
        .electLeader(A, 1, B, C, D)
        .saveEntries(A, B, C, D, E, nodeF, nodeG)
        .proposeCommand(A)
        .syncLog(A)
        .replicateLog(A, B, nodeF)
        .electLeader(C, 2, D, E, nodeG)
        .receiveEntries(C, B)
        .syncLog(B)
        .restartNode(B)
        .electLeader(nodeF, 3, D, E, nodeG)
        .saveEntries(nodeF, D, E, nodeG)
        .deliverMessage(nodeF, A, new Message(Kind.HEARTBEAT, 3, 0, 0, false))
        .emitEvent(A, new Event.SteppedDown())
        .commitIndex(A, 2);
  }

  /** B acknowledges index 3 of term 1, which the snapshot of the next leader C then replaces. */
  private static Script createReplacedAcknowledgement() {
    return new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b11111, 0, 0), 5)
        .electLeader(A, 1, B, C)
        .saveEntries(A, B, C, D, E)
        .proposeCommand(A)
        .proposeCommand(A)
        .syncLog(A)
        .replicateLog(A, B)
        .electLeader(C, 2, D, E)
        .saveEntries(C, D, E)
        .saveSnapshot(C)
        .startInstall(C, B);
  }

  static Script createLateAcknowledgementInInstall(int index) {
    Script script =
        createReplacedAcknowledgement()
            .sendMessage(B, A, new Message(Kind.APPEND_RESPONSE, 1, index, 0, true));
    return script.crashNode(B).startNode(B).recoverNode(B, script.nodes[C].log, 2, state -> {});
  }

  static Script createUndoneTruncation() {
    Script script = createDivergedLogs(null);
    List<LogEntry> oldLog = script.nodes[A].log;
    return script
        .receiveEntries(B, A)
        .restartNode(A)
        .crashNode(A)
        .startNode(A)
        .recoverNode(A, oldLog, 0, state -> {});
  }

  static Script createOlderSnapshot() {
    Script script =
        createSavedWrite()
            .saveSnapshot(B)
            .proposeCommand(A)
            .saveEntries(A, B)
            .saveSnapshot(B)
            .crashNode(B)
            .startNode(B);
    return script
        .emitEvent(B, new Event.SnapshotRestored(new StateDigest(0, 0, false), 9))
        .recoverNode(B, script.nodes[B].log, 2, state -> {});
  }
}
