package io.crashpoint.model;

import static io.crashpoint.model.LegalScripts.createOlderSnapshot;
import static io.crashpoint.model.Scenarios.createDivergedLogs;
import static io.crashpoint.model.Scenarios.createRetainedVoter;
import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Scenarios.createSuffixPastSnapshot;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.JOINT;
import static io.crashpoint.model.Script.createCluster;

import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import java.util.List;
import org.junit.jupiter.api.Named;

/** The traces of {@link LegalCases} that take or install snapshots. */
final class LegalSnapshotCases {
  private LegalSnapshotCases() {}

  static List<Named<Script>> listCases() {
    return List.of(
        Named.of(
            "a snapshot is ignored, or only moves commit",
            createSuffixPastSnapshot()
                .deliverLeaderMessage(A, B, Kind.SNAPSHOT_CHUNK, 2)
                .commitIndex(B, 2)
                .deliverMessage(B, A, new Message(Kind.SNAPSHOT_RESPONSE, 1, 2, 0, true))),
        Named.of(
            "the log continues past an installed snapshot",
            createSuffixPastSnapshot().installSnapshot(A, B).restartNode(B)),
        Named.of(
            "an install replaces a conflicting log",
            createDivergedLogs(JOINT)
                .proposeCommand(B)
                .saveEntries(B, C)
                .saveSnapshot(B)
                .installSnapshot(B, A)
                .restartNode(A)),
        Named.of(
            "the log overlaps a local snapshot",
            createSavedWrite().saveSnapshot(B).restartNode(B, state -> state.retainLogFrom(1))),
        Named.of(
            "recovery finishes an interrupted install",
            Scenarios.recoverInstall(state -> {}).replicateLog(A, B)),
        Named.of(
            "recovery ignores a snapshot that was never adopted",
            createRetainedVoter().startInstall(A, B).restartNode(B).installSnapshot(A, B)),
        Named.of("recovery uses an older snapshot and the log", createOlderSnapshot()),
        Named.of(
            "an acknowledgement is repeated during a later leader's install",
            LegalScripts.createLateAcknowledgementInInstall(3)),
        Named.of(
            "a delayed acknowledgement leaves during a later leader's install",
            LegalScripts.createLateAcknowledgementInInstall(2)),
        Named.of(
            "an install is abandoned",
            createRetainedVoter()
                .startInstall(A, B)
                .proposeCommand(A)
                .saveEntries(A, B)
                .restartNode(B)),
        Named.of(
            "memory adopts a snapshot before it is durable",
            createRetainedVoter()
                .startInstall(A, B)
                .truncateLog(B, 1)
                .setConfiguration(B, ABD)
                .commitIndex(B, 4)
                .sendMessage(B, A, new Message(Kind.OTHER, 1, 0, 0, false))
                .finishInstall(B, true)
                .restartNode(B)),
        Named.of(
            "a snapshot holds a joint configuration",
            createCluster()
                .proposeConfiguration(A, JOINT)
                .saveEntries(A, B)
                .saveSnapshot(A)
                .installSnapshot(A, D)
                .restartNode(D)));
  }
}
