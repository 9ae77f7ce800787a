package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.createDivergedLogs;
import static io.crashpoint.model.Scenarios.createRetainedVoter;
import static io.crashpoint.model.Scenarios.createSavedWrite;
import static io.crashpoint.model.Scenarios.recoverInstall;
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

import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.Message.Kind;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each case writes a good trace, and the same trace with one alteration that one rule rejects. */
class RuleTest {
  /** {@code trace} receives whether to alter the trace. */
  record Case(Rule rule, String cause, Function<Boolean, Script> trace) {
    @Override
    public String toString() {
      return rule.getId() + ": " + cause;
    }
  }

  private static final Message OTHER = new Message(Kind.OTHER, 1, 0, 0, false);
  private static final Message GRANT = new Message(Kind.VOTE_RESPONSE, 2, 0, 0, true);
  private static final StateDigest STATE = createSavedWrite().getState(A, 2);

  /** Applies {@code step} only in the good trace. */
  private static Case omitStep(
      Rule rule,
      String cause,
      Supplier<Script> prefix,
      UnaryOperator<Script> step,
      UnaryOperator<Script> suffix) {
    return new Case(
        rule, cause, bad -> suffix.apply(bad ? prefix.get() : step.apply(prefix.get())));
  }

  /** Applies {@code step} only in the altered trace. */
  private static Case addStep(
      Rule rule, String cause, Supplier<Script> prefix, UnaryOperator<Script> step) {
    return new Case(rule, cause, bad -> bad ? step.apply(prefix.get()) : prefix.get());
  }

  /** Restarts B after it saved indexes 1 to 4, with a snapshot at index 2. */
  private static Case alterRecovery(Rule rule, String cause, Consumer<Recovery> edit) {
    return new Case(
        rule,
        cause,
        bad ->
            createSavedWrite()
                .saveSnapshot(B)
                .write(A)
                .write(A)
                .save(A, B)
                .restart(B, bad ? edit : state -> {}));
  }

  static Stream<Case> listCases() {
    return Stream.of(
            listLogCases(),
            listCommitCases(),
            listVoteCases(),
            listMembershipCases(),
            listStateCases(),
            listRecoveryCases(),
            listLifecycleCases())
        .flatMap(List::stream);
  }

  private static List<Case> listLogCases() {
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
        new Case(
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
        new Case(
            Rule.LOG_MISMATCH,
            "entry-differs",
            bad -> createSavedWrite().append(C, new LogEntry(2, 1, bad ? 7 : 102, null))),
        new Case(
            Rule.LOG_MISMATCH,
            "append-not-contiguous",
            bad -> createSavedWrite().write(A).append(bad ? C : B, new LogEntry(3, 1, 103, null))),
        new Case(
            Rule.LOG_MISMATCH, "entry-not-from-leader", bad -> createCluster().write(bad ? B : A)),
        new Case(
            Rule.LOG_MISMATCH,
            "notice-for-unknown-entry",
            bad -> createCluster().emit(B, new Event.LogDurable(bad ? 2 : 1, 1))),
        new Case(
            Rule.LOG_MISMATCH,
            "install-keeps-unrelated-log",
            bad ->
                createRetainedVoter()
                    .startInstall(A, B)
                    .emit(
                        B,
                        new Event.InstallFinished(new SnapshotMetadata(4, 1, ABD), bad ? 2 : 4))));
  }

  private static List<Case> listCommitCases() {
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
        new Case(
            Rule.SAVED_ENTRY_LOST,
            "leader-lacks-saved-entry",
            bad ->
                createSavedWrite()
                    .storeVote(bad ? C : A, 2, bad ? C : A)
                    .storeVote(B, 2, bad ? C : A)
                    .deliver(B, bad ? C : A, GRANT)
                    .lead(bad ? C : A)));
  }

  private static List<Case> listVoteCases() {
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
        new Case(
            Rule.DOUBLE_VOTE,
            "two-candidates",
            bad -> createCluster().elect(B, 2, C).send(C, bad ? A : B, GRANT)),
        new Case(
            Rule.DOUBLE_VOTE,
            "vote-replaced",
            bad -> createCluster().elect(B, 2, C).storeVote(C, bad ? 2 : 3, C)),
        new Case(
            Rule.DOUBLE_VOTE,
            "vote-cleared",
            bad -> createCluster().elect(B, 2, C).storeVote(C, bad ? 2 : 3, NodeSet.NO_NODE)),
        omitStep(
            Rule.VOTE_FOR_STALE_LOG,
            "candidate-log-behind",
            Scenarios::createSavedWrite,
            script -> script.replicate(A, C),
            script -> script.elect(C, 2, B)),
        omitStep(
            Rule.VOTE_FOR_STALE_LOG,
            "voted-before-catch-up",
            () -> createSavedWrite().crash(B).start(B, Event.DiskOrigin.REPLACED).recover(B, 0),
            script -> script.replicate(A, C),
            script -> script.elect(C, 2, B)),
        new Case(
            Rule.VOTE_FOR_STALE_LOG,
            "log-overstated",
            bad ->
                createCluster()
                    .storeVote(B, 2, B)
                    .send(B, C, new Message(Kind.VOTE_REQUEST, 2, 1, bad ? 2 : 1, false))),
        new Case(
            Rule.TERM_REGRESSION,
            "durable-term-lowered",
            bad -> createCluster().storeVote(C, 3, C).storeVote(C, bad ? 2 : 4, C)),
        new Case(
            Rule.TERM_REGRESSION,
            "acknowledged-in-earlier-term",
            bad -> createCluster().elect(B, 2, C).write(A).replicate(bad ? A : B, C)),
        new Case(
            Rule.LEADER_WITHOUT_QUORUM,
            "too-few-votes",
            bad -> createCluster().elect(B, 2, bad ? D : C)),
        new Case(
            Rule.LEADER_WITHOUT_QUORUM,
            "too-few-votes",
            bad -> createCluster().change(A, JOINT).replicate(A, B).elect(B, 2, D, bad ? E : C)),
        new Case(
            Rule.TWO_LEADERS,
            "two-nodes",
            bad -> createCluster().contact(bad ? B : A, C, Kind.HEARTBEAT, 0)),
        addStep(
            Rule.TWO_LEADERS,
            "two-incarnations",
            () -> createCluster().restart(A),
            script -> script.lead(A)));
  }

  private static List<Case> listMembershipCases() {
    return List.of(
        new Case(
            Rule.UNSAFE_MEMBERSHIP_CHANGE,
            "quorums-do-not-overlap",
            bad -> createCluster().change(A, bad ? ABD : JOINT)),
        new Case(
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

  private static List<Case> listStateCases() {
    return List.of(
        new Case(
            Rule.WRONG_SNAPSHOT_VOTERS,
            "saved-snapshot-configuration",
            bad ->
                createSavedWrite()
                    .change(A, JOINT)
                    .emit(
                        A, new Event.SnapshotSaved(new SnapshotMetadata(2, 1, bad ? JOINT : ABC)))),
        new Case(
            Rule.WRONG_SNAPSHOT_VOTERS,
            "received-snapshot-configuration",
            bad ->
                createCluster()
                    .change(A, JOINT)
                    .save(A, B)
                    .emit(
                        C,
                        new Event.InstallStarted(new SnapshotMetadata(2, 1, bad ? ABD : JOINT)))),
        new Case(
            Rule.WRONG_SNAPSHOT_DATA,
            "index-disagrees-with-content",
            bad ->
                createSavedWrite()
                    .emit(A, new Event.SnapshotCaptured(STATE))
                    .emit(A, new Event.SnapshotSaved(new SnapshotMetadata(bad ? 1 : 2, 1, ABC)))),
        new Case(
            Rule.WRONG_SNAPSHOT_DATA,
            "saved-snapshot-of-unsaved-entry",
            bad ->
                createSavedWrite()
                    .write(A)
                    .emit(A, new Event.SnapshotSaved(new SnapshotMetadata(bad ? 3 : 2, 1, ABC)))),
        new Case(
            Rule.WRONG_SNAPSHOT_DATA,
            "restored-bytes-damaged",
            bad ->
                createSavedWrite()
                    .emit(
                        C,
                        new Event.SnapshotRestored(new StateDigest(2, STATE.digest(), !bad), 9))),
        new Case(
            Rule.WRONG_SNAPSHOT_DATA,
            "restored-state-not-saved",
            bad ->
                createSavedWrite()
                    .emit(
                        C,
                        new Event.SnapshotRestored(bad ? new StateDigest(2, 5, true) : STATE, 9))),
        omitStep(
            Rule.WRONG_APPLY,
            "entry-not-saved",
            () -> createCluster().write(A).receive(A, C),
            script -> script.save(A, B),
            script -> script.emit(C, new Event.Applied(2, 102, STATE.digest()))),
        new Case(
            Rule.WRONG_APPLY,
            "wrong-command",
            bad ->
                createSavedWrite()
                    .receive(A, C)
                    .emit(C, new Event.Applied(2, bad ? 7 : 102, STATE.digest()))),
        addStep(
            Rule.WRONG_APPLY,
            "command-repeated",
            Scenarios::createSavedWrite,
            script ->
                script.emit(
                    B, new Event.Applied(2, 102, Digests.extendState(STATE.digest(), 102)))),
        addStep(
            Rule.WRONG_APPLY,
            "command-skipped",
            () -> createSavedWrite().write(A).save(A, B).receive(A, C),
            script ->
                script.emit(
                    C, new Event.Applied(3, 103, Digests.extendState(Digests.EMPTY_STATE, 103)))),
        new Case(
            Rule.STALE_READ,
            "completed-operation-missing",
            bad ->
                createSavedWrite()
                    .emit(A, new Event.WriteAcknowledged(1, 102, 2))
                    .emit(C, new Event.ClientCalled(2, 0))
                    .emit(C, new Event.ReadAnswered(2, bad ? StateDigest.EMPTY : STATE))),
        omitStep(
            Rule.STALE_READ,
            "state-not-saved",
            () -> createCluster().write(A),
            script -> script.save(A, B),
            script -> script.emit(A, new Event.ReadAnswered(2, STATE))));
  }

  private static List<Case> listRecoveryCases() {
    return List.of(
        new Case(
            Rule.DURABLE_ENTRY_LOST,
            "acknowledged-entries-missing",
            bad -> createSavedWrite().crash(B).start(B).recover(B, bad ? 1 : 2)),
        new Case(
            Rule.DURABLE_ENTRY_LOST,
            "durable-entries-missing",
            bad -> createCluster().write(A).sync(A).crash(A).start(A).recover(A, bad ? 1 : 2)),
        new Case(
            Rule.DURABLE_ENTRY_LOST,
            "acknowledged-entries-missing",
            bad ->
                createCluster()
                    .write(A)
                    .receive(A, B)
                    .restart(B)
                    .acknowledge(B, A, bad ? 2 : 1)
                    .crash(B)
                    .start(B)
                    .recover(B, 1)),
        alterRecovery(Rule.INCOHERENT_RECOVERY, "hole-in-log", state -> state.entries.remove(0)),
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
        new Case(
            Rule.INCOHERENT_RECOVERY,
            "commit-not-saved",
            bad -> createCluster().write(A).restart(A, state -> state.commitIndex = bad ? 2 : 1)),
        new Case(
            Rule.INCOHERENT_RECOVERY,
            "state-ahead-of-history",
            bad ->
                createCluster()
                    .write(A)
                    .restart(A, state -> state.state = bad ? STATE : StateDigest.EMPTY)),
        omitStep(
            Rule.INCOHERENT_RECOVERY,
            "history-never-held",
            Scenarios::createSavedWrite,
            script -> script.receive(A, C),
            script -> script.crash(C).start(C).recover(C, script.nodes[A].log, 0, state -> {})),
        new Case(
            Rule.INCOHERENT_RECOVERY,
            "log-conflicts-with-snapshot",
            bad -> {
              Script script =
                  createDivergedLogs(null)
                      .save(B, C)
                      .saveSnapshot(B)
                      .startInstall(B, A)
                      .crash(A)
                      .start(A);
              List<LogEntry> retained = script.nodes[bad ? A : B].log;
              return script.recover(
                  A, script.nodes[B].log, 2, state -> state.retainLogFrom(1).entries = retained);
            }),
        new Case(
            Rule.WRONG_RECOVERED_VOTERS,
            "voters-older-than-history",
            bad -> recoverInstall(state -> state.configuration = bad ? ABC : ABD)),
        new Case(
            Rule.WRONG_RECOVERED_VOTERS,
            "voters-not-in-history",
            bad ->
                createRetainedVoter()
                    .startInstall(A, B)
                    .restart(B, state -> state.configuration = bad ? ABD : JOINT)),
        alterRecovery(
            Rule.WRONG_SNAPSHOT_VOTERS,
            "recovered-snapshot-configuration",
            state -> state.snapshot = new SnapshotMetadata(2, 1, ABD)),
        alterRecovery(Rule.WRONG_RECOVERED_VOTE, "term-lost", state -> state.term = 0),
        alterRecovery(
            Rule.WRONG_RECOVERED_VOTE, "vote-lost", state -> state.votedFor = NodeSet.NO_NODE),
        alterRecovery(Rule.WRONG_RECOVERED_VOTE, "vote-never-cast", state -> state.term = 2));
  }

  private static List<Case> listLifecycleCases() {
    Supplier<Script> recovering = () -> createSavedWrite().storeVote(B, 2, B).crash(B).start(B);
    UnaryOperator<Script> recover = script -> script.recover(B, 2);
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
            script -> script.send(B, C, new Message(Kind.PRE_VOTE_RESPONSE, 3, 0, 0, true))),
        omitStep(
            Rule.ACTIVE_BEFORE_RECOVERY,
            "acknowledged",
            recovering,
            recover,
            script -> script.acknowledge(B, A, 1)),
        omitStep(
            Rule.ACTIVE_BEFORE_RECOVERY,
            "served",
            recovering,
            recover,
            script -> script.emit(B, new Event.ReadAnswered(1, STATE))),
        new Case(
            Rule.CANNOT_RESTART,
            "stopped",
            bad -> recovering.get().emit(B, new Event.Failed(Event.FailureKind.STOPPED, "", !bad))),
        new Case(
            Rule.NODE_FAILED,
            "threw",
            bad -> createCluster().emit(B, new Event.Failed(Event.FailureKind.THREW, "", !bad))),
        addStep(
            Rule.NODE_HUNG,
            "hung",
            Script::createCluster,
            script -> script.emit(B, new Event.Failed(Event.FailureKind.HUNG, "", false))),
        addStep(
            Rule.NO_PROGRESS,
            "stalled",
            Script::createCluster,
            script -> script.emit(B, new Event.Failed(Event.FailureKind.STALLED, "", false))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void rejectsOnlyTheAlteredTrace(Case testCase) {
    assertThat(testCase.trace().apply(false).validateInOrder().finish().violations()).isEmpty();
    ValidationResult result = testCase.trace().apply(true).validateInOrder().finish();
    assertThat(result.verdict()).isEqualTo(Verdict.VIOLATION);
    assertThat(result.violations().get(0))
        .extracting(Violation::rule, Violation::cause)
        .containsExactly(testCase.rule(), testCase.cause());
  }

  @Test
  void hasACaseForEveryRule() {
    assertThat(listCases().map(Case::rule)).contains(Rule.values());
  }

  @Test
  void documentsEveryRule() throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("crashpoint.root"), "docs", "rules.md"));
    assertThat(Rule.values())
        .allSatisfy(
            rule -> assertThat(page).contains("`" + rule.getId() + "` | " + rule.getPromise()));
  }
}
