package io.crashpoint.model;

import static io.crashpoint.model.Script.A;
import static io.crashpoint.model.Script.ABC;
import static io.crashpoint.model.Script.B;
import static io.crashpoint.model.Script.C;
import static io.crashpoint.model.Script.createCluster;
import static io.crashpoint.model.TraceAssertions.PARTIAL_PASS;
import static io.crashpoint.model.TraceAssertions.PASS;
import static io.crashpoint.model.TraceAssertions.assertOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a snapshot must hold, and the events that may overtake an install. */
class SnapshotContentTest {
  private static Script createSnapshotOfTwoCommands() {
    return Scenarios.createSavedWrite().proposeCommand(A).saveEntries(A, B).saveSnapshot(A);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void rejectsInstalledDataOfAnEarlierIndex(int restorePosition) {
    Script script = createSnapshotOfTwoCommands();
    SnapshotMetadata snapshot = script.getMetadata(script.nodes[A].log);
    List<Event> events =
        new ArrayList<>(
            List.of(new Event.InstallStarted(snapshot), new Event.InstallFinished(snapshot, 3)));
    events.add(restorePosition, new Event.SnapshotRestored(script.getState(A, 2), 1));
    events.forEach(event -> script.emitEvent(C, event));
    assertOutcome(script, "restored-state-behind-snapshot");
  }

  @Test
  void rejectsASnapshotWithTheCurrentTerm() {
    Script script =
        createCluster()
            .storeVote(C, 2, C)
            .emitEvent(C, new Event.SnapshotSaved(new SnapshotMetadata(1, 2, ABC)));
    script.electLeader(B, 3, A).saveEntries(B, A, C);
    assertThat(
            TraceAssertions.validateInEveryNodeOrder(script, script.records)
                .map(ValidationResult::verdict))
        .containsOnly(Verdict.VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requiresACaptureUnlessTheStateWasInstalled(boolean installed) {
    Script script = createSnapshotOfTwoCommands();
    (installed ? script.installSnapshot(A, C) : script.saveEntries(A, C))
        .emitEvent(C, new Event.SnapshotSaved(script.getMetadata(script.nodes[A].log)));
    assertOutcome(script, installed ? PASS : "index-disagrees-with-content");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsACaptureOfTheSameIncarnationsRecovery(boolean captureDropped) {
    Script script = createSnapshotOfTwoCommands().crashNode(B).startNode(B);
    if (captureDropped) {
      script.skipEvents(B, 1);
    } else {
      script.emitEvent(B, new Event.SnapshotCaptured(script.getState(B, 2)));
    }
    Consumer<Recovery> replayLog =
        state -> {
          state.commitIndex = 3;
          state.state = script.getState(B, 3);
        };
    Event saved = new Event.SnapshotSaved(script.getMetadata(script.nodes[B].log.subList(0, 2)));
    assertOutcome(
        script.recoverNode(B, script.nodes[B].log, 0, replayLog).emitEvent(B, saved),
        captureDropped ? PARTIAL_PASS : PASS);
    assertOutcome(
        script.restartNode(B, replayLog).emitEvent(B, saved), "index-disagrees-with-content");
  }
}
