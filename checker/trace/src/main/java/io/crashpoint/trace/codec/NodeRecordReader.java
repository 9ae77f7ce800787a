package io.crashpoint.trace.codec;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Streams the records that one node had in one file when that file was scanned, so that every pass
 * over a growing file reads the same records. The file is opened only for the second record.
 */
final class NodeRecordReader implements Closeable {
  private final Path file;
  private final TraceRecord firstRecord;
  private final String firstLocation;
  private long recordCount;
  private long recordIndex;
  private TraceRecord record;
  private @Nullable TraceFileReader reader;

  private NodeRecordReader(Path file, TraceRecord firstRecord, String firstLocation) {
    this.file = file;
    this.firstRecord = firstRecord;
    this.firstLocation = firstLocation;
    record = firstRecord;
  }

  /** Returns a reader for each node in {@code file}, at its first record. */
  static List<NodeRecordReader> scanFile(Path file) throws IOException {
    Map<Integer, NodeRecordReader> readersByNode = new TreeMap<>();
    try (var scanner = new TraceFileReader(file)) {
      for (TraceRecord next = scanner.readRecord(); next != null; next = scanner.readRecord()) {
        NodeRecordReader reader = readersByNode.get(next.node());
        if (reader == null) {
          reader = new NodeRecordReader(file, next, scanner.formatLocation());
          readersByNode.put(next.node(), reader);
        }
        reader.recordCount++;
      }
    }
    return List.copyOf(readersByNode.values());
  }

  TraceRecord getRecord() {
    return record;
  }

  /** Returns the file and line of the current record. */
  String formatLocation() {
    return reader == null ? firstLocation : reader.formatLocation();
  }

  /** Moves to the next record; returns false if there is none. */
  boolean advanceRecord() throws IOException {
    if (++recordIndex == recordCount) {
      return false;
    }
    if (reader == null) {
      reader = new TraceFileReader(file);
      if (!readNodeRecord(reader).equals(firstRecord)) {
        throw reader.createError("the file was replaced while it was read");
      }
    }
    record = readNodeRecord(reader);
    return true;
  }

  private TraceRecord readNodeRecord(TraceFileReader source) throws IOException {
    for (TraceRecord next = source.readRecord(); next != null; next = source.readRecord()) {
      if (next.node() == firstRecord.node()) {
        return next;
      }
    }
    throw source.createError("the file was truncated while it was read");
  }

  /** Closes the file, and moves back to the first record. */
  @Override
  public void close() throws IOException {
    recordIndex = 0;
    record = firstRecord;
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
