package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.StorageStamp;
import io.crashpoint.raft.internal.Encoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Creates the data directories of earlier releases. */
public final class LegacyDirectories {
  private LegacyDirectories() {}

  /**
   * Creates a node of a group that began with the voters 0 and 1, and has {@code entries} of term
   * 1.
   */
  public static void createPairMember(int nodeId, Path directory, List<LogEntry> entries)
      throws IOException {
    try (OfflineStorage offline = new OfflineStorage(directory)) {
      NodeStorage storage = offline.getStorage();
      storage.createDirectories();
      storage.beginFormat();
      storage.getLog().resetLog(0, 0, () -> {});
      storage.getLog().appendEntries(entries, 0, () -> {});
      storage.finishFormat(
          HardState.createInitial(RaftNode.NO_CLUSTER_ID, nodeId, NodeSet.of(0, 1), false)
              .withCommittedEntry(1, 1));
      offline.runSteps();
    }
  }

  /** Rewrites the hard state in format version 1, which has no cluster id. */
  public static void removeClusterId(Path directory) throws IOException {
    Path file = directory.resolve("hard-state");
    byte[] bytes = Files.readAllBytes(file);
    int offset = Long.BYTES + Encoding.CLUSTER_ID_BYTES;
    ByteBuffer buffer = ByteBuffer.allocate(bytes.length - Encoding.CLUSTER_ID_BYTES);
    buffer.put(bytes, 0, Integer.BYTES).putInt(1);
    Encoding.putChecksum(buffer.put(bytes, offset, bytes.length - offset - Integer.BYTES));
    Files.write(file, buffer.array());
  }

  /**
   * Rewrites the hard state and the acknowledged index in the format version 2 of release 0.5.0.
   */
  public static void convertToVersionTwo(Path directory) throws IOException {
    Path stateFile = directory.resolve("hard-state");
    ByteBuffer state = ByteBuffer.wrap(Files.readAllBytes(stateFile)).putInt(Integer.BYTES, 2);
    Encoding.putChecksum(state.position(state.limit() - Integer.BYTES));
    Files.write(stateFile, state.array());
    Path indexFile = directory.resolve("acknowledged-index");
    byte[] slots = Files.readAllBytes(indexFile);
    ByteBuffer content = ByteBuffer.allocate(4096 + 20);
    for (int offset : List.of(0, 4096)) {
      ByteBuffer slot = ByteBuffer.allocate(20).put(slots, offset, 16).putInt(Integer.BYTES, 2);
      Encoding.putChecksum(slot);
      content.put(offset, slot.array());
    }
    Files.write(indexFile, content.array());
  }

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
