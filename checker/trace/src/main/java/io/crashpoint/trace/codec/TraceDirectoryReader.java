package io.crashpoint.trace.codec;

import io.crashpoint.trace.Event;
import io.crashpoint.trace.EventSink;
import io.crashpoint.trace.NodeSet;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Streams a trace directory, as often as asked. The order of events never depends on file names.
 */
public final class TraceDirectoryReader {
  private static final Comparator<TraceRecord> POSITION_ORDER =
      Comparator.comparingInt(TraceRecord::node)
          .thenComparingInt(TraceRecord::incarnation)
          .thenComparingLong(TraceRecord::sequence);

  /**
   * The manifest, a server's count of its starts, their temporary copies, and the index of macOS's
   * Finder.
   */
  private static final Pattern EVENTLESS_FILE_NAME =
      Pattern.compile(
          "manifest\\.json(\\.[0-9a-f-]{36})?|[A-Z]\\.incarnation(\\.[0-9]+\\.tmp)?|\\.DS_Store");

  /**
   * A trace of at most this many events is parsed only once. They take 30 MB, or a sixteenth of the
   * heap.
   */
  private static final long MAX_CACHED_RECORD_COUNT =
      Math.min(250_000, Runtime.getRuntime().maxMemory() / 2048);

  private boolean cacheable = true;

  private @Nullable List<TraceRecord> cachedRecords;
  private final TraceManifest manifest;
  private final List<Path> files = new ArrayList<>();
  private final List<NodeRecordReader> nodeReaders = new ArrayList<>();

  /**
   * Opens {@code directory}; throws {@link TraceFormatException} unless it holds a manifest, an
   * event, and no file that might hold events and would not be read.
   */
  public TraceDirectoryReader(Path directory) throws IOException {
    manifest = TraceManifest.readFrom(directory);
    requireKnownFiles(directory);
    List<Path> paths = listTraceFiles(directory);
    for (Path path : paths) {
      if (readFirstRecord(path) != null) {
        files.add(path);
      }
    }
    if (files.isEmpty()) {
      throw new TraceFormatException(
          paths.isEmpty() ? directory.toString() : paths.get(0) + ":1",
          "the trace is empty; expected events in NODE.ndjson files");
    }
  }

  public TraceManifest getManifest() {
    return manifest;
  }

  /** Sends every event to {@code sink}, one node after another. */
  public void readByNode(EventSink sink) throws IOException {
    if (cachedRecords != null) {
      cachedRecords.forEach(record -> record.sendTo(sink));
      return;
    }
    List<TraceRecord> records = new ArrayList<>();
    var positions = new TraceRecord[NodeSet.MAX_NODE_COUNT];
    PriorityQueue<NodeRecordReader> queue = createQueue(POSITION_ORDER);
    try {
      while (!queue.isEmpty()) {
        NodeRecordReader reader = queue.remove();
        TraceRecord record = reader.getRecord();
        advancePosition(positions, record, reader::formatLocation);
        record.sendTo(sink);
        cacheable &= records.size() < MAX_CACHED_RECORD_COUNT;
        if (cacheable) {
          records.add(record);
        } else {
          records.clear();
        }
        advanceReader(queue, reader);
      }
    } finally {
      closeReaders();
    }
    cachedRecords = cacheable ? records : null;
  }

  /**
   * Sends the events to {@code sink} in the order of their steps, and runs {@code gapListener}
   * where steps are skipped. Stops and returns false at a record without a step or with a repeated
   * one: the trace then has no total order.
   */
  public boolean readByStep(EventSink sink, Runnable gapListener) throws IOException {
    var positions = new TraceRecord[NodeSet.MAX_NODE_COUNT];
    PriorityQueue<NodeRecordReader> queue =
        createQueue(Comparator.comparingLong(TraceRecord::step));
    try {
      for (long nextStep = 0; !queue.isEmpty(); ) {
        NodeRecordReader reader = queue.remove();
        TraceRecord record = reader.getRecord();
        if (record.step() < nextStep) {
          return false;
        } else if (record.step() > nextStep) {
          gapListener.run();
        }
        nextStep = record.step() + 1;
        advancePosition(positions, record, reader::formatLocation);
        record.sendTo(sink);
        advanceReader(queue, reader);
      }
      return true;
    } finally {
      closeReaders();
    }
  }

  /**
   * Sends the events to {@code sink} in an order in which each message is sent before it is
   * received. Stops and returns false if no such order exists, as when a send was not recorded.
   */
  public boolean readInCausalOrder(EventSink sink) throws IOException {
    Map<Integer, PriorityQueue<NodeRecordReader>> queuesByNode = new HashMap<>();
    Set<Long> sentMessageIds = new HashSet<>();
    try {
      for (NodeRecordReader reader : createQueue(POSITION_ORDER)) {
        queuesByNode
            .computeIfAbsent(
                reader.getRecord().node(),
                node ->
                    new PriorityQueue<>(
                        Comparator.comparing(NodeRecordReader::getRecord, POSITION_ORDER)))
            .add(reader);
      }
      boolean advanced;
      do {
        advanced = false;
        for (PriorityQueue<NodeRecordReader> queue : queuesByNode.values()) {
          advanced |= readUntilBlocked(queue, sentMessageIds, sink);
        }
      } while (advanced);
      return queuesByNode.values().stream().allMatch(PriorityQueue::isEmpty);
    } finally {
      closeReaders();
    }
  }

  /**
   * Reads one node up to a receipt whose id is not in {@code sentMessageIds}. Returns whether it
   * read an event.
   */
  private static boolean readUntilBlocked(
      PriorityQueue<NodeRecordReader> queue, Set<Long> sentMessageIds, EventSink sink)
      throws IOException {
    boolean advanced = false;
    while (!queue.isEmpty()) {
      TraceRecord record = queue.element().getRecord();
      if (record.event() instanceof Event.MessageSent sent) {
        sentMessageIds.add(sent.messageId());
      } else if (record.event() instanceof Event.MessageReceived received
          && !sentMessageIds.contains(received.messageId())) {
        break;
      }
      record.sendTo(sink);
      advanceReader(queue, queue.remove());
      advanced = true;
    }
    return advanced;
  }

  /** Returns a reader for each node of each file, in the {@code order} of their current records. */
  private PriorityQueue<NodeRecordReader> createQueue(Comparator<TraceRecord> order)
      throws IOException {
    if (nodeReaders.isEmpty()) {
      for (Path file : files) {
        nodeReaders.addAll(NodeRecordReader.scanFile(file));
      }
    }
    var queue = new PriorityQueue<>(Comparator.comparing(NodeRecordReader::getRecord, order));
    queue.addAll(nodeReaders);
    return queue;
  }

  private static void advanceReader(PriorityQueue<NodeRecordReader> queue, NodeRecordReader reader)
      throws IOException {
    if (reader.advanceRecord()) {
      queue.add(reader);
    } else {
      reader.close();
    }
  }

  private void closeReaders() throws IOException {
    for (NodeRecordReader reader : nodeReaders) {
      reader.close();
    }
  }

  private static void advancePosition(
      @Nullable TraceRecord[] positions, TraceRecord record, Supplier<String> location)
      throws TraceFormatException {
    TraceRecord previous = positions[record.node()];
    if (previous != null && POSITION_ORDER.compare(previous, record) >= 0) {
      throw new TraceFormatException(
          location.get(),
          "incarnation "
              + record.incarnation()
              + ", sequence "
              + record.sequence()
              + " does not follow incarnation "
              + previous.incarnation()
              + ", sequence "
              + previous.sequence()
              + " of the same node");
    }
    positions[record.node()] = record;
  }

  private static void requireKnownFiles(Path directory) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        if (!Files.isRegularFile(path)) {
          throw new TraceFormatException(
              path.toString(),
              "not a regular file; move its trace files into " + directory + " and remove it");
        } else if (TraceEncoding.findEncoding(path) == null
            && !EVENTLESS_FILE_NAME.matcher(directory.relativize(path).toString()).matches()
            && Files.size(path) > 0) {
          throw new TraceFormatException(
              path.toString(),
              "unknown file type, whose events would not be checked; expected a name that ends in .ndjson, .jsonl or .trace, optionally followed by a rotation number and .gz; rename or remove the file");
        }
      }
    }
  }

  static List<Path> listTraceFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(path -> TraceEncoding.findEncoding(path) != null).sorted().toList();
    }
  }

  static @Nullable TraceRecord readFirstRecord(Path file) throws IOException {
    try (var reader = new TraceFileReader(file)) {
      return reader.readRecord();
    }
  }
}
