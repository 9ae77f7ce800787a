package io.crashpoint.server.node;

import io.crashpoint.server.config.ClusterConfig;
import io.crashpoint.trace.Event;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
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
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

  /** Stores batches of events. */
  interface TraceOutput {
    /** Makes {@code events} durable; returns how many it dropped. An exception ends the trace. */
    int saveEvents(List<NumberedEvent> events) throws IOException;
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
      int nodeId,
      ClusterConfig config,
      Path nodeDirectory,
      Path traceDirectory,
      Event.DiskOrigin assumedOrigin)
      throws IOException {
    TraceFile file =
        config.settings().traceLimitBytes() == 0
            ? null
            : callWithTimeout(
                () -> new TraceFile(nodeId, config, traceDirectory),
                START_TIMEOUT,
                "running without a trace");
    TracePosition traced = file == null ? TracePosition.NONE : file.getInitialPosition();
    // A volume snapshot rolls back the storage and a trace beside it, which leaves no evidence.
    boolean besideStorage = file != null && file.isOnDeviceOf(nodeDirectory);
    boolean continuesTrace =
        besideStorage
            && assumedOrigin == Event.DiskOrigin.RETAINED
            && Incarnation.isStorageAt(nodeDirectory, traced);
    Incarnation incarnation =
        Incarnation.countStart(
            nodeDirectory,
            traced,
            besideStorage ? Event.DiskOrigin.UNKNOWN : assumedOrigin,
            Instant.now());
    if (file == null) {
      TraceRecorder recorder = new TraceRecorder(List::size);
      recorder.recording = false;
      return recorder;
    }
    TraceRecorder recorder =
        new TraceRecorder(events -> file.saveEvents(nodeDirectory, incarnation.number(), events));
    // Without this event the validator cannot hold the node to its earlier promises.
    recorder.recordEvent(new Event.Started(incarnation.diskOrigin()));
    if (continuesTrace) {
      recorder.recordEvent(new Event.DiskPositionRead(traced.incarnation(), traced.sequence()));
    }
    recorder.flushWithTimeout(START_TIMEOUT);
    startThread(recorder::flushPeriodically);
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

  /** Makes the queued events durable, unless that takes longer than {@code timeout}. */
  public void flushWithTimeout(Duration timeout) {
    callWithTimeout(Executors.callable(this::flushEvents), timeout, "not waiting for the trace");
  }

  /** Makes the queued events durable, on the calling thread. */
  void flushEvents() {
    synchronized (outputLock) {
      List<NumberedEvent> events = takeEvents();
      try {
        if (recording && !events.isEmpty()) {
          countDroppedEvents(output.saveEvents(events));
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

  private synchronized void countDroppedEvents(int count) {
    droppedEventCount += count;
  }

  /** Runs {@code task} on a thread of its own; returns null if it fails or times out. */
  private static <T> @Nullable T callWithTimeout(
      Callable<T> task, Duration timeout, String failureMessage) {
    FutureTask<T> future = new FutureTask<>(task);
    startThread(future);
    try {
      return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException exception) {
      LOG.warn("{}: {}", failureMessage, exception.getMessage());
    } catch (TimeoutException exception) {
      LOG.warn("{}: its disk did not respond in {} s", failureMessage, timeout.toSeconds());
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    return null;
  }

  private static void startThread(Runnable task) {
    new DefaultThreadFactory("recorder", true).newThread(task).start();
  }
}
