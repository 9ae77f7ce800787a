package io.crashpoint.target.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * The state machine of one incarnation. After it is opened, and after each apply and restore, its
 * digest must equal that of a replay of the committed commands through its applied index. An
 * exception stops the node. A state is never closed: after a crash its writes are refused.
 */
public interface WorkloadState {
  /**
   * Returns the index of the last command that the state includes, or 0. It may fall in a crash:
   * the missing commands, or a snapshot, are then given again.
   */
  long getAppliedIndex();

  /** Applies the next command. {@code index} exceeds the applied index, by 1 or more. */
  void applyCommand(long index, byte[] command) throws IOException;

  /** Writes the present state. */
  void writeSnapshot(OutputStream output) throws IOException;

  /** Replaces the state with a snapshot that a node wrote at the higher {@code appliedIndex}. */
  void restoreSnapshot(long appliedIndex, InputStream input) throws IOException;

  /** Returns a hash of the content of the state, which is equal on all nodes with that content. */
  long computeDigest() throws IOException;
}
