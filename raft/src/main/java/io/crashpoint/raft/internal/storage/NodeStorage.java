package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.NodeSet;
import io.crashpoint.raft.RaftSettings;
import io.crashpoint.raft.StartMode;
import io.crashpoint.raft.internal.StopSignal;
import io.crashpoint.raft.internal.TaskQueue;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node's data directory: {@code lock}, {@code hard-state}, {@code acknowledged-index}, {@code
 * log/} and {@code snapshot/}.
 */
public final class NodeStorage {
  private final StorageFiles files = new StorageFiles();
  private final int nodeId;
  private final Path dataDirectory;
  private final Path logDirectory;
  private final Path snapshotDirectory;
  private final TaskQueue logQueue;
  private final HardStateFile hardStateFile;
  private final WriteAheadLog log;
  private final SnapshotStore snapshots;

  public NodeStorage(
      int nodeId, Path directory, int segmentBytes, TaskQueue logQueue, TaskQueue snapshotQueue) {
    if (nodeId < 0) {
      throw new IllegalArgumentException("nodeId " + nodeId + " is negative");
    }
    this.nodeId = nodeId;
    this.logQueue = logQueue;
    dataDirectory = directory.toAbsolutePath();
    logDirectory = dataDirectory.resolve("log");
    snapshotDirectory = dataDirectory.resolve("snapshot");
    hardStateFile = new HardStateFile(files, logQueue, dataDirectory);
    log =
        new WriteAheadLog(
            files,
            logQueue,
            logDirectory,
            segmentBytes,
            new AcknowledgedIndexFile(files, logQueue, dataDirectory));
    snapshots = new SnapshotStore(files, snapshotQueue, snapshotDirectory);
  }

  /** Writes an empty log and then the hard state, on the calling thread. */
  public static void formatStorage(int nodeId, Path directory, NodeSet initialVoters)
      throws IOException {
    if (initialVoters.isEmpty()) {
      throw new IllegalArgumentException("initialVoters is empty");
    }
    Deque<Runnable> tasks = new ArrayDeque<>();
    List<Exception> failures = new ArrayList<>();
    TaskQueue queue = new TaskQueue(tasks::addLast, new StopSignal(failures::add));
    NodeStorage storage = new NodeStorage(nodeId, directory, 1, queue, queue);
    try {
      storage.createDirectories();
      storage.lockDirectory();
      if (storage.hardStateFile.isPresent() || storage.hasHistory()) {
        throw new FileAlreadyExistsException(directory.toString(), null, "holds a node's files");
      }
      queue.submitSteps(storage::syncParentDirectory, storage::prepareDirectories);
      storage.log.resetLog(0, 0, () -> {});
      storage.hardStateFile.saveState(
          HardState.createInitial(nodeId, initialVoters, false), state -> {});
      while (!tasks.isEmpty()) {
        tasks.removeFirst().run();
      }
    } finally {
      storage.closeFiles();
    }
    if (!failures.isEmpty()) {
      throw new IOException("cannot format " + directory, failures.get(0));
    }
  }

  public HardStateFile getHardStateFile() {
    return hardStateFile;
  }

  public WriteAheadLog getLog() {
    return log;
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  /** The first stage of recovery. An unformatted directory yields a state that is catching up. */
  public void recoverHardState(Consumer<HardState> onRecovered) {
    logQueue.submitSteps(
        this::createDirectories,
        this::lockDirectory,
        this::prepareDirectories,
        () -> onRecovered.accept(readHardState()));
  }

  /** The second stage of recovery. */
  public void recoverHistory(
      HardState hardState,
      StartMode startMode,
      RaftSettings settings,
      Consumer<StoredHistory> onRecovered) {
    new HistoryRecovery(logQueue, logDirectory, log, snapshots, hardState, startMode, settings)
        .recoverHistory(snapshots, onRecovered);
  }

  /** Closes every open file. No step may be running. */
  public void closeFiles() throws IOException {
    files.closeAllChannels();
  }

  private void lockDirectory() throws IOException {
    files.lockDirectory(dataDirectory);
  }

  private void createDirectories() throws IOException {
    StorageFiles.createDirectories(logDirectory);
    StorageFiles.createDirectories(snapshotDirectory);
  }

  /**
   * Deletes temporary files and syncs each directory. A killed process may have left a rename or a
   * deletion that is visible but not durable, and recovery is about to rely on it.
   */
  private void prepareDirectories() {
    logQueue.insertSteps(
        () -> prepareDirectory(dataDirectory),
        () -> prepareDirectory(logDirectory),
        () -> prepareDirectory(snapshotDirectory));
  }

  private static void prepareDirectory(Path directory) throws IOException {
    for (Path path : StorageFiles.listFiles(directory, StorageFiles.TEMPORARY_SUFFIX)) {
      Files.delete(path);
    }
    StorageFiles.syncDirectory(directory);
  }

  private void syncParentDirectory() throws IOException {
    Path parent = dataDirectory.getParent();
    if (parent != null) {
      StorageFiles.syncDirectory(parent);
    }
  }

  private boolean hasHistory() throws IOException {
    return !StorageFiles.listFiles(logDirectory, WriteAheadLog.SEGMENT_SUFFIX).isEmpty()
        || !StorageFiles.listFiles(snapshotDirectory, SnapshotStore.SNAPSHOT_SUFFIX).isEmpty();
  }

  private HardState readHardState() throws IOException {
    if (!hardStateFile.isPresent()) {
      if (hasHistory()) {
        throw new CorruptStorageException(
            dataDirectory,
            "the hard state is missing; empty the directory to rejoin as a node that lost its disk");
      }
      syncParentDirectory();
      return HardState.createInitial(nodeId, NodeSet.EMPTY, true);
    }
    HardState state = hardStateFile.readState();
    if (state.nodeId() != nodeId) {
      throw new IOException(
          dataDirectory + " belongs to node " + state.nodeId() + ", not to node " + nodeId);
    }
    return state;
  }
}
