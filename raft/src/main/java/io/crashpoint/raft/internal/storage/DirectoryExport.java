package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.Configuration;
import io.crashpoint.raft.DirectorySummary;
import io.crashpoint.raft.ExportOptions;
import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.RaftNode;
import io.crashpoint.raft.internal.Encoding;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.Consumer;

/** Reads stopped directories without changing them, and saves the newest history as a backup. */
public final class DirectoryExport implements Closeable {
  /** Raft's order of logs: the greatest of a majority holds every committed entry (3.6.1). */
  private static final Comparator<DirectorySummary> LOG_ORDER =
      Comparator.comparingLong(DirectorySummary::lastTerm)
          .thenComparingLong(DirectorySummary::lastIndex);

  private final Path directory;
  private final OfflineStorage offline;

  private record Content(DirectorySummary summary, SyncedEnd syncedEnd, StoredHistory history) {}

  /** Bounds the entries that a node had synced. One that is {@code lost} had others before. */
  private record SyncedEnd(long index, long term, boolean termBounded, boolean lost) {}

  private DirectoryExport(Path directory) {
    this.directory = directory;
    offline = new OfflineStorage(directory);
  }

  /** See {@code Backups.inspectDirectory}. */
  public static DirectorySummary inspectDirectory(Path directory) throws IOException {
    try (DirectoryExport export = new DirectoryExport(directory)) {
      return export.readContent().summary();
    }
  }

  /** See {@code Backups.exportDirectories}. Only one log is in memory at a time. */
  public static DirectorySummary exportDirectories(
      List<Path> directories, Path file, ExportOptions options) throws IOException {
    List<DirectorySummary> summaries = new ArrayList<>();
    Map<Path, SyncedEnd> ends = new HashMap<>();
    visitContents(
        directories,
        content -> {
          summaries.add(content.summary());
          ends.put(content.summary().directory(), content.syncedEnd());
        });
    DirectorySummary newest =
        summaries.stream()
            .max(LOG_ORDER)
            .orElseThrow(() -> new IllegalArgumentException("directories is empty"));
    try (DirectoryExport export = new DirectoryExport(newest.directory())) {
      Content content = export.readContent();
      StoredHistory history = content.history();
      for (DirectorySummary other : summaries) {
        requireSameCluster(newest, other, options);
        requireSameHistory(content, other);
      }
      for (DirectorySummary other : summaries) {
        reportDoubts(content, other, Objects.requireNonNull(ends.get(other.directory())), options);
      }
      if (ends.values().stream().allMatch(SyncedEnd::lost)) {
        options
            .warningHandler()
            .accept(
                "each of "
                    + directories
                    + " is lost: it is a copy, or was emptied and has not caught up. The backup"
                    + " lacks any write that only the original directories hold");
      }
      SnapshotReader snapshot = history.snapshot();
      long snapshotIndex = snapshot == null ? 0 : snapshot.getMetadata().index();
      List<LogEntry> entries =
          history.entries().stream().filter(entry -> entry.index() > snapshotIndex).toList();
      BackupWriter.saveBackup(
          new BackupStream(getClusterId(newest, options), snapshot, entries), file);
      return content.summary();
    }
  }

  /** See {@code NodeDirectories.verifySameHistory}. */
  public static void verifySameHistory(List<Path> directories) throws IOException {
    visitContents(directories, content -> {});
  }

  /** See {@code Backups.readCaughtUpNodeId}. */
  public static OptionalInt readCaughtUpNodeId(Path directory) throws IOException {
    try (DirectoryExport export = new DirectoryExport(directory)) {
      HardState state = export.offline.readHardState();
      return state.stamp().catchingUp() ? OptionalInt.empty() : OptionalInt.of(state.nodeId());
    }
  }

  /** See {@code Backups.readConfiguration}. */
  public static Configuration readConfiguration(Path directory) throws IOException {
    try (DirectoryExport export = new DirectoryExport(directory)) {
      return export
          .readContent()
          .history()
          .getConfiguration(export.offline.readHardState().initialVoters());
    }
  }

  /** Reads each directory in turn, and refuses one whose log contradicts an earlier one's. */
  private static void visitContents(List<Path> directories, Consumer<Content> visitor)
      throws IOException {
    List<LogDigest> digests = new ArrayList<>();
    for (Path directory : directories) {
      try (DirectoryExport export = new DirectoryExport(directory)) {
        Content content = export.readContent();
        LogDigest digest = new LogDigest(content.history());
        for (int position = 0; position < digests.size(); position++) {
          long index = digest.findContradiction(digests.get(position));
          if (index > 0) {
            throw new IllegalArgumentException(
                directories.get(position)
                    + " and "
                    + directory
                    + " have different entries of one term at index "
                    + index
                    + ", so they are of different clusters or histories; name those of one");
          }
        }
        digests.add(digest);
        visitor.accept(content);
      }
    }
  }

  @Override
  public void close() throws IOException {
    offline.close();
  }

  private static UUID getClusterId(DirectorySummary summary, ExportOptions options) {
    return summary.clusterId().equals(RaftNode.NO_CLUSTER_ID)
        ? options.assumedClusterId()
        : summary.clusterId();
  }

  private static void requireSameCluster(
      DirectorySummary newest, DirectorySummary other, ExportOptions options) {
    List<UUID> clusterIds = List.of(getClusterId(other, options), getClusterId(newest, options));
    if (!clusterIds.get(0).equals(clusterIds.get(1))) {
      throw new IllegalArgumentException(
          other.directory()
              + " and "
              + newest.directory()
              + (clusterIds.contains(RaftNode.NO_CLUSTER_ID)
                  ? " may belong to different clusters, since only one has a cluster id; if they do not, pass it as assumedClusterId"
                  : " belong to different clusters; name the directories of one"));
    }
  }

  private static void reportDoubts(
      Content newest, DirectorySummary other, SyncedEnd otherEnd, ExportOptions options) {
    DirectorySummary exported = newest.summary();
    long syncedIndex = otherEnd.index();
    long otherTerm = otherEnd.term();
    boolean superseded =
        syncedIndex <= exported.commitIndex()
            || (otherTerm < exported.lastTerm() && otherEnd.termBounded())
            || (otherTerm <= exported.lastTerm() && syncedIndex <= exported.lastIndex());
    if (other.missingEntryCount() > 0 && !superseded) {
      options
          .lossHandler()
          .accept(
              other.directory()
                  + " lacks its last "
                  + other.missingEntryCount()
                  + " synced entries, and no other directory replaces them: its log is damaged, or was copied while the node ran");
    }
    if (syncedIndex == OfflineStorage.UNKNOWN_INDEX && !superseded) {
      options
          .lossHandler()
          .accept(
              other.directory()
                  + " may lack synced entries after index "
                  + other.lastIndex()
                  + ": its acknowledged-index is missing or damaged, or was copied at another time than its log");
    }
    if (!newest.history().isTermKnown(other.commitIndex())) {
      options
          .warningHandler()
          .accept(
              "cannot verify that "
                  + exported.directory()
                  + " continues the history of "
                  + other.directory()
                  + ": its snapshot does not record the term of entry "
                  + other.commitIndex());
    }
  }

  private static void requireSameHistory(Content newest, DirectorySummary other) {
    String names = other.directory() + " and " + newest.summary().directory();
    if (!newest.history().containsEntry(other.commitIndex(), other.commitTerm())) {
      throw new IllegalArgumentException(
          names
              + " conflict: the second has the newer log, but lacks the committed entry "
              + other.commitIndex()
              + " of term "
              + other.commitTerm()
              + "; name only the directory whose history to keep");
    }
  }

  private Content readContent() throws IOException {
    NodeStorage storage = offline.getStorage();
    storage.lockDirectoryForReading();
    HardState state = offline.readHardState();
    OfflineStorage.Inspection inspection = offline.inspectHistory(state);
    StoredHistory history = inspection.history();
    long lastIndex = history.getLastIndex();
    SnapshotReader snapshot = history.snapshot();
    long commitIndex =
        Math.max(
            Math.min(state.commitIndex(), lastIndex),
            snapshot == null ? 0 : snapshot.getMetadata().index());
    long syncedIndex = inspection.syncedIndex();
    return new Content(
        new DirectorySummary(
            directory,
            state.clusterId(),
            lastIndex,
            history.getTerm(lastIndex),
            commitIndex,
            history.getTerm(commitIndex),
            syncedIndex == OfflineStorage.UNKNOWN_INDEX ? 0 : Math.max(0, syncedIndex - lastIndex)),
        new SyncedEnd(
            syncedIndex,
            inspection.highestTerm(),
            inspection.termBounded(),
            state.stamp().catchingUp()),
        history);
  }

  /** The term and a checksum of each entry of a log, to compare logs that do not fit in memory. */
  private static final class LogDigest {
    private final long firstIndex;
    private final long[] terms;
    private final int[] checksums;

    LogDigest(StoredHistory history) {
      firstIndex = history.baseIndex() + 1;
      terms = new long[history.entries().size()];
      checksums = new int[terms.length];
      for (int position = 0; position < terms.length; position++) {
        LogEntry entry = history.entries().get(position);
        ByteBuffer buffer = ByteBuffer.allocate(Encoding.getSize(entry));
        Encoding.putEntry(buffer, entry);
        terms[position] = entry.term();
        checksums[position] = Encoding.computeChecksum(buffer, 0, buffer.position());
      }
    }

    /**
     * Returns the first index at which both logs have one term but different entries, or 0. In one
     * cluster, a term has one leader, which creates one entry for an index.
     */
    long findContradiction(LogDigest other) {
      long endIndex = Math.min(firstIndex + terms.length, other.firstIndex + other.terms.length);
      for (long index = Math.max(firstIndex, other.firstIndex); index < endIndex; index++) {
        int position = (int) (index - firstIndex);
        int otherPosition = (int) (index - other.firstIndex);
        if (terms[position] == other.terms[otherPosition]
            && checksums[position] != other.checksums[otherPosition]) {
          return index;
        }
      }
      return 0;
    }
  }
}
