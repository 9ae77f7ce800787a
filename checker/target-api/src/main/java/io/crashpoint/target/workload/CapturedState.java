package io.crashpoint.target.workload;

import java.io.IOException;
import java.io.OutputStream;

/** A state as it was at {@link WorkloadState#captureState}, such as a checkpoint's files. */
@FunctionalInterface
public interface CapturedState {
  /**
   * Writes the bytes that {@link WorkloadState#restoreSnapshot} reads. Commands, restores and other
   * captures may run before or during this call. It is made once, or never if the library abandons
   * the snapshot.
   */
  void writeSnapshot(OutputStream output) throws IOException;
}
