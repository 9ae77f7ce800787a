package io.crashpoint.raft;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The replicated application state. It is volatile: every start rebuilds it from the snapshot and
 * the log. Its methods run on the apply executor, and an exception from any of them stops the node.
 */
public interface StateMachine {
  /** Applies a committed command and returns the result for its proposer. */
  byte[] applyCommand(LogEntry.Command command);

  /** Observes a committed entry that carries no command. */
  default void skipEntry(LogEntry entry) {}

  /** Answers a read without changing the state. */
  byte[] executeQuery(byte[] query);

  /** Captures the current state. Commands applied later must not change the captured bytes. */
  SnapshotSource captureSnapshot();

  /** Starts to replace the whole state. No other method runs before the sink is finished. */
  SnapshotSink beginRestore(SnapshotMetadata metadata);

  /** The bytes of a captured state. Read on the snapshot executor, concurrently with commands. */
  interface SnapshotSource {
    /**
     * Puts the next bytes into {@code buffer}; returns their count, or -1 at the end. The buffer
     * may have room for only one byte.
     */
    int readBytes(ByteBuffer buffer) throws IOException;
  }

  /** Receives the bytes of a snapshot in order, each block after its checksum was verified. */
  interface SnapshotSink {
    /** Consumes all remaining bytes of {@code buffer}, which is reused after the call. */
    void writeBytes(ByteBuffer buffer) throws IOException;

    void finishRestore() throws IOException;
  }
}
