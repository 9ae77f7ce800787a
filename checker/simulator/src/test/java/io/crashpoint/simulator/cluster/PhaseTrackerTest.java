package io.crashpoint.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.crashpoint.disk.CallKind;
import io.crashpoint.disk.StorageCall;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.trace.ClaimLevel;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseTrackerTest {
  private static final Configuration VOTERS = new Configuration(7, 0, 0);
  private static final SnapshotMetadata SNAPSHOT = new SnapshotMetadata(9, 1, VOTERS);
  private static final Event RECOVERED =
      new Event.Recovered(
          new RecoveredState(0, -1, null, 1, List.of(), 0, 0, 0, VOTERS, StateDigest.EMPTY));
  private static final Event APPENDED = new Event.EntryAppended(new LogEntry(10, 1, 1, null), 1);
  private static final Event CHUNK =
      new Event.MessageReceived(1, 0, new Message(Message.Kind.SNAPSHOT_CHUNK, 1, 9, 1, false));

  private final PhaseTracker tracker = new PhaseTracker(ClaimLevel.LOG);

  @Test
  void phaseFollowsRecoveryAndLeadership() {
    assertThat(recordWriteAfter()).isEqualTo(Phase.RECOVERY);
    assertThat(recordWriteAfter(RECOVERED)).isEqualTo(Phase.FOLLOWER);
    assertThat(recordWriteAfter(new Event.BecameLeader(2))).isEqualTo(Phase.LEADER);
    assertThat(recordWriteAfter(new Event.SteppedDown())).isEqualTo(Phase.FOLLOWER);
  }

  @Test
  void installCoversTheDownloadAndTheFirstCallAfterAnAppend() {
    assertThat(recordWriteAfter(RECOVERED, CHUNK)).isEqualTo(Phase.INSTALL);
    assertThat(recordWriteAfter(APPENDED)).isEqualTo(Phase.INSTALL);
    assertThat(recordWriteAfter()).isEqualTo(Phase.FOLLOWER);
  }

  @Test
  void claimStartsAnInstallWhoseTransferUsedNoMessages() {
    assertThat(recordWriteAfter(RECOVERED, new Event.InstallStarted(SNAPSHOT)))
        .isEqualTo(Phase.INSTALL);
  }

  @Test
  void appendDoesNotEndAnInstallThatTheLibraryHasNotFinished() {
    recordWriteAfter(RECOVERED, CHUNK, new Event.InstallStarted(SNAPSHOT), APPENDED);

    assertThat(recordWriteAfter()).isEqualTo(Phase.INSTALL);
    assertThat(recordWriteAfter(new Event.InstallFinished(SNAPSHOT, 10))).isEqualTo(Phase.INSTALL);
    assertThat(recordWriteAfter()).isEqualTo(Phase.FOLLOWER);
  }

  private Phase recordWriteAfter(Event... events) {
    List.of(events).forEach(tracker::recordEvent);
    Phase phase = tracker.getPhase();
    tracker.recordCall(new StorageCall(CallKind.WRITE, "log", null, 0, 1));
    return phase;
  }
}
