package io.crashpoint.trace;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An order-dependent hash of every field of every event, equal on every JVM. It excludes {@link
 * Event.Failed#reason}, whose text varies between JDK versions.
 */
public final class TraceDigest implements EventSink {
  private long hash;

  public long getDigest() {
    return Digests.combine(hash, 0);
  }

  @Override
  public void accept(int node, int incarnation, long sequence, Event event) {
    hash =
        Digests.combine(
            hash, mix(mix((long) node << 32 | incarnation, sequence), hashEvent(event)));
  }

  /** Each branch starts from its own constant. The most frequent types come first. */
  private static long hashEvent(Event event) {
    if (event instanceof Event.MessageSent sent) {
      return mix(mix(mix(1, sent.messageId()), sent.receiver()), hashMessage(sent.message()));
    } else if (event instanceof Event.MessageReceived received) {
      return mix(
          mix(mix(2, received.messageId()), received.sender()), hashMessage(received.message()));
    } else if (event instanceof Event.StorageCalled call) {
      long names = mix(mix(call.failed() ? 3 : 4, call.call().hashCode()), call.path().hashCode());
      return mix(mix(names, call.offset()), call.length());
    } else if (event instanceof Event.TimerFired) {
      return 5;
    } else if (event instanceof Event.EntryAppended appended) {
      return mix(mix(6, hashEntry(appended.entry())), appended.previousTerm());
    } else if (event instanceof Event.Applied applied) {
      return mix(mix(mix(7, applied.index()), applied.commandHash()), applied.stateDigest());
    } else if (event instanceof Event.LogDurable durable) {
      return mix(mix(8, durable.index()), durable.term());
    } else if (event instanceof Event.Committed committed) {
      return mix(9, committed.index());
    } else if (event instanceof Event.ClientCalled call) {
      return mix(mix(10, call.callId()), call.commandHash());
    } else if (event instanceof Event.WriteAcknowledged write) {
      return mix(mix(mix(11, write.callId()), write.commandHash()), write.index());
    } else if (event instanceof Event.ReadAnswered read) {
      return mix(mix(12, read.callId()), hashState(read.state()));
    } else if (event instanceof Event.ClientFailed failed) {
      return mix(13, failed.callId());
    }
    return hashRareEvent(event);
  }

  private static long hashRareEvent(Event event) {
    if (event instanceof Event.Started started) {
      return mix(14, started.diskOrigin().ordinal());
    } else if (event instanceof Event.Crashed crashed) {
      return crashed.powerLoss() ? 15 : 16;
    } else if (event instanceof Event.Failed failed) {
      return mix(failed.faultInjected() ? 17 : 18, failed.kind().ordinal());
    } else if (event instanceof Event.SnapshotCaptured captured) {
      return mix(19, hashState(captured.state()));
    } else if (event instanceof Event.SnapshotRestored restored) {
      return mix(mix(20, hashState(restored.state())), restored.byteCount());
    } else if (event instanceof Event.Recovered recovered) {
      return mix(21, hashRecoveredState(recovered.state()));
    } else if (event instanceof Event.LogTruncated truncated) {
      return mix(22, truncated.firstRemovedIndex());
    } else if (event instanceof Event.VoteDurable vote) {
      return mix(mix(23, vote.term()), vote.votedFor());
    } else if (event instanceof Event.BecameLeader leader) {
      return mix(24, leader.term());
    } else if (event instanceof Event.SteppedDown) {
      return 25;
    } else if (event instanceof Event.ConfigurationChanged changed) {
      return mix(26, hashConfiguration(changed.configuration()));
    } else if (event instanceof Event.ConfigurationApplied applied) {
      return mix(mix(40, applied.index()), hashConfiguration(applied.configuration()));
    } else if (event instanceof Event.WriteRefused refused) {
      return mix(mix(41, refused.callId()), refused.commandHash());
    } else if (event instanceof Event.VoterChangeAcknowledged change) {
      return mix(42, hashConfiguration(change.configuration()));
    } else if (event instanceof Event.SnapshotAcknowledged acknowledged) {
      return mix(43, acknowledged.index());
    } else if (event instanceof Event.RecordingStopped) {
      return 91;
    } else if (event instanceof Event.DiskPositionRead position) {
      return mix(mix(90, position.storedIncarnation()), position.storedSequence());
    } else if (event instanceof Event.OperationStarted request) {
      long call = mix(mix(mix(60, request.callId()), request.server()), request.kind().ordinal());
      return mix(call, List.of(request.key(), request.expected(), request.value()).hashCode());
    } else if (event instanceof Event.OperationEnded response) {
      long call = mix(mix(61, response.callId()), response.result().ordinal());
      return mix(call, response.value().hashCode());
    } else if (event instanceof Event.SnapshotSaved saved) {
      return mix(27, hashSnapshot(saved.snapshot()));
    } else if (event instanceof Event.InstallStarted started) {
      return mix(28, hashSnapshot(started.snapshot()));
    } else if (event instanceof Event.InstallFinished finished) {
      return mix(mix(29, hashSnapshot(finished.snapshot())), finished.lastIndex());
    } else if (event instanceof Event.BackupStarted started) {
      return started.exported() ? 50 : 51;
    } else if (event instanceof Event.BackupSaved) {
      return 52;
    } else if (event instanceof Event.ClusterRestored restored) {
      return mix(53, hashConfiguration(restored.configuration()));
    } else if (event instanceof Event.ForeignMessageReceived received) {
      return mix(mix(54, received.sender()), hashMessage(received.message()));
    }
    throw new IllegalArgumentException("event has no digest encoding: " + event);
  }

  private static long hashRecoveredState(RecoveredState state) {
    long result = mix(mix(mix(1, state.term()), state.votedFor()), hashSnapshot(state.snapshot()));
    result = mix(mix(mix(result, state.logStartIndex()), state.lastIndex()), state.lastTerm());
    result = mix(mix(result, state.commitIndex()), hashConfiguration(state.configuration()));
    for (LogEntry entry : state.entries()) {
      result = mix(result, hashEntry(entry));
    }
    return mix(result, hashState(state.state()));
  }

  private static long hashMessage(Message message) {
    long kind = 2L * message.kind().ordinal() + (message.success() ? 1 : 2);
    return mix(mix(mix(kind, message.term()), message.index()), message.logTerm());
  }

  private static long hashEntry(LogEntry entry) {
    long content = mix(mix(mix(1, entry.index()), entry.term()), entry.commandHash());
    return mix(content, hashConfiguration(entry.configuration()));
  }

  private static long hashSnapshot(@Nullable SnapshotMetadata snapshot) {
    return snapshot == null
        ? 0
        : mix(
            mix(mix(1, snapshot.index()), snapshot.term()),
            hashConfiguration(snapshot.configuration()));
  }

  private static long hashConfiguration(@Nullable Configuration configuration) {
    return configuration == null
        ? 0
        : mix(
            mix(mix(1, configuration.voters()), configuration.outgoingVoters()),
            configuration.learners());
  }

  private static long hashState(StateDigest state) {
    return mix(mix(state.intact() ? 1 : 2, state.lastCommandIndex()), state.digest());
  }

  /** One multiplication a field; it is a bijection in each argument. */
  private static long mix(long hash, long value) {
    return Long.rotateLeft(hash * 0x9e3779b97f4a7c15L, 29) + value;
  }
}
