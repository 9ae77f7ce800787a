package io.crashpoint.target.workload;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;

/**
 * A state whose snapshot is a directory of files, such as a RocksDB checkpoint. The harness
 * transfers the files, so it calls none of the methods for streams.
 */
public interface CheckpointState extends WorkloadState {
  /**
   * Creates {@code directory} with the present state, in files that later commands do not change.
   * They may be hard links, and need not be synced. The harness reads them while it applies later
   * commands, and then deletes them.
   */
  void createCheckpoint(Path directory) throws IOException;

  /**
   * Replaces the state with a checkpoint that a node created at the higher {@code appliedIndex}.
   *
   * @param directory its synced files, on the state's file system. The state may move the directory
   *     or its files. The harness deletes what is left after this call, or after a crash
   */
  void restoreCheckpoint(long appliedIndex, Path directory) throws IOException;

  @Override
  default void writeSnapshot(OutputStream output) throws IOException {
    throw new UnsupportedOperationException("the snapshot of a CheckpointState is a directory");
  }

  @Override
  default void restoreSnapshot(long appliedIndex, InputStream input) throws IOException {
    throw new UnsupportedOperationException("the snapshot of a CheckpointState is a directory");
  }
}
