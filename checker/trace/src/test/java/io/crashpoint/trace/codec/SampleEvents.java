package io.crashpoint.trace.codec;

import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.LogEntry;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;
import io.crashpoint.trace.ProtocolProfile;
import io.crashpoint.trace.RecoveredState;
import io.crashpoint.trace.SnapshotMetadata;
import io.crashpoint.trace.StateDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One event of every type, with a distinct value in every field. */
final class SampleEvents {
  static final TraceManifest MANIFEST =
      new TraceManifest(ProtocolProfile.JOINT_CONSENSUS, new Configuration(7, 0, 0), true);

  private static final Configuration JOINT = new Configuration(0b1011, 0b0111, 1 << 25);
  private static final StateDigest STATE = new StateDigest(10, -125, true);
  private static final SnapshotMetadata SNAPSHOT = new SnapshotMetadata(11, 2, JOINT);
  private static final Message MESSAGE = new Message(Message.Kind.APPEND_RESPONSE, 3, 10, 2, true);

  static final List<Event> EVENTS =
      List.of(
          new Event.Started(Event.DiskOrigin.RETAINED),
          new Event.Recovered(
              new RecoveredState(
                  3,
                  1,
                  SNAPSHOT,
                  12,
                  List.of(new LogEntry(12, 2, 0, JOINT), new LogEntry(13, 3, 99, null)),
                  13,
                  3,
                  11,
                  JOINT,
                  STATE)),
          new Event.Recovered(
              new RecoveredState(
                  0,
                  NodeSet.NO_NODE,
                  null,
                  1,
                  List.of(),
                  0,
                  0,
                  0,
                  Configuration.EMPTY,
                  StateDigest.EMPTY)),
          new Event.StorageCalled("write", "log/\"é\n", -1, 125, false),
          new Event.TimerFired(),
          new Event.MessageSent(Long.MIN_VALUE, 2, MESSAGE),
          new Event.MessageReceived(10, 25, MESSAGE),
          new Event.ClientCalled(5, 6),
          new Event.WriteAcknowledged(5, 6, 7),
          new Event.ReadAnswered(8, STATE),
          new Event.ClientFailed(9),
          new Event.WriteRefused(9, -5),
          new Event.VoterChangeAcknowledged(JOINT),
          new Event.SnapshotAcknowledged(7),
          new Event.BackupStarted(true),
          new Event.BackupSaved(),
          new Event.ClusterRestored(JOINT),
          new Event.ForeignMessageReceived(3, MESSAGE),
          new Event.Applied(7, 6, Long.MIN_VALUE),
          new Event.SnapshotCaptured(STATE),
          new Event.SnapshotRestored(STATE, 20_000_000),
          new Event.EntryAppended(new LogEntry(14, 3, 0, JOINT), 2),
          new Event.LogTruncated(14),
          new Event.LogDurable(13, 3),
          new Event.VoteDurable(4, 0),
          new Event.BecameLeader(4),
          new Event.SteppedDown(),
          new Event.Committed(13),
          new Event.ConfigurationChanged(JOINT),
          new Event.ConfigurationApplied(13, JOINT),
          new Event.SnapshotSaved(SNAPSHOT),
          new Event.InstallStarted(SNAPSHOT),
          new Event.InstallFinished(SNAPSHOT, 12),
          new Event.Failed(Event.FailureKind.THREW, "reason", true),
          new Event.DiskPositionRead(2, 40),
          new Event.RecordingStopped(),
          new Event.OperationStarted(3, 2, Event.OperationKind.COMPARE_AND_SET, "key", "", "v3"),
          new Event.OperationEnded(3, Event.OperationResult.MISMATCH, "v1"),
          new Event.Crashed(true));

  private SampleEvents() {}

  static void writeIncarnation(Path directory, TraceEncoding encoding) throws IOException {
    try (var writer = TraceDirectoryWriter.openForAppend(directory, MANIFEST, encoding)) {
      int incarnation = writer.findLastIncarnation(0) + 1;
      for (int sequence = 0; sequence < EVENTS.size(); sequence++) {
        writer.accept(0, incarnation, sequence, EVENTS.get(sequence));
      }
    }
  }

  static List<Event> readEvents(Path directory) throws IOException {
    List<Event> events = new ArrayList<>();
    new TraceDirectoryReader(directory)
        .readByNode((node, incarnation, sequence, event) -> events.add(event));
    return events;
  }
}
