package com.example.variants;

import io.crashpoint.target.workload.CheckpointState;
import io.crashpoint.target.workload.DurableState;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Balances in immutable files, named by index. A base file holds all balances, and a delta file
 * those that changed since the previous file.
 */
final class SegmentState implements DurableState, CheckpointState {
  private static final int FLUSH_INTERVAL = 7;
  private static final int MAX_SEGMENT_COUNT = 3;

  private final Path directory;
  private Table balances;
  private Table unflushed;
  private long flushedIndex;

  SegmentState(Path directory) throws IOException {
    this.directory = directory;
    DurableFiles.syncPath(directory);
    balances = readSegments(directory);
    markFlushed();
  }

  @Override
  public long getAppliedIndex() {
    return balances.index();
  }

  @Override
  public void applyCommand(long index, byte[] command) throws IOException {
    Table changes = TransferWorkload.computeChanges(index, command, balances);
    balances = balances.applyChanges(changes);
    unflushed.values().putAll(changes.values());
    unflushed = new Table(index, unflushed.values());
    if (index - flushedIndex >= FLUSH_INTERVAL) {
      flushState();
    }
  }

  @Override
  public void flushState() throws IOException {
    if (flushedIndex == balances.index()) {
      return;
    }
    if (listSegments(directory).size() >= MAX_SEGMENT_COUNT) {
      writeBase();
    } else {
      DurableFiles.replaceFile(resolveSegment(directory, "delta"), unflushed.encodeTable());
      markFlushed();
    }
  }

  @Override
  public long flushPrefix() {
    return flushedIndex;
  }

  @Override
  public void createCheckpoint(Path path) throws IOException {
    Files.createDirectory(path);
    for (Path segment : listSegments(directory)) {
      Files.createLink(path.resolve(segment.getFileName()), segment);
    }
    if (flushedIndex < balances.index()) {
      Files.write(resolveSegment(path, "delta"), unflushed.encodeTable());
    }
  }

  @Override
  public void restoreCheckpoint(long index, Path path) throws IOException {
    balances = readSegments(path);
    writeBase();
  }

  @Override
  public long computeDigest() {
    return balances.computeDigest();
  }

  private void writeBase() throws IOException {
    List<Path> obsoleteSegments = listSegments(directory);
    DurableFiles.replaceFile(resolveSegment(directory, "base"), balances.encodeTable());
    markFlushed();
    for (Path segment : obsoleteSegments) {
      Files.delete(segment);
    }
  }

  private void markFlushed() {
    flushedIndex = balances.index();
    unflushed = new Table(flushedIndex);
  }

  private Path resolveSegment(Path parent, String kind) {
    return parent.resolve("%012d.%s".formatted(balances.index(), kind));
  }

  private static Table readSegments(Path parent) throws IOException {
    Table table = new Table(0);
    for (Path segment : listSegments(parent)) {
      Table content = Table.readTable(new ByteArrayInputStream(Files.readAllBytes(segment)));
      table = segment.toString().endsWith(".base") ? content : table.applyChanges(content);
    }
    return table;
  }

  private static List<Path> listSegments(Path parent) throws IOException {
    return DurableFiles.listFiles(parent).stream()
        .filter(file -> !file.toString().endsWith(".tmp"))
        .toList();
  }
}
