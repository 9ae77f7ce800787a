package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.JOINT;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.INCONCLUSIVE;
import static io.crashpoint.model.TraceAssertions.PARTIAL_PASS;
import static io.crashpoint.model.TraceAssertions.assertOutcome;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.ProtocolProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Quorums after entries whose append no node recorded. */
class HiddenEntryTest {
  private static Script dropAppends(Script script, int firstIndex, int lastIndex) {
    script.records.removeIf(
        record ->
            record.event() instanceof Event.EntryAppended appended
                && appended.entry().index() >= firstIndex
                && appended.entry().index() <= lastIndex);
    return script;
  }

  /** All voters have saved index 4. */
  private static Script createHistory(boolean onApply) {
    return createCluster(onApply ? Scenarios.ON_APPLY : ProtocolProfile.JOINT_CONSENSUS)
        .proposeCommand(A)
        .proposeCommand(A)
        .proposeCommand(A)
        .saveEntries(A, B, C);
  }

  @ParameterizedTest
  @CsvSource({
    "false,1,too-few-acknowledgements",
    "true,1,too-few-acknowledgements",
    "false,2,INCONCLUSIVE",
    "true,2,INCONCLUSIVE"
  })
  void checksALaterCommit(boolean onApply, int hiddenCount, String expected) {
    Script script = dropAppends(createHistory(onApply), 2, 1 + hiddenCount);
    assertOutcome(script.proposeCommand(A).saveEntries(A, B), PARTIAL_PASS);
    assertOutcome(script.proposeCommand(A).saveEntries(A), expected);
  }

  @ParameterizedTest
  @CsvSource({
    "false,1,too-few-votes",
    "true,1,too-few-votes",
    "false,2,INCONCLUSIVE",
    "true,2,INCONCLUSIVE"
  })
  void checksALaterElection(boolean onApply, int hiddenCount, String expected) {
    Script script = dropAppends(createHistory(onApply), 2, 1 + hiddenCount);
    assertOutcome(script.proposeCommand(A).saveEntries(A, B, C).electLeader(B, 2), expected);
  }

  /** Two of four voters are a quorum after a removal, but no gap can hide its adoption. */
  @Test
  void checksACommitWithTheVotersThatTheNodesClaim() {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, Scenarios.ABCD, 4)
            .electLeader(A, 1, B, C)
            .saveEntries(A, B, C, D)
            .proposeCommand(A)
            .proposeCommand(A)
            .saveEntries(A, B, C, D);
    assertOutcome(
        dropAppends(script, 2, 2).proposeCommand(A).saveEntries(A, B), "too-few-acknowledgements");
  }

  @Test
  void acceptsAHiddenRemovalThatALaterChangeSupports() {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, Scenarios.ABCD, 4)
            .electLeader(A, 1, B, C)
            .saveEntries(A, B, C, D)
            .proposeConfiguration(A, ABC)
            .saveEntries(A, B)
            .proposeCommand(A)
            .saveEntries(A, B);
    dropAppends(script, 2, 2)
        .records
        .removeIf(record -> record.event() instanceof Event.ConfigurationChanged);
    assertOutcome(script, INCONCLUSIVE);
    assertOutcome(script.proposeConfiguration(A, JOINT).saveEntries(A, B), PARTIAL_PASS);
  }
}
