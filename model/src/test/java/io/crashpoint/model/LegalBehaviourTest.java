package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.createDivergedLogs;
import static io.crashpoint.model.Scenarios.createOldEntryOnMajority;
import static io.crashpoint.model.Scenarios.createRetainedVoter;
import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Scenarios.createSuffixPastSnapshot;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.E;
import static io.crashpoint.model.Script.JOINT;
import static io.crashpoint.model.Script.createCluster;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import io.crashpoint.trace.codec.TraceRecord;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Behaviour that is safe, although a model that predicts one implementation would reject it. */
class LegalBehaviourTest {
  private static final Configuration BCD = new Configuration(0b1110, 0, 0);

  private static Named<Script> createCase(String name, Script script) {
    return Named.of(name, script);
  }

  static Stream<Named<Script>> listCases() {
    return Stream.of(
            listElectionCases(),
            listLogCases(),
            listDurabilityCases(),
            listMembershipCases(),
            listSnapshotCases(),
            listProfileCases())
        .flatMap(List::stream);
  }

  private static List<Named<Script>> listElectionCases() {
    return List.of(
        createCase(
            "two leaders in different terms",
            createCluster().elect(B, 2, C).write(A).write(B).save(B, C)),
        createCase(
            "late votes elect a leader that lacks later entries",
            createCluster()
                .storeVote(C, 2, C)
                .grantVote(B, C)
                .elect(A, 3, B)
                .write(A)
                .save(A, B)
                .lead(C)),
        createCase(
            "a pre-vote carries a higher term",
            createCluster()
                .deliver(C, B, new Message(Kind.PRE_VOTE_REQUEST, 2, 1, 1, false))
                .deliver(B, C, new Message(Kind.PRE_VOTE_RESPONSE, 2, 0, 0, true))
                .write(A)
                .save(A, B, C)),
        createCase(
            "a higher-term vote request is ignored",
            createCluster().storeVote(C, 2, C).requestVote(C, B).write(A).save(A, B)),
        createCase(
            "a vote is repeated after the log grew and after a restart", createRepeatedVote()),
        createCase(
            "a message from before a crash arrives after the restart", createLateAcknowledgement()),
        createCase(
            "a rejection is sent during recovery",
            createCluster()
                .crash(B)
                .start(B)
                .send(B, A, new Message(Kind.APPEND_RESPONSE, 0, 0, 0, false))
                .recover(B, 1)),
        createCase(
            "a node stops on an injected fault",
            createCluster()
                .emit(B, new Event.Failed(Event.FailureKind.THREW, "EIO", true))
                .start(B)
                .recover(B, 1)),
        createCase(
            "a rolled-back node votes for a stale log that does not win",
            createSavedWrite().rollBack(B, 1, 0).storeVote(C, 2, C).grantVote(B, C)),
        createCase(
            "a replaced disk catches up and then votes",
            createSavedWrite()
                .crash(B)
                .start(B, Event.DiskOrigin.REPLACED)
                .recover(B, List.of(), 0, state -> state.configuration = Configuration.EMPTY)
                .replicate(A, B, C)
                .elect(C, 2, B)));
  }

  private static List<Named<Script>> listLogCases() {
    return List.of(
        createCase(
            "an entry that is durable on a majority is overwritten",
            createOldEntryOnMajority().elect(B, 4, C).save(B, A, C)),
        createCase(
            "an acknowledged, uncommitted entry is truncated",
            createCluster().write(A).replicate(A, D).elect(B, 2, C).save(B, C, D).restart(D)),
        createCase(
            "an entry is overwritten, comes back and commits",
            createCluster()
                .write(A)
                .replicate(A, D)
                .elect(B, 2, C)
                .replicate(B, D)
                .elect(A, 3, C)
                .save(A, C, D)
                .restart(D)),
        createCase(
            "a lagging leader truncates an entry that a later leader committed",
            createCluster()
                .write(A)
                .replicate(A, D)
                .elect(B, 2, C)
                .elect(A, 3, C)
                .save(A, C)
                .replicate(B, D)
                .restart(D)),
        createCase(
            "commit returns to zero and commands are applied again",
            createSavedWrite().restart(B).commit(B, 2).apply(B)),
        createCase(
            "a leader commits, applies and loses an entry before its own sync",
            createCluster()
                .write(A)
                .replicate(A, B, C)
                .commit(A, 2)
                .apply(A)
                .crash(A)
                .start(A)
                .recover(A, 1)),
        createCase(
            "a follower applies ahead of its durable point",
            createSavedWrite().receive(A, C).commit(C, 2).apply(C).crash(C).start(C).recover(C, 1)),
        createCase(
            "a commit index is recovered, or not",
            createSavedWrite()
                .restart(B, state -> state.commitIndex = 2)
                .restart(B, state -> state.commitIndex = 1)));
  }

  private static List<Named<Script>> listDurabilityCases() {
    return List.of(
        createCase(
            "an unsynced entry survives and is acknowledged without a notice",
            createCluster()
                .write(A)
                .sync(A)
                .receive(A, B)
                .restart(B)
                .acknowledge(B, A, 2)
                .commit(A, 2)),
        createCase(
            "an entry that survived a kill is lost to a power loss",
            createCluster().write(A).receive(A, B).restart(B).crash(B).start(B).recover(B, 1)),
        createCase(
            "a new leader reports its predecessor's commit",
            createCluster().write(A).save(A, C).replicate(A, B).elect(B, 2, C).commit(B, 2)),
        createCase("an unsynced truncation is undone by a crash", createUndoneTruncation()),
        createCase(
            "a deposed leader commits its entry as a follower", createCommitByDeposedLeader()),
        createCase(
            "a notice and a response arrive after their entry was truncated",
            createCluster()
                .write(A)
                .receive(A, D)
                .elect(B, 2, C)
                .receive(B, D)
                .emit(D, new Event.LogDurable(2, 1))
                .acknowledge(D, A, 2)
                .crash(D)
                .start(D)
                .recover(D, 1)),
        createCase(
            "a stale append is acknowledged at a higher or a lower index",
            createSavedWrite()
                .contact(A, B, Kind.APPEND_REQUEST, 1)
                .acknowledge(B, A, 2)
                .acknowledge(B, A, 1)),
        createCase(
            "a retried command appears twice",
            createSavedWrite().append(A, new LogEntry(3, 1, 102, null)).save(A, B)),
        createCase(
            "a call that timed out takes effect",
            createCluster()
                .emit(A, new Event.ClientCalled(1, 102))
                .write(A)
                .emit(A, new Event.ClientFailed(1))
                .save(A, B)),
        createCase(
            "a read misses a concurrent write",
            createCluster()
                .emit(A, new Event.ClientCalled(1, 0))
                .write(A)
                .save(A, B)
                .emit(A, new Event.WriteAcknowledged(2, 102, 2))
                .emit(A, new Event.ReadAnswered(1, StateDigest.EMPTY))));
  }

  private static List<Named<Script>> listMembershipCases() {
    Script leaving =
        createCluster()
            .change(A, new Configuration(BCD.voters(), ABC.voters(), 0))
            .save(A, B, C, D)
            .change(A, BCD);
    return List.of(
        createCase("an uncommitted configuration reverts", createDivergedLogs(JOINT).save(B, A)),
        createCase(
            "a node follows and votes for a leader outside its configuration",
            createRetainedVoter().elect(D, 2, C, A).save(D, A, C)),
        createCase("a leader outside its configuration commits", leaving.save(A, B, C)),
        createCase(
            "a removed node campaigns", createRetainedVoter().storeVote(C, 2, C).requestVote(C, A)),
        createCase(
            "a learner votes",
            createCluster()
                .change(A, new Configuration(ABC.voters(), 0, 1 << D))
                .save(A, B, D)
                .elect(B, 2, C, D)),
        createCase(
            "a new leader uses the joint configuration",
            createCluster()
                .change(A, JOINT)
                .replicate(A, B)
                .elect(B, 2, C, D)
                .save(B, C, D)
                .change(B, ABD)),
        createCase(
            "the final configuration commits under the new set alone", createRetainedVoter()),
        createCase(
            "saved entries are not yet on a majority of the new set",
            createCluster().write(A).save(A, C).change(A, JOINT).restart(A)),
        createCase(
            "two configurations look uncommitted after a restart",
            createCluster().change(A, JOINT).save(A, B).change(A, ABD).replicate(A, B).restart(B)),
        createCase(
            "a configuration proposal becomes an empty entry",
            createCluster().change(A, JOINT).change(A, null).save(A, B)),
        createCase(
            "a new leader repeats the configuration in force",
            createCluster().elect(B, 2, C).change(B, ABC).save(B, C)));
  }

  private static List<Named<Script>> listSnapshotCases() {
    return List.of(
        createCase(
            "a snapshot is ignored, or only moves commit",
            createSuffixPastSnapshot()
                .contact(A, B, Kind.SNAPSHOT_CHUNK, 2)
                .commit(B, 2)
                .deliver(B, A, new Message(Kind.SNAPSHOT_RESPONSE, 1, 2, 0, true))),
        createCase(
            "the log continues past an installed snapshot",
            createSuffixPastSnapshot().install(A, B).restart(B)),
        createCase(
            "an install replaces a conflicting log",
            createDivergedLogs(JOINT).write(B).save(B, C).saveSnapshot(B).install(B, A).restart(A)),
        createCase(
            "the log overlaps a local snapshot",
            createSavedWrite().saveSnapshot(B).restart(B, state -> state.retainLogFrom(1))),
        createCase(
            "recovery finishes an interrupted install",
            Scenarios.recoverInstall(state -> {}).replicate(A, B)),
        createCase(
            "recovery ignores a snapshot that was never adopted",
            createRetainedVoter().startInstall(A, B).restart(B).install(A, B)),
        createCase("recovery uses an older snapshot and the log", createOlderSnapshot()),
        createCase(
            "an install is abandoned",
            createRetainedVoter().startInstall(A, B).write(A).save(A, B).restart(B)),
        createCase(
            "memory adopts a snapshot before it is durable",
            createRetainedVoter()
                .startInstall(A, B)
                .truncate(B, 1)
                .configure(B, ABD)
                .commit(B, 4)
                .send(B, A, new Message(Kind.OTHER, 1, 0, 0, false))
                .finishInstall(B, true)
                .restart(B)),
        createCase(
            "a snapshot holds a joint configuration",
            createCluster().change(A, JOINT).save(A, B).saveSnapshot(A).install(A, D).restart(D)));
  }

  private static List<Named<Script>> listProfileCases() {
    return List.of(
        createCase(
            "one server joins and another leaves",
            createCluster(Scenarios.SINGLE_SERVER)
                .change(A, Scenarios.ABCD)
                .save(A, B, D)
                .change(A, ABD)
                .save(A, D)),
        createCase(
            "a configuration takes effect on apply",
            createCluster(Scenarios.ON_APPLY)
                .change(A, Scenarios.ABCD)
                .save(A, B)
                .configure(A, Scenarios.ABCD)
                .write(A)
                .save(A, B, D)
                .restart(B, state -> state.configuration = ABC)),
        createCase(
            "a vote request leaves before the vote is durable",
            createCluster(Scenarios.ON_APPLY)
                .deliver(B, C, new Message(Kind.VOTE_REQUEST, 2, 1, 1, false))
                .restart(B)),
        createCase(
            "half of four voters commit",
            createCluster(Scenarios.HALF_OF_EVEN)
                .change(A, Scenarios.ABCD)
                .save(A, B, D)
                .write(A)
                .save(A, B)),
        createCase(
            "a fetch acknowledges, and a diverged one does not",
            createDivergedLogs(null)
                .deliver(A, B, new Message(Kind.FETCH_REQUEST, 1, 2, 1, false))
                .receive(B, C)
                .sync(C)
                .deliver(C, B, new Message(Kind.FETCH_REQUEST, 2, 2, 2, false))
                .commit(B, 2)),
        createCase("formatting writes a configuration entry", createFormattedCluster()));
  }

  private static Script createRepeatedVote() {
    Message grant = new Message(Kind.VOTE_RESPONSE, 2, 0, 0, true);
    Event request = new Event.MessageReceived(1, B, new Message(Kind.VOTE_REQUEST, 2, 1, 1, false));
    return createCluster()
        .elect(B, 2, C)
        .save(B, C)
        .emit(C, request)
        .send(C, B, grant)
        .restart(C)
        .sync(C)
        .emit(C, request)
        .send(C, B, grant);
  }

  private static Script createLateAcknowledgement() {
    Message response = new Message(Kind.APPEND_RESPONSE, 1, 2, 0, true);
    Script script = createCluster().write(A).sync(A).receive(A, B).sync(B).send(B, A, response);
    var sent = (Event.MessageSent) script.records.get(script.records.size() - 1).event();
    return script
        .restart(B)
        .emit(A, new Event.MessageReceived(sent.messageId(), B, response))
        .commit(A, 2);
  }

  /** C, a stale leader, removes B's copy of index 2, which A commits as a follower of term 3. */
  private static Script createCommitByDeposedLeader() {
    int nodeF = 5;
    int nodeG = 6;
    return new Script(ProtocolProfile.JOINT_CONSENSUS, new Configuration(0b1111111, 0, 0), 7)
        .elect(A, 1, B, C, D)
        .save(A, B, C, D, E, nodeF, nodeG)
        .write(A)
        .sync(A)
        .replicate(A, B, nodeF)
        .elect(C, 2, D, E, nodeG)
        .receive(C, B)
        .sync(B)
        .restart(B)
        .elect(nodeF, 3, D, E, nodeG)
        .save(nodeF, D, E, nodeG)
        .deliver(nodeF, A, new Message(Kind.HEARTBEAT, 3, 0, 0, false))
        .emit(A, new Event.SteppedDown())
        .commit(A, 2);
  }

  private static Script createUndoneTruncation() {
    Script script = createDivergedLogs(null);
    List<LogEntry> oldLog = script.nodes[A].log;
    return script.receive(B, A).restart(A).crash(A).start(A).recover(A, oldLog, 0, state -> {});
  }

  private static Script createOlderSnapshot() {
    Script script =
        createSavedWrite().saveSnapshot(B).write(A).save(A, B).saveSnapshot(B).crash(B).start(B);
    return script
        .emit(B, new Event.SnapshotRestored(new StateDigest(0, 0, false), 9))
        .recover(B, script.nodes[B].log, 2, state -> {});
  }

  private static Script createFormattedCluster() {
    var script = new Script(ProtocolProfile.JOINT_CONSENSUS, ABC, 3);
    script.records.clear();
    for (int node = A; node <= C; node++) {
      script.nodes[node].incarnation = 0;
      script
          .start(node)
          .recover(
              node,
              List.of(new LogEntry(1, 0, 0, ABC)),
              0,
              state -> state.snapshot = new SnapshotMetadata(0, 0, ABC));
    }
    return script.elect(A, 1, B).save(A, B, C).restart(C);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void acceptsTheTrace(Script script) {
    for (ValidationResult result :
        List.of(
            script.validateInOrder().finish(),
            script.validateByNode(script.records),
            script.validateByNode(script.listWithoutCrashRecords()))) {
      assertThat(result.violations()).isEmpty();
      assertThat(result.verdict()).isEqualTo(Verdict.PASS);
    }
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void acceptsTheTraceWithAnyGaps(Script script) {
    var random = new SplittableRandom(1);
    for (int attempt = 0; attempt < 4000; attempt++) {
      double dropRate = 0.4 * random.nextDouble() * random.nextDouble();
      List<TraceRecord> kept =
          script.records.stream().filter(record -> random.nextDouble() >= dropRate).toList();
      assertThat(script.validateByNode(kept, attempt % 2 == 0).violations())
          .as(
              () ->
                  "without "
                      + script.records.stream().filter(record -> !kept.contains(record)).toList())
          .isEmpty();
    }
  }
}
