package io.crashpoint.simulator.recording;

import io.crashpoint.trace.Digests;
import io.crashpoint.trace.StateDigest;
import java.util.HashSet;
import java.util.Set;

/**
 * Counts the snapshots that are padded to snapshot.bytes. One at the index of a command that
 * emptied the state may have no bytes.
 */
final class NonEmptySnapshots {
  private final Set<Long> emptyIndexes = new HashSet<>();
  private long saveCount;
  private long installCount;

  void recordCapture(StateDigest state) {
    if (state.digest() == Digests.EMPTY_STATE) {
      emptyIndexes.add(state.lastCommandIndex());
    }
  }

  void countSave(long index) {
    saveCount += emptyIndexes.contains(index) ? 0 : 1;
  }

  void countInstall(long index) {
    installCount += emptyIndexes.contains(index) ? 0 : 1;
  }

  long getSaveCount() {
    return saveCount;
  }

  long getInstallCount() {
    return installCount;
  }
}
