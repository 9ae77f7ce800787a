package io.crashpoint.explorer.feedback;

import io.crashpoint.explorer.Feature;
import io.crashpoint.explorer.SearchState;
import io.crashpoint.explorer.probe.KnownFeatures;
import io.crashpoint.trace.Digests;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.Message;
import io.crashpoint.trace.NodeSet;

/**
 * Collects the event sequences of one run. A sequence is the kinds of four successive state changes
 * of one node, such as an install's start, a restart, a vote and a truncation. Their number is
 * bounded, so the rate of new ones shows how much a search has left to find.
 */
public final class EventSequences {
  private enum Kind {
    OTHER,
    START,
    FAILURE,
    VOTE,
    LEADERSHIP_START,
    LEADERSHIP_END,
    APPEND,
    TRUNCATION,
    CONFIGURATION,
    SNAPSHOT_START,
    SNAPSHOT_END,
    CHUNK,
    INSTALL_START,
    INSTALL_END,
    RESTORE
  }

  private static final int KIND_BITS = 4;
  private static final int KIND_MASK = (1 << KIND_BITS) - 1;
  private static final int SEQUENCE_MASK = (1 << (4 * KIND_BITS)) - 1;

  private final int[] sequencesByNode = new int[NodeSet.MAX_NODE_COUNT];
  private final KnownFeatures features;

  public EventSequences(SearchState state) {
    features = new KnownFeatures(state);
  }

  /** Successive events of one kind count as one. */
  public void recordEvent(int node, Event event) {
    Kind kind = classifyEvent(event);
    if (kind != Kind.OTHER && kind.ordinal() != (sequencesByNode[node] & KIND_MASK)) {
      sequencesByNode[node] = (sequencesByNode[node] << KIND_BITS | kind.ordinal()) & SEQUENCE_MASK;
      features.addFeature(
          new Feature(Feature.Kind.EVENT_SEQUENCE, Digests.combine(0, sequencesByNode[node])));
    }
  }

  /** Returns the keys of the sequences that the run's {@link SearchState} did not know. */
  public long[] listNewKeys() {
    return features.listAddedFeatures().stream().mapToLong(Feature::toKey).toArray();
  }

  private static Kind classifyEvent(Event event) {
    if (event instanceof Event.MessageSent || event instanceof Event.StorageCalled) {
      return Kind.OTHER;
    } else if (event instanceof Event.MessageReceived received) {
      return received.message().kind() == Message.Kind.SNAPSHOT_CHUNK ? Kind.CHUNK : Kind.OTHER;
    } else if (event instanceof Event.EntryAppended) {
      return Kind.APPEND;
    } else if (event instanceof Event.Started) {
      return Kind.START;
    } else if (event instanceof Event.Failed) {
      return Kind.FAILURE;
    } else if (event instanceof Event.VoteDurable) {
      return Kind.VOTE;
    } else if (event instanceof Event.BecameLeader) {
      return Kind.LEADERSHIP_START;
    } else if (event instanceof Event.SteppedDown) {
      return Kind.LEADERSHIP_END;
    } else if (event instanceof Event.LogTruncated) {
      return Kind.TRUNCATION;
    } else if (event instanceof Event.ConfigurationChanged
        || event instanceof Event.ConfigurationApplied) {
      return Kind.CONFIGURATION;
    } else if (event instanceof Event.SnapshotCaptured) {
      return Kind.SNAPSHOT_START;
    } else if (event instanceof Event.SnapshotSaved) {
      return Kind.SNAPSHOT_END;
    } else if (event instanceof Event.InstallStarted) {
      return Kind.INSTALL_START;
    } else if (event instanceof Event.InstallFinished) {
      return Kind.INSTALL_END;
    }
    return event instanceof Event.SnapshotRestored ? Kind.RESTORE : Kind.OTHER;
  }
}
