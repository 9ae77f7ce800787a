package io.crashpoint.raft.internal.storage;

import io.crashpoint.raft.LogEntry;
import io.crashpoint.raft.internal.TaskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's segment files. At every crash point they hold one contiguous range of one history:
 *
 * <ul>
 *   <li>A batch is synced before the next is written, so only the last batch can be torn.
 *   <li>A segment is created as a {@link TemporaryFile}, after its predecessor was synced.
 *   <li>Compaction deletes from the front; truncation and reset delete from the back. The directory
 *       is synced after each deletion, because unsynced deletions may persist in any order.
 *   <li>A shortened segment is synced before it is appended to, so no removed record can reappear.
 *       One that is cut below its sealed size is replaced instead, because its header changes.
 * </ul>
 *
 * <p>Public methods queue a job. All fields are confined to the log executor.
 */
public final class WriteAheadLog {
  static final String SEGMENT_SUFFIX = ".log";

  private final StorageFiles files;
  private final TaskQueue queue;
  private final Path directory;
  private final int segmentBytes;
  private final Deque<Segment> segments = new ArrayDeque<>();
  private @Nullable FileChannel lastChannel;
  private ByteBuffer batchBuffer = ByteBuffer.allocate(0);

  WriteAheadLog(StorageFiles files, TaskQueue queue, Path directory, int segmentBytes) {
    this.files = files;
    this.queue = queue;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
  }

  /** Appends {@code entries}, which follow an entry of {@code previousTerm}, and syncs them. */
  public void appendEntries(List<LogEntry> entries, long previousTerm, Runnable onDurable) {
    queue.submitSteps(() -> writeBatch(entries, previousTerm), onDurable::run);
  }

  /** Removes the entries after {@code lastIndex}. */
  public void truncateSuffix(long lastIndex) {
    queue.submitSteps(() -> deleteSegmentsAfter(lastIndex), () -> shortenLastSegment(lastIndex));
  }

  /** Deletes the segments that end at or before {@code index}, except the last one. */
  public void compactPrefix(long index) {
    queue.submitSteps(() -> deleteSegmentsThrough(index));
  }

  /** Replaces the log with an empty one that follows {@code baseIndex}. */
  public void resetLog(long baseIndex, long baseTerm, Runnable onDurable) {
    queue.submitSteps(() -> replaceSegments(baseIndex, baseTerm), onDurable::run);
  }

  /** Takes over the segments that recovery read. */
  void adoptSegments(List<Segment> recoveredSegments) {
    segments.addAll(recoveredSegments);
  }

  void replaceSegments(long baseIndex, long baseTerm) {
    queue.insertSteps(() -> deleteSegmentsAfter(-1), () -> createSegment(baseIndex, baseTerm));
  }

  /**
   * Replaces the last segment with a synced copy of its intact records. A sync would not do: after
   * a failed sync the kernel still serves the lost pages and reports the next sync as successful.
   * Rewriting them in place could tear records that were acknowledged.
   */
  void rewriteLastSegment(byte[] content) throws IOException {
    publishSegment(segments.getLast(), content);
  }

  private void writeBatch(List<LogEntry> entries, long previousTerm) throws IOException {
    Segment segment = segments.getLast();
    if (entries.get(0).index() != segment.getLastIndex() + 1) {
      throw new IllegalStateException(
          "cannot write entry " + entries.get(0).index() + " after " + segment.getLastIndex());
    }
    if (segment.isFull(segmentBytes)) {
      queue.insertSteps(
          () -> createSegment(segment.getLastIndex(), previousTerm),
          () -> writeBatch(entries, previousTerm));
      return;
    }
    int offset = segment.getSize();
    int entryCount = 0;
    while (entryCount < entries.size() && !segment.isFull(segmentBytes)) {
      segment.addRecord(SegmentFormat.getRecordSize(entries.get(entryCount++)));
    }
    if (batchBuffer.capacity() < segment.getSize() - offset) {
      batchBuffer = ByteBuffer.allocate(segment.getSize() - offset);
    }
    SegmentFormat.putRecords(batchBuffer.clear(), entries.subList(0, entryCount), offset);
    StorageFiles.writeFully(getLastChannel(), batchBuffer.flip(), offset);
    if (entryCount == entries.size()) {
      queue.insertSteps(this::syncLastSegment);
    } else {
      List<LogEntry> remainingEntries = entries.subList(entryCount, entries.size());
      long lastTerm = entries.get(entryCount - 1).term();
      queue.insertSteps(this::syncLastSegment, () -> writeBatch(remainingEntries, lastTerm));
    }
  }

  private void syncLastSegment() throws IOException {
    getLastChannel().force(false);
  }

  private void createSegment(long baseIndex, long baseTerm) throws IOException {
    closeLastChannel();
    Path path = directory.resolve(StorageFiles.formatFileName(baseIndex + 1, SEGMENT_SUFFIX));
    Segment segment = new Segment(path, baseIndex, baseTerm);
    segments.addLast(segment);
    publishSegment(segment, new byte[SegmentFormat.HEADER_BYTES]);
  }

  /** Writes the records of {@code segment} from {@code content}, under a new header. */
  private void publishSegment(Segment segment, byte[] content) throws IOException {
    segment.setSealedSize(segment.getSize());
    ByteBuffer buffer = ByteBuffer.wrap(content, 0, segment.getSize());
    TemporaryFile file = new TemporaryFile(files, segment.getPath());
    file.appendBytes(buffer.put(SegmentFormat.encodeHeader(segment)).rewind());
    queue.insertSteps(file::syncContent, file::renameToTarget, this::syncDirectory);
  }

  private void deleteSegmentsAfter(long lastIndex) throws IOException {
    if (!segments.isEmpty() && segments.getLast().getBaseIndex() > lastIndex) {
      closeLastChannel();
      Files.delete(segments.removeLast().getPath());
      queue.insertSteps(this::syncDirectory, () -> deleteSegmentsAfter(lastIndex));
    }
  }

  private void shortenLastSegment(long lastIndex) throws IOException {
    Segment segment = segments.getLast();
    segment.removeRecordsAfter(lastIndex);
    if (segment.getSize() < segment.getSealedSize()) {
      closeLastChannel();
      publishSegment(segment, Files.readAllBytes(segment.getPath()));
    } else {
      getLastChannel().truncate(segment.getSize());
      queue.insertSteps(this::syncLastSegment);
    }
  }

  private void deleteSegmentsThrough(long index) throws IOException {
    if (segments.size() > 1 && segments.getFirst().getLastIndex() <= index) {
      Files.delete(segments.removeFirst().getPath());
      queue.insertSteps(this::syncDirectory, () -> deleteSegmentsThrough(index));
    }
  }

  private void syncDirectory() throws IOException {
    StorageFiles.syncDirectory(directory);
  }

  private FileChannel getLastChannel() throws IOException {
    if (lastChannel == null) {
      lastChannel = files.openChannel(segments.getLast().getPath(), StandardOpenOption.WRITE);
    }
    return lastChannel;
  }

  private void closeLastChannel() throws IOException {
    files.closeChannel(lastChannel);
    lastChannel = null;
  }
}
