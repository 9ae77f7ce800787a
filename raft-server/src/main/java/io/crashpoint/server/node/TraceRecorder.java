package io.crashpoint.server.node;

import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.server.config.NodeNames;
import io.crashpoint.targets.raft.RaftTarget;
import io.crashpoint.targets.raft.TraceConversions;
import io.crashpoint.trace.Configuration;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.codec.TraceDirectoryWriter;
import io.crashpoint.trace.codec.TraceManifest;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one incarnation's events on its own thread. An event that finds the queue full is dropped
 * after it was numbered, so the trace shows a gap. No failure of the recorder affects the node.
 */
public final class TraceRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(TraceRecorder.class);
  static final int QUEUE_CAPACITY = 1 << 17;
  private static final long SYNC_INTERVAL_MILLIS = 50;

  /** Stores batches of events. */
  interface TraceOutput {
    /** Makes {@code events} durable; returns false if the trace has reached its size limit. */
    boolean saveEvents(List<NumberedEvent> events) throws IOException;
  }

  record NumberedEvent(long sequence, Event event) {}

  private final TraceOutput output;
  private final Object outputLock = new Object();
  private List<NumberedEvent> queue = new ArrayList<>();
  private long nextSequence;
  private long droppedEventCount;
  private volatile boolean recording = true;

  TraceRecorder(TraceOutput output) {
    this.output = output;
  }

  /** Counts the start of a node, and records it unless tracing is off or fails. */
  public static TraceRecorder startRecorder(
      int nodeId, ClusterConfig config, Path nodeDirectory, Path traceDirectory, boolean restored)
      throws IOException {
    String name = NodeNames.formatName(nodeId);
    Path numberFile = traceDirectory.resolve(name + ".incarnation");
    long limitBytes = config.settings().traceLimitBytes();
    TraceDirectoryWriter writer = null;
    int tracedNumber = 0;
    try {
      if (limitBytes > 0) {
        writer = openWriter(config, traceDirectory);
        tracedNumber =
            Files.exists(numberFile)
                ? Incarnation.readNumber(numberFile)
                : writer.findLastIncarnation(nodeId);
      }
    } catch (IOException exception) {
      LOG.warn("running without a trace: {}", exception.toString());
      writer = null;
    }
    Incarnation incarnation = Incarnation.countStart(nodeDirectory, tracedNumber, restored);
    if (writer == null) {
      TraceRecorder recorder = new TraceRecorder(events -> false);
      recorder.recording = false;
      return recorder;
    }
    TraceDirectoryWriter openWriter = writer;
    TraceRecorder recorder =
        new TraceRecorder(
            events -> {
              if (measureTraceBytes(traceDirectory, name) >= limitBytes) {
                return false;
              }
              if (events.get(0).sequence() == 0) {
                Incarnation.writeNumber(numberFile, incarnation.number());
              }
              for (NumberedEvent event : events) {
                openWriter.accept(nodeId, incarnation.number(), event.sequence(), event.event());
              }
              openWriter.syncEvents();
              return true;
            });
    // Without this event the validator cannot hold the node to its earlier promises.
    recorder.recordEvent(new Event.Started(incarnation.diskOrigin()));
    recorder.flushEvents();
    new DefaultThreadFactory("recorder", true).newThread(recorder::flushPeriodically).start();
    return recorder;
  }

  /** Queues {@code event} without waiting for any I/O. Any thread may call this. */
  public synchronized void recordEvent(Event event) {
    if (!recording) {
      return;
    }
    long sequence = nextSequence++;
    if (queue.size() < QUEUE_CAPACITY) {
      queue.add(new NumberedEvent(sequence, event));
    } else {
      droppedEventCount++;
    }
  }

  /** Makes the queued events durable, on the calling thread. */
  public void flushEvents() {
    synchronized (outputLock) {
      List<NumberedEvent> events = takeEvents();
      try {
        if (recording && !events.isEmpty() && !output.saveEvents(events)) {
          recording = false;
          LOG.warn("the trace has reached trace_limit_bytes and ends here");
        }
      } catch (IOException | RuntimeException exception) {
        recording = false;
        LOG.warn("the trace ends here: {}", exception.toString());
      }
    }
  }

  public boolean isRecording() {
    return recording;
  }

  public synchronized long getDroppedEventCount() {
    return droppedEventCount;
  }

  private synchronized List<NumberedEvent> takeEvents() {
    List<NumberedEvent> events = queue;
    queue = new ArrayList<>();
    return events;
  }

  private void flushPeriodically() {
    while (recording) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SYNC_INTERVAL_MILLIS));
      flushEvents();
    }
  }

  private static TraceDirectoryWriter openWriter(ClusterConfig config, Path traceDirectory)
      throws IOException {
    if (!Files.exists(traceDirectory)) {
      PrivateDirectories.createDirectory(traceDirectory);
    }
    Configuration initialConfiguration =
        TraceConversions.convertConfiguration(
            io.crashpoint.raft.Configuration.ofVoters(
                NodeNames.parseNames(config.initialVoters())));
    return TraceDirectoryWriter.openForAppend(
        traceDirectory,
        new TraceManifest(
            new RaftTarget().getProtocolProfile(),
            initialConfiguration,
            /* orderedMessageIds= */ true),
        config.settings().traceEncoding());
  }

  private static long measureTraceBytes(Path traceDirectory, String name) throws IOException {
    long byteCount = 0;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(traceDirectory, name + ".*")) {
      for (Path file : files) {
        byteCount += Files.size(file);
      }
    }
    return byteCount;
  }
}
