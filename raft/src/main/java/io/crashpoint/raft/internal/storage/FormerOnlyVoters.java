package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.NodeSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognizes the directory of an only voter from before release 0.5.0. Its group could grow, so it
 * may be an old copy, which would lead alone and lack the group's later writes. Every such copy has
 * a hard state of version 1, and only the operator knows whether it is current.
 */
public final class FormerOnlyVoters {
  private FormerOnlyVoters() {}

  /** See {@code NodeDirectories.mayBeFormerOnlyVoter}. */
  public static boolean inspectDirectory(Path directory) throws IOException {
    try (OfflineStorage offline = new OfflineStorage(directory)) {
      NodeStorage storage = offline.getStorage();
      HardState state = offline.findHardState();
      if (state == null || !storage.getHardStateFile().wasVersionOne()) {
        return false;
      }
      storage.lockDirectoryForReading();
      List<StoredHistory> histories = new ArrayList<>();
      storage.readHistory(state, histories::add);
      offline.runSteps();
      return isOnlyVoter(state, histories.get(0));
    }
  }

  /** Stops the recovery of a node whose hard state had version 1, if it would lead alone. */
  static void requireOtherVoter(Path directory, HardState state, StoredHistory history) {
    if (isOnlyVoter(state, history)) {
      throw new IllegalStateException(
          directory
              + " is an only voter's from before release 0.5.0, and may be a copy from before its"
              + " group grew. If the group still has one voter, call"
              + " NodeDirectories.assignClusterId on it. Otherwise call NodeDirectories.markLost");
    }
  }

  private static boolean isOnlyVoter(HardState state, StoredHistory history) {
    Configuration configuration = history.getConfiguration(state.initialVoters());
    return !state.stamp().catchingUp() && configuration.voters().equals(NodeSet.of(state.nodeId()));
  }
}
