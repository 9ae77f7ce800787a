package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.DirectorySummary;
import io.crashpoint.raft.LogEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reads stopped directories without changing them, and saves the newest history as a backup. */
public final class DirectoryExport implements Closeable {
  /** Raft's order of logs: the greatest of a majority holds every committed entry (3.6.1). */
  private static final Comparator<DirectorySummary> LOG_ORDER =
      Comparator.comparingLong(DirectorySummary::lastTerm)
          .thenComparingLong(DirectorySummary::lastIndex);

  private final Path directory;
  private final OfflineStorage offline;

  private record Content(DirectorySummary summary, StoredHistory history) {}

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
  public static DirectorySummary exportDirectories(List<Path> directories, Path file)
      throws IOException {
    List<DirectorySummary> summaries = new ArrayList<>();
    for (Path directory : directories) {
      summaries.add(inspectDirectory(directory));
    }
    DirectorySummary newest =
        summaries.stream()
            .max(LOG_ORDER)
            .orElseThrow(() -> new IllegalArgumentException("directories is empty"));
    try (DirectoryExport export = new DirectoryExport(newest.directory())) {
      Content content = export.readContent();
      StoredHistory history = content.history();
      for (DirectorySummary other : summaries) {
        requireSameHistory(content, other);
      }
      SnapshotReader snapshot = history.snapshot();
      long snapshotIndex = snapshot == null ? 0 : snapshot.getMetadata().index();
      List<LogEntry> entries =
          history.entries().stream().filter(entry -> entry.index() > snapshotIndex).toList();
      BackupWriter.saveBackup(new BackupStream(newest.clusterId(), snapshot, entries), file);
      return content.summary();
    }
  }

  @Override
  public void close() throws IOException {
    offline.close();
  }

  private static void requireSameHistory(Content newest, DirectorySummary other) {
    String names = other.directory() + " and " + newest.summary().directory();
    if (!other.clusterId().equals(newest.summary().clusterId())) {
      throw new IllegalArgumentException(
          names + " belong to different clusters; name the directories of one");
    }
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
    List<StoredHistory> histories = new ArrayList<>();
    storage.readHistory(state, histories::add);
    offline.runSteps();
    StoredHistory history = histories.get(0);
    storage.getLog().readAcknowledgedIndex();
    long lastIndex = history.getLastIndex();
    SnapshotReader snapshot = history.snapshot();
    long commitIndex =
        Math.max(
            Math.min(state.commitIndex(), lastIndex),
            snapshot == null ? 0 : snapshot.getMetadata().index());
    long acknowledgedIndex =
        Math.max(state.commitIndex(), storage.getLog().getIntactAcknowledgedIndex());
    return new Content(
        new DirectorySummary(
            directory,
            state.clusterId(),
            lastIndex,
            history.getTerm(lastIndex),
            commitIndex,
            history.getTerm(commitIndex),
            Math.max(0, acknowledgedIndex - lastIndex)),
        history);
  }
}
