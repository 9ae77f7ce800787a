package io.crashpoint.target.internal;

import java.util.function.Supplier;

/** An application's state, to which the key-value state machine passes commands and snapshots. */
public interface AttachedState {
  /** The key of the commands, and of the part of a snapshot, that belong to this state. */
  String KEY = "workload";

  /** Applies {@code command}, unless the state includes {@code index}. */
  void applyCommand(long index, byte[] command);

  /**
   * Captures the applied index, which may be ahead of the library's, and the state. The result
   * writes their bytes, and is called at most once.
   */
  Supplier<byte[]> captureSnapshot();

  /** Restores the bytes of {@link #captureSnapshot}, unless the state includes its index. */
  void restoreSnapshot(byte[] snapshot);
}
