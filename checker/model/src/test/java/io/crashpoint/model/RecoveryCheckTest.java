package io.crashpoint.model;

import static io.crashpoint.model.Scenarios.createRetainedVoter;
import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.JOINT;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.model.state.RecoveryObligation;
import io.crashpoint.model.validation.TraceValidator;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** B crashes while it installs a snapshot that changes the voters from A,B,C to A,B,D. */
class RecoveryCheckTest {
  private final Script script = createRetainedVoter().startInstall(A, B);
  private final List<LogEntry> oldHistory = script.nodes[B].log;
  private final List<LogEntry> newHistory = script.nodes[B].install;
  private final TraceValidator validator = script.validateInOrder();
  private final RecoveryObligation obligation = validator.captureObligation(B);

  private RecoveryCheck checkRecovery(
      List<LogEntry> history, int snapshotIndex, Consumer<Recovery> edit) {
    var fork = new Script(script).recoverNode(B, history, snapshotIndex, edit);
    return validator.checkRecovery(
        obligation, ((Event.Recovered) fork.records.get(0).event()).state());
  }

  private static void assertAnswers(RecoveryCheck check, Answer data, Answer voters) {
    assertThat(check)
        .extracting(RecoveryCheck::data, RecoveryCheck::voters)
        .containsExactly(data, voters);
    assertThat(check.violation() == null)
        .isEqualTo(data == Answer.CORRECT && voters == Answer.CORRECT);
  }

  @Test
  void acceptsTheOldAndTheNewHistory() {
    RecoveryCheck before = checkRecovery(oldHistory, 0, state -> {});
    RecoveryCheck after = checkRecovery(newHistory, 4, state -> {});
    assertAnswers(before, Answer.CORRECT, Answer.CORRECT);
    assertAnswers(after, Answer.CORRECT, Answer.CORRECT);
    assertThat(before.installedHistory()).isFalse();
    assertThat(after.installedHistory()).isTrue();
    assertThat(before.shape()).isNotEqualTo(after.shape());
  }

  @Test
  void answersDataAndVotersSeparately() {
    assertAnswers(
        checkRecovery(newHistory, 4, state -> state.configuration = ABC),
        Answer.CORRECT,
        Answer.INCORRECT);
    assertAnswers(
        checkRecovery(oldHistory, 0, state -> state.configuration = ABD),
        Answer.CORRECT,
        Answer.INCORRECT);
    assertAnswers(checkRecovery(List.of(), 0, state -> {}), Answer.INCORRECT, Answer.INCORRECT);
    assertAnswers(
        checkRecovery(newHistory, 4, state -> state.retainLogFrom(1).entries = oldHistory),
        Answer.INCORRECT,
        Answer.CORRECT);
  }

  @Test
  void judgesByTheCapturedInstantAndChangesNothing() {
    int recordCount = script.records.size();
    RecoveryCheck expected = checkRecovery(oldHistory, 0, state -> {});
    checkRecovery(oldHistory, 0, state -> state.entries.add(new LogEntry(5, 1, 7, null)));
    script.finishInstall(B, true).updateConfiguration(B).proposeCommand(A).saveEntries(A, B);
    script.records.stream().skip(recordCount).forEach(record -> record.sendTo(validator));
    assertThat(checkRecovery(oldHistory, 0, state -> {})).isEqualTo(expected);
    assertThat(validator.finishTrace().verdict()).isEqualTo(Verdict.PASS);
  }

  @Test
  void givesOneShapeToStatesThatDifferInRawIndexes() {
    List<Long> shapes = new ArrayList<>();
    for (int writeCount : new int[] {1, 5}) {
      Script trace = Script.createCluster();
      IntStream.range(0, writeCount).forEach(count -> trace.proposeCommand(A).saveEntries(A, B));
      TraceValidator other = trace.validateInOrder();
      shapes.add(
          other
              .checkRecovery(other.captureObligation(B), new Recovery(trace, B).createState())
              .shape());
    }
    assertThat(shapes.get(0)).isEqualTo(shapes.get(1));
  }

  @Test
  void describesTheNodeAndTheSavedHistory() {
    assertThat(validator.getNodeView(B))
        .isEqualTo(new NodeView(1, A, false, 2, 1, 2, 2, 2, 0, JOINT, 2, false, true, false));
    assertThat(validator.getSavedConfiguration()).isEqualTo(ABD);
    assertThat(
            List.of(
                validator.getSavedIndex(),
                validator.getSavedCommandCount(),
                validator.getLastSavedCommandIndex()))
        .containsExactly(4L, 1L, 4L);
  }

  @Test
  void neverPassesATraceThatSavedNothing() {
    assertThat(
            new Script(ProtocolProfile.JOINT_CONSENSUS, ABC, 3)
                .validateInOrder()
                .finishTrace()
                .verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void comparesTheSnapshotsVotersWhenOnlyTheyAreWrong() {
    Violation violation =
        checkRecovery(newHistory, 4, state -> state.snapshot = new SnapshotMetadata(4, 1, ABC))
            .violation();
    assertThat(violation)
        .extracting(Violation::rule, Violation::expectedVoters, Violation::actualVoters)
        .containsExactly(Rule.WRONG_SNAPSHOT_VOTERS, "A,B,D", "A,B,C");
  }

  @Test
  void expectsTheSavedVotersWhereAConfigurationTakesEffectOnApply() {
    Violation violation =
        Script.createCluster(Scenarios.ON_APPLY)
            .proposeConfiguration(Script.A, Scenarios.ABCD)
            .syncLog(Script.A)
            .restartNode(Script.A, state -> state.configuration = Scenarios.ABCD)
            .validateInOrder()
            .getFirstViolation();
    assertThat(violation)
        .extracting(Violation::rule, Violation::expectedVoters, Violation::actualVoters)
        .containsExactly(Rule.WRONG_RECOVERED_VOTERS, "A,B,C", "A,B,C,D");
  }
}
