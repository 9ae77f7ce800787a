package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.ABD;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.D;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOutcome;
import static io.crashpoint.model.TraceAssertions.assertUnordered;

import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.StateDigest;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Traces that begin with data: after a bootstrap, or when the recording starts late. */
class TraceStartTest {
  /**
   * The voters are A, B and D. Each starts from a snapshot at index 4, and no earlier event is
   * recorded.
   */
  private static Script createLateRecording() {
    Script script =
        Scenarios.createRetainedVoter().saveEntries(A, B).saveSnapshot(B).saveSnapshot(D);
    script.records.clear();
    List.of(A, B, D).forEach(node -> script.startNode(node).recoverNode(node, 4));
    return script;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksElectionsAfterASnapshot(boolean bad) {
    Script script = createLateRecording();
    (bad ? script.electLeader(A, 2) : script.electLeader(A, 2, B)).saveEntries(A, B, D);
    assertUnordered(script, bad ? "too-few-votes" : PASS);
  }

  @Test
  void checksCommitsAfterASnapshot() {
    assertUnordered(
        createLateRecording().electLeader(A, 2, B).saveEntries(A), "too-few-acknowledgements");
  }

  @Test
  void checksRecoveredVotersAfterASnapshot() {
    assertUnordered(
        createLateRecording().restartNode(B, state -> state.configuration = ABC),
        "voters-older-than-history");
  }

  @Test
  void checksRecoveredDataAfterASnapshot() {
    assertUnordered(
        createLateRecording().restartNode(B, state -> state.state = new StateDigest(4, 7, true)),
        "state-differs");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsABootstrapOnOneNode(boolean votersInManifest) {
    Configuration initial = votersInManifest ? ABC : Configuration.EMPTY;
    Script script = createUnstartedNodes(initial);
    script.nodes[C].term = 1;
    script.startNode(C).recoverNode(C, List.of(new LogEntry(1, 1, 0, ABC)), 0, state -> {});
    for (int node : List.of(A, B)) {
      script
          .startNode(node, Event.DiskOrigin.REPLACED)
          .recoverNode(node, List.of(), 0, state -> state.configuration = Configuration.EMPTY);
    }
    assertOutcome(script.electLeader(C, 2, A).saveEntries(C, A, B), PASS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksAGroupThatStartsFromASnapshot(boolean bad) {
    Script script = createUnstartedNodes(ABC);
    for (int node : List.of(A, B, C)) {
      script.nodes[node].term = 1;
      script
          .startNode(node)
          .recoverNode(node, List.of(new LogEntry(1, 1, 0, null)), 1, state -> {});
    }
    script
        .electLeader(A, 2, B)
        .proposeCommand(A)
        .saveEntries(A, B, C)
        .restartNode(B)
        .proposeCommand(A);
    assertOutcome(
        bad ? script.saveEntries(A) : script.saveEntries(A, B),
        bad ? "too-few-acknowledgements" : PASS);
  }

  @Test
  void checksTheEntriesThatANewNodeCopiedFromAPeer() {
    Script script = createCluster().proposeConfiguration(A, ABD).saveEntries(A, B);
    script.records.removeIf(record -> record.node() == D);
    script.nodes[D].incarnation = 0;
    script.startNode(D).recoverNode(D, script.nodes[A].log, 0, state -> state.term = 1);
    assertOutcome(script, "quorums-do-not-overlap");
  }

  /** The recording begins inside each node's first incarnation, after index 1. */
  private static Script createRotatedRecording() {
    Script script =
        new Script(ProtocolProfile.JOINT_CONSENSUS, ABC, 3)
            .electLeader(A, 1, B)
            .saveEntries(A, B, C);
    script.records.clear();
    for (int count = 0; count < 5; count++) {
      script.proposeCommand(A).saveEntries(A, B, C);
    }
    return script;
  }

  @Test
  void checksQuorumsByTheVotersOfASavedSnapshot() {
    assertUnordered(
        createRotatedRecording().saveSnapshot(C).proposeCommand(A).saveEntries(A, B), PASS);
    assertUnordered(
        createRotatedRecording().saveSnapshot(C).proposeCommand(A).saveEntries(A),
        "too-few-acknowledgements");
  }

  @Test
  void hidesNoVoteOfALaterTermInAnExpiredGap() {
    assertUnordered(createRotatedRecording().saveSnapshot(C).electLeader(B, 2, C), PASS);
    assertUnordered(createRotatedRecording().saveSnapshot(C).electLeader(B, 2), "too-few-votes");
  }

  @Test
  void checksCommitsBeforeTheFirstSnapshot() {
    assertUnordered(
        createRotatedRecording()
            .proposeCommand(A)
            .saveEntries(A)
            .proposeCommand(A)
            .saveEntries(A, B)
            .saveSnapshot(B),
        "too-few-acknowledgements");
  }

  @Test
  void passesNoTraceWhoseVotersAreUnknown() {
    assertUnordered(createRotatedRecording(), TraceAssertions.INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checksABootstrapFromASnapshotWithoutALog(boolean stateDiffers) {
    Script script = createUnstartedNodes(ABC, ClaimLevel.MESSAGES);
    List<LogEntry> log = List.of(new LogEntry(1, 1, 51, null), new LogEntry(2, 1, 52, null));
    script.startNode(A).recoverNode(A, log, 2, state -> {});
    script.startNode(B).recoverNode(B, log, 0, state -> {});
    StateDigest claimed = stateDiffers ? new StateDigest(2, 7, true) : script.getState(A, 2);
    script.startNode(C).recoverNode(C, log, 2, state -> state.state = claimed);
    script
        .electLeader(A, 2, B)
        .emitEvent(A, new Event.ClientCalled(1, 204))
        .proposeCommand(A)
        .saveEntries(A, B, C)
        .restartNode(B)
        .restartNode(C);
    TraceAssertions.assertOrdered(script, stateDiffers ? "state-differs" : PASS);
  }

  private static Script createUnstartedNodes(Configuration initial) {
    return createUnstartedNodes(initial, ClaimLevel.LOG);
  }

  private static Script createUnstartedNodes(Configuration initial, ClaimLevel level) {
    var script = new Script(ProtocolProfile.JOINT_CONSENSUS.withClaimLevel(level), initial, 3);
    script.records.clear();
    Arrays.setAll(script.nodes, node -> new ScriptNode());
    return script;
  }
}
