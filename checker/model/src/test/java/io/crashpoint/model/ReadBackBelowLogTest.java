package io.crashpoint.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leads term 3, and has applied the commands 1 to 4 at those indexes. B then recovers. */
class ReadBackBelowLogTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final Configuration VOTERS = new Configuration(0b111, 0, 0);
  private static final Configuration ABANDONED_VOTERS = new Configuration(0b1111, 0, 0);
  private static final long UNSAVED_COMMAND = 9;

  private final TraceValidator validator =
      new TraceValidator(
          ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(ClaimLevel.MESSAGES), VOTERS, true);
  private final long[] sequences = new long[3];
  private final List<StateDigest> states = new ArrayList<>(List.of(StateDigest.EMPTY));

  @BeforeEach
  void applyCommands() {
    for (int node : List.of(A, B)) {
      recordEvent(node, new Event.Started(Event.DiskOrigin.RETAINED));
      recordEvent(
          node,
          new Event.Recovered(
              new RecoveredState(
                  0, NodeSet.NO_NODE, null, 1, List.of(), 0, 0, 0, VOTERS, StateDigest.EMPTY)));
    }
    recordEvent(A, new Event.BecameLeader(3));
    recordEvent(A, new Event.ClientCalled(UNSAVED_COMMAND, UNSAVED_COMMAND));
    for (int index = 1; index <= 4; index++) {
      long digest = Digests.extendState(states.get(index - 1).digest(), index);
      recordEvent(A, new Event.ClientCalled(index, index));
      recordEvent(A, new Event.Applied(index, index, digest));
      states.add(new StateDigest(index, digest, true));
    }
  }

  @Test
  void coherentHistoryIsCorrect() {
    RecoveryCheck check = checkRecovery(2, 2, states.get(2), VOTERS, new LogEntry(3, 3, 3, null));

    assertThat(check.violation()).isNull();
    assertThat(List.of(check.data(), check.voters())).containsOnly(Answer.CORRECT);
  }

  @Test
  void suffixOfAnEarlierTermHasIncorrectDataAndVoters() {
    RecoveryCheck check =
        checkRecovery(
            4, 4, states.get(4), ABANDONED_VOTERS, new LogEntry(5, 2, 0, ABANDONED_VOTERS));

    assertIncorrect(check, "log-conflicts-with-snapshot");
    assertThat(check.voters()).isEqualTo(Answer.INCORRECT);
  }

  @Test
  void termMayNotFallWithinTheLog() {
    assertIncorrect(
        checkRecovery(
            4, 4, states.get(4), VOTERS, new LogEntry(5, 3, 0, null), new LogEntry(6, 2, 0, null)),
        "two-histories-joined");
  }

  @Test
  void unsavedEntryMayNotPrecedeAnEntryOfALeaderThatHeldTheSavedOne() {
    assertIncorrect(
        checkRecovery(
            2,
            2,
            states.get(2),
            VOTERS,
            new LogEntry(3, 3, UNSAVED_COMMAND, null),
            new LogEntry(4, 3, 4, null)),
        "two-histories-joined");
  }

  @Test
  void newContentUnderOldMetadataIsIncorrect() {
    assertIncorrect(
        checkRecovery(1, 1, states.get(4), VOTERS, new LogEntry(2, 3, 2, null)),
        "state-ahead-of-history");
  }

  @Test
  void commitIndexMayNotExceedTheHistory() {
    assertIncorrect(checkRecovery(2, 3, states.get(2), VOTERS), "commit-beyond-history");
  }

  @Test
  void stateBeyondEveryAppliedCommandMustFollowFromTheLog() {
    LogEntry entry = new LogEntry(5, 3, UNSAVED_COMMAND, null);
    long digest = Digests.extendState(states.get(4).digest(), UNSAVED_COMMAND);

    assertThat(checkRecovery(4, 5, new StateDigest(5, digest, true), VOTERS, entry).violation())
        .isNull();
    assertIncorrect(
        checkRecovery(4, 5, new StateDigest(5, digest + 1, true), VOTERS, entry), "state-differs");
  }

  @Test
  void unsavedEntryBelowTheSnapshotIsUnknown() {
    RecoveryCheck check =
        checkRecovery(2, 2, states.get(2), VOTERS, new LogEntry(2, 2, UNSAVED_COMMAND, null));

    assertThat(check.violation()).isNull();
    assertThat(check.data()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void lossOfAnEntryThatALaterLeaderMayHaveReplacedIsUnknown() {
    recordEvent(
        B, new Event.MessageSent(1, A, new Message(Message.Kind.APPEND_RESPONSE, 3, 5, 3, true)));
    recordEvent(
        B, new Event.MessageReceived(2, 2, new Message(Message.Kind.HEARTBEAT, 4, 0, 0, false)));

    RecoveryCheck check = checkRecovery(4, 4, states.get(4), VOTERS);

    assertThat(check.violation()).isNull();
    assertThat(List.of(check.data(), check.voters())).containsOnly(Answer.UNKNOWN);
  }

  @Test
  void leaderWithoutTheEntriesThatItAppliedIsUnknown() {
    RecoveredState empty =
        new RecoveredState(3, A, null, 1, List.of(), 0, 0, 0, VOTERS, StateDigest.EMPTY);

    assertThat(validator.checkRecovery(validator.captureObligation(A), empty).data())
        .isEqualTo(Answer.UNKNOWN);
  }

  /** Uses its own trace: B reports index 2 as durable, sends no acknowledgement, and loses it. */
  @Test
  void lossOfAnUnacknowledgedDurableEntryIsUnknown() {
    Script script = Script.createCluster().proposeCommand(A).receiveEntries(A, B).syncLog(B);
    script.crashNode(B).startNode(B);
    Script recovered = new Script(script).recoverNode(B, 1);
    RecoveredState state = new Recovery(recovered, B).createState();

    assertThat(checkRecoveryAtLevel(script, ClaimLevel.LOG, B, state).data())
        .isEqualTo(Answer.INCORRECT);
    for (ClaimLevel level : EnumSet.range(ClaimLevel.STATE_MACHINE, ClaimLevel.MESSAGES)) {
      assertThat(checkRecoveryAtLevel(script, level, B, state).data())
          .as("data at level %s", level)
          .isEqualTo(Answer.UNKNOWN);
    }
  }

  @Test
  void secondCallWithTheLastCommandOfALeadersHistoryMakesItUnknown() {
    recordEvent(B, new Event.BecameLeader(4));
    LogEntry[] entries = {new LogEntry(4, 3, 4, null), new LogEntry(5, 4, UNSAVED_COMMAND, null)};
    assertThat(checkRecovery(3, 3, states.get(3), VOTERS, entries).data())
        .isEqualTo(Answer.CORRECT);

    recordEvent(B, new Event.ClientCalled(UNSAVED_COMMAND + 1, UNSAVED_COMMAND));

    assertThat(checkRecovery(3, 3, states.get(3), VOTERS, entries).data())
        .isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void earlierLeadersOwnEntryBeforeTheFirstCommandOfATermIsUnknown() {
    long digest = Digests.extendState(states.get(4).digest(), UNSAVED_COMMAND);
    recordEvent(A, new Event.Applied(6, UNSAVED_COMMAND, digest));
    LogEntry command = new LogEntry(6, 4, UNSAVED_COMMAND, null);

    assertThat(
            checkRecovery(4, 4, states.get(4), VOTERS, new LogEntry(5, 4, 0, null), command).data())
        .isEqualTo(Answer.CORRECT);
    assertThat(
            checkRecovery(4, 4, states.get(4), VOTERS, new LogEntry(5, 3, 0, null), command).data())
        .isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void configurationThatNoNodeAppliedBelowTheSavedIndexIsUnknown() {
    long digest = Digests.extendState(states.get(4).digest(), UNSAVED_COMMAND);
    recordEvent(A, new Event.Applied(7, UNSAVED_COMMAND, digest));

    RecoveryCheck check =
        checkRecovery(
            4,
            4,
            states.get(4),
            VOTERS,
            new LogEntry(5, 3, 0, VOTERS),
            new LogEntry(6, 4, 0, null));

    assertThat(check.data()).isEqualTo(Answer.UNKNOWN);
  }

  /** Uses its own trace: the leader adds an empty entry, reports it as durable, and loses it. */
  @Test
  void lossOfALeadersOwnEmptyEntryIsCorrectBecauseOfOpenBug() {
    Script script = Script.createCluster().proposeConfiguration(A, null).syncLog(A);
    script.crashNode(A).startNode(A);
    RecoveredState state = new Recovery(new Script(script).recoverNode(A, 1), A).createState();

    assertThat(checkRecoveryAtLevel(script, ClaimLevel.LOG, A, state).data())
        .isEqualTo(Answer.INCORRECT);
    // The right answer is UNKNOWN.
    assertThat(checkRecoveryAtLevel(script, ClaimLevel.MESSAGES, A, state).data())
        .isEqualTo(Answer.CORRECT);
  }

  /** So a lower level can avoid the wrong answer only if it decides no recovery of a leader. */
  @Test
  void onlyClaimsOfLevelLogShowTheLossOfAnEmptyEntry() {
    Script intact = Script.createCluster().crashNode(A).startNode(A);
    Script lossy = Script.createCluster().proposeConfiguration(A, null).syncLog(A);
    lossy.crashNode(A).startNode(A);
    RecoveredState state = new Recovery(new Script(lossy).recoverNode(A, 1), A).createState();

    assertThat(listEventsBelowLog(lossy)).isEqualTo(listEventsBelowLog(intact));
    assertThat(checkRecoveryAtLevel(intact, ClaimLevel.LOG, A, state).data())
        .isEqualTo(Answer.CORRECT);
    assertThat(checkRecoveryAtLevel(lossy, ClaimLevel.LOG, A, state).data())
        .isEqualTo(Answer.INCORRECT);
  }

  private static List<String> listEventsBelowLog(Script script) {
    return script.records.stream()
        .filter(record -> !(record.event() instanceof Event.EntryAppended))
        .filter(record -> !(record.event() instanceof Event.LogDurable))
        .map(record -> record.node() + " " + record.event())
        .toList();
  }

  @Test
  void rejectedConfigurationDoesNotCondemnTheSavedCommandAtItsIndex() {
    RecoveryObligation beforeRejection = validator.captureObligation(B);
    recordEvent(A, new Event.ConfigurationApplied(3, ABANDONED_VOTERS));

    assertThat(validator.getFirstViolation().cause()).isEqualTo("configuration-replaces-command");
    assertThat(
            validator
                .checkRecovery(
                    beforeRejection,
                    createState(2, 3, states.get(2), VOTERS, new LogEntry(3, 3, 3, null)))
                .violation())
        .isNull();
  }

  /** B's recovery as the only voter appends and commits an entry where the run later saved one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterHistoryBindsAnOnlyVoterIfAnEarlierLeaderCanCountItsAcknowledgement(
      boolean acknowledged) {
    if (acknowledged) {
      recordEvent(
          B, new Event.MessageSent(1, A, new Message(Message.Kind.APPEND_RESPONSE, 3, 6, 3, true)));
    }
    recordEvent(
        B,
        new Event.MessageReceived(
            2, 2, new Message(Message.Kind.HEARTBEAT_RESPONSE, 4, 0, 0, false)));
    Configuration onlyVoter = new Configuration(NodeSet.createSingleton(B), 0, 0);
    recordEvent(A, new Event.ConfigurationApplied(5, onlyVoter));
    RecoveryObligation obligation = validator.captureObligation(B);
    long savedIndex = validator.getSavedIndex();
    long digest = Digests.extendState(states.get(4).digest(), UNSAVED_COMMAND);
    recordEvent(A, new Event.Applied(6, UNSAVED_COMMAND, digest));
    RecoveredState state =
        createState(
            4,
            6,
            states.get(4),
            onlyVoter,
            new LogEntry(5, 3, 0, onlyVoter),
            new LogEntry(6, 5, 0, null));

    assertThat(validator.checkProbedRecovery(savedIndex, obligation, state).violation() != null)
        .isEqualTo(acknowledged);
  }

  /** A held index 4 at the request, so the entry of its change has a higher index. */
  @ParameterizedTest
  @CsvSource({"4, CORRECT", "5, UNKNOWN"})
  void requestedChangeLeavesVotersUnknownOnlyIfAReceivedEntryCanHoldIt(
      long receivedIndex, Answer expected) {
    validator.recordMembershipRequest(A, ABANDONED_VOTERS.voters());
    receiveAppend(3, receivedIndex);

    RecoveryCheck check = checkRecovery(2, 2, states.get(2), VOTERS);

    assertThat(check.data()).isEqualTo(Answer.UNKNOWN);
    assertThat(check.voters()).isEqualTo(expected);
  }

  /** C leads term 4 and has saved index 6, of which A, still leading term 3, knows nothing. */
  @Test
  void deposedLeaderCanAppendARequestedChangeBelowTheSavedIndex() {
    recordEvent(C, new Event.Started(Event.DiskOrigin.RETAINED));
    recordEvent(C, new Event.Recovered(createState(4, 4, states.get(4), VOTERS)));
    recordEvent(C, new Event.BecameLeader(4));
    long digest = Digests.extendState(states.get(4).digest(), UNSAVED_COMMAND);
    recordEvent(C, new Event.Applied(6, UNSAVED_COMMAND, digest));
    validator.recordMembershipRequest(A, ABANDONED_VOTERS.voters());
    receiveAppend(3, 5);

    assertThat(validator.getSavedIndex()).isEqualTo(6);
    assertThat(checkRecovery(4, 4, states.get(4), VOTERS).voters()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void restoredSnapshotIsTheInstalledHistory() {
    recordEvent(B, new Event.SnapshotRestored(states.get(4), 1));

    assertThat(checkRecovery(4, 4, states.get(4), VOTERS).installedHistory()).isTrue();
    assertThat(checkRecovery(2, 2, states.get(2), VOTERS).installedHistory()).isFalse();
  }

  @Test
  void divergedWorkloadHasIncorrectData() {
    recordEvent(B, new Event.Failed(Event.FailureKind.DIVERGED, "another digest", false));

    assertThat(validator.getFirstViolation().data()).isEqualTo(Answer.INCORRECT);
  }

  private void receiveAppend(long term, long index) {
    Message append = new Message(Message.Kind.APPEND_REQUEST, term, index, term, false);
    recordEvent(B, new Event.MessageReceived(1, A, append));
  }

  private void recordEvent(int node, Event event) {
    validator.accept(node, 1, sequences[node]++, event);
  }

  private RecoveryCheck checkRecovery(
      long snapshotIndex,
      long commitIndex,
      StateDigest state,
      Configuration voters,
      LogEntry... entries) {
    return validator.checkRecovery(
        validator.captureObligation(B),
        createState(snapshotIndex, commitIndex, state, voters, entries));
  }

  private static RecoveredState createState(
      long snapshotIndex,
      long commitIndex,
      StateDigest state,
      Configuration voters,
      LogEntry... entries) {
    LogEntry last =
        entries.length == 0 ? new LogEntry(snapshotIndex, 3, 0, null) : entries[entries.length - 1];
    return new RecoveredState(
        3,
        NodeSet.NO_NODE,
        new SnapshotMetadata(snapshotIndex, 3, VOTERS),
        snapshotIndex + 1,
        List.of(entries),
        last.index(),
        last.term(),
        commitIndex,
        voters,
        state);
  }

  private static RecoveryCheck checkRecoveryAtLevel(
      Script script, ClaimLevel level, int node, RecoveredState state) {
    var levelValidator =
        new TraceValidator(script.profile.withClaimLevel(level), script.initial, true);
    script.records.forEach(record -> record.sendTo(levelValidator));
    assertThat(levelValidator.getFirstViolation()).isNull();
    return levelValidator.checkRecovery(levelValidator.captureObligation(node), state);
  }

  private static void assertIncorrect(RecoveryCheck check, String cause) {
    assertThat(check.data()).isEqualTo(Answer.INCORRECT);
    assertThat(check.violation().cause()).isEqualTo(cause);
  }
}
