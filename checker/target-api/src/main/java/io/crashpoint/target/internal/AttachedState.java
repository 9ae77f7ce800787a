package io.crashpoint.target.internal;

import java.io.InputStream;
import java.util.function.Supplier;

/** An application's state, to which the key-value state machine passes commands and snapshots. */
public interface AttachedState {
  /** The key of the commands, and of the part of a snapshot, that belong to this state. */
  String KEY = "workload";

  /** The {@code minimumIndex} of a snapshot that must cover the applied index. */
  long APPLIED_INDEX = Long.MAX_VALUE;

  /**
   * A captured state.
   *
   * @param coveredIndex the log may be compacted through the command at this index
   * @param writer writes the bytes, and is called at most once
   */
  record Capture(long coveredIndex, Supplier<SnapshotPayload> writer) {}

  /** Applies the {@code command} of the call {@code callId}, unless the state has {@code index}. */
  void applyCommand(long index, long callId, byte[] command);

  /**
   * Captures the state, which may be ahead of the library. The capture covers at least {@code
   * minimumIndex} or the applied index.
   */
  Capture captureSnapshot(long minimumIndex);

  /** Restores the bytes of a capture, unless the state includes the index that it covers. */
  void restoreSnapshot(InputStream snapshot);
}
