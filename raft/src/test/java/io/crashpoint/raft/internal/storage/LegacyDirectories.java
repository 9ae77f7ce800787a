package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.StorageStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Creates the data directories of releases before 0.4.0. */
public final class LegacyDirectories {
  private LegacyDirectories() {}

  /** Deletes the acknowledged index of an only voter, and gives it a stamp of such a release. */
  public static void convertDirectory(Path directory) throws IOException {
    Files.delete(directory.resolve("acknowledged-index"));
    Path file = directory.resolve("hard-state");
    HardState state = HardState.decodeState(Files.readAllBytes(file));
    StorageStamp stamp = new StorageStamp(state.stamp().storageId(), 1, 1, false);
    HardState converted =
        new HardState(
            state.clusterId(),
            state.nodeId(),
            state.initialVoters(),
            state.term(),
            state.votedFor(),
            state.commitIndex(),
            stamp,
            state.peerStamps());
    Files.write(file, converted.encodeState().array());
  }
}
