package io.crashpoint.target.workload;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.Set;

/**
 * The state machine of one incarnation. After it is opened, and after each apply and restore, its
 * digest must equal that of a replay of the committed commands through its applied index. An
 * exception stops the node. After a crash its writes are refused. Its calls never overlap.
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

  /**
   * Captures the present state, for a snapshot that is written while later commands are applied.
   * Only the default calls {@link #writeSnapshot}, at once.
   */
  default CapturedState captureState() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    writeSnapshot(snapshot);
    return snapshot::writeTo;
  }

  /** Replaces the state with a snapshot that a node wrote at the higher {@code appliedIndex}. */
  void restoreSnapshot(long appliedIndex, InputStream input) throws IOException;

  /** Returns a hash of the content of the state, which is equal on all nodes with that content. */
  long computeDigest() throws IOException;

  /**
   * Returns each store by its name, if a crash may leave the stores at different indexes. The
   * state's applied index is then that of the store that is furthest behind, and {@link
   * #applyCommand} must skip each store that includes the command.
   */
  default Map<String, StoreDigest> computeStoreDigests() throws IOException {
    return Map.of();
  }

  /**
   * Runs after each open, apply and restore, unless a store is ahead of the applied index.
   *
   * @throws AssertionError if the content breaks a promise of the application
   */
  default void checkInvariants() throws IOException {}

  /**
   * Returns the names of the application's situations that this instance has been in, which {@code
   * require.workload_situations} can require. It is read after each operation.
   */
  default Set<String> getReachedSituations() {
    return Set.of();
  }

  /**
   * Runs after the library's clean stop, before the process exits. No call follows it, but a
   * captured state may still be writing.
   */
  default void closeState() throws IOException {}
}
