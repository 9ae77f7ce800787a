import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Measures this machine's copy, checksum and event rates, and compares a campaign of workload.yaml
 * with the floor that follows from them. Arguments: "workload" and the campaign's summary.json;
 * "small" or "default", its summary.json and a flight recording of it; or "scaling" for the rates
 * of one core and of all cores together.
 *
 * <p>The counts are constants of the workload, so any further copy or event worsens the ratio.
 */
public final class Roofline {
  private static final int SNAPSHOT_BYTES = 20_000_000;
  private static final int EVENT_COUNT = 50_000;

  /** Each is one copy to a disk and one checksum. Generating the bytes counts as free. */
  private static final int WRITTEN_COUNT = 5;

  /** Each is one copy between disks and one checksum. The network counts as free. */
  private static final int SENT_COUNT = 1;

  /** An install and a recovery. Each is the library's checksum and the checker's comparison. */
  private static final int RESTORED_COUNT = 2;

  /** Probes restore a snapshot too. If the campaign ran fewer, the floor counts only those. */
  private static final double PROBE_COUNT = 1;

  /** The buffers together exceed the last-level cache, as a run's snapshots do. */
  private static final int BUFFER_COUNT = 8;

  private static final int QUEUED_EVENT_COUNT = 16;
  private static final int REPEAT_COUNT = 96;
  private static final int SUSTAINED_SECONDS = 3;

  private record QueuedEvent(long time, long order, Runnable action)
      implements Comparable<QueuedEvent> {
    @Override
    public int compareTo(QueuedEvent other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
    }
  }

  private static long sink;

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("scaling")) {
      printScaling();
    } else if (!arguments[0].equals("workload")) {
      printSmallRatio(new ObjectMapper().readTree(new File(arguments[1])), Path.of(arguments[2]));
    } else {
      printRatio(new ObjectMapper().readTree(new File(arguments[1])));
    }
  }

  /** The floor is the time of the library's own code, which no checker can avoid. */
  private static void printSmallRatio(JsonNode summary, Path recording) throws IOException {
    if (!summary.get("verdict").asText().equals("pass")) {
      throw new IllegalStateException("expected every run to pass: " + summary.get("runs"));
    }
    double runCount = summary.at("/runs/completed").asDouble();
    double eventCount = summary.get("event_count").asDouble() / runCount;
    double callCount = summary.at("/crash_points/seen").asDouble() / runCount;
    double libraryShare = computeLibraryShare(recording);
    printFigure("library_percent_of_thread_time", 100 * libraryShare);
    printFigure("events_per_schedule", eventCount);
    printFigure("storage_calls_per_schedule", callCount);
    double threadMillis = 1e3 * summary.get("run_cpu_seconds").asDouble() / runCount;
    printCosts(summary, runCount, libraryShare * threadMillis);
  }

  /** Returns the share of the samples whose innermost frame of this project is in the library. */
  private static double computeLibraryShare(Path recording) throws IOException {
    List<String> classNames = new ArrayList<>();
    for (RecordedEvent event : RecordingFile.readAllEvents(recording)) {
      if (event.getEventType().getName().equals("jdk.ExecutionSample")) {
        event.getStackTrace().getFrames().stream()
            .map(frame -> frame.getMethod().getType().getName())
            .filter(name -> name.startsWith("io.crashpoint."))
            .findFirst()
            .ifPresent(classNames::add);
      }
    }
    return classNames.stream()
        .mapToInt(name -> name.startsWith("io.crashpoint.raft.") ? 1 : 0)
        .average()
        .orElseThrow();
  }

  private static void printRatio(JsonNode summary) {
    double runCount = summary.at("/runs/full_size").asDouble();
    if (!summary.get("verdict").asText().equals("pass")
        || runCount != summary.at("/runs/planned").asDouble()) {
      throw new IllegalStateException(
          "expected every planned run to pass and be full-size: " + summary.get("runs"));
    }
    byte[][] buffers = createBuffers();
    double copyMillis = measureMillis(index -> copyBuffer(buffers, index));
    double checksumMillis =
        measureMillis(index -> computeChecksum(buffers[index % BUFFER_COUNT]));
    double eventMillis = measureMillis(Roofline::runEvents);

    double probeCount = summary.at("/crash_points/recoveries").asDouble() / runCount;
    double floorMillis =
        eventMillis
            + (WRITTEN_COUNT + SENT_COUNT) * (copyMillis + checksumMillis)
            + (RESTORED_COUNT + Math.min(PROBE_COUNT, probeCount)) * 2 * checksumMillis;
    printFigure("copy_gb_per_second", SNAPSHOT_BYTES / copyMillis / 1e6);
    printFigure("checksum_gb_per_second", SNAPSHOT_BYTES / checksumMillis / 1e6);
    printFigure("million_events_per_second", EVENT_COUNT / eventMillis / 1e3);
    printCosts(summary, runCount, floorMillis);
  }

  private static void printCosts(JsonNode summary, double runCount, double floorMillis) {
    double scheduleMillis = 1e3 * summary.get("cpu_seconds").asDouble() / runCount;
    System.out.println("campaign_digest=" + summary.get("campaign_digest").asText());
    printFigure("probes_per_schedule", summary.at("/crash_points/recoveries").asDouble() / runCount);
    printFigure("floor_ms_per_schedule", floorMillis);
    printFigure(
        "thread_ms_per_schedule", 1e3 * summary.get("run_cpu_seconds").asDouble() / runCount);
    printFigure("cpu_ms_per_schedule", scheduleMillis);
    printFigure("schedules_per_core_hour", 3.6e6 / scheduleMillis);
    printFigure("roofline_ratio", scheduleMillis / floorMillis);
  }

  private static void printScaling() throws Exception {
    for (int threadCount : new int[] {1, Runtime.getRuntime().availableProcessors()}) {
      List<IntConsumer> copies = new ArrayList<>();
      for (int thread = 0; thread < threadCount; thread++) {
        byte[][] buffers = createBuffers();
        copies.add(index -> copyBuffer(buffers, index));
      }
      List<IntConsumer> events = Collections.nCopies(threadCount, Roofline::runEvents);
      String prefix = "threads_" + threadCount;
      printFigure(prefix + "_copy_gb_per_second", measureRate(copies) * SNAPSHOT_BYTES / 1e9);
      printFigure(prefix + "_million_events_per_second", measureRate(events) * EVENT_COUNT / 1e6);
    }
  }

  /** Repeats each of {@code operations} on a thread of its own; returns their calls a second. */
  private static double measureRate(List<IntConsumer> operations) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + SUSTAINED_SECONDS * 1_000_000_000L;
    LongAdder callCount = new LongAdder();
    List<Thread> threads = new ArrayList<>();
    for (IntConsumer operation : operations) {
      Runnable loop =
          () -> {
            for (int index = 0; System.nanoTime() < deadlineNanos; index++) {
              operation.accept(index);
              callCount.increment();
            }
          };
      threads.add(new Thread(loop));
    }
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    return callCount.doubleValue() / SUSTAINED_SECONDS;
  }

  private static byte[][] createBuffers() {
    byte[][] buffers = new byte[BUFFER_COUNT][SNAPSHOT_BYTES];
    Arrays.stream(buffers).forEach(new SplittableRandom(1)::nextBytes);
    return buffers;
  }

  private static void copyBuffer(byte[][] buffers, int index) {
    int source = 2 * index % BUFFER_COUNT;
    System.arraycopy(buffers[source], 0, buffers[source + 1], 0, SNAPSHOT_BYTES);
  }

  /** Returns the 10th percentile, because a busy neighbour must not raise the floor. */
  private static double measureMillis(IntConsumer operation) {
    long[] nanos = new long[REPEAT_COUNT];
    for (int index = 0; index < REPEAT_COUNT; index++) {
      long startNanos = System.nanoTime();
      operation.accept(index);
      nanos[index] = System.nanoTime() - startNanos;
    }
    Arrays.sort(nanos);
    return nanos[REPEAT_COUNT / 10] / 1e6;
  }

  /** Works in blocks, so that the JIT compiler replaces the checksum by its intrinsic. */
  private static void computeChecksum(byte[] buffer) {
    CRC32C checksum = new CRC32C();
    int blockBytes = SNAPSHOT_BYTES / 500;
    for (int offset = 0; offset < buffer.length; offset += blockBytes) {
      checksum.update(buffer, offset, blockBytes);
    }
    sink += checksum.getValue();
  }

  private static void runEvents(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    PriorityQueue<QueuedEvent> queue = new PriorityQueue<>();
    long now = 0;
    long[] sum = new long[1];
    for (int order = 0; order < EVENT_COUNT; order++) {
      long value = order;
      queue.add(new QueuedEvent(now + random.nextInt(1024), order, () -> sum[0] += value));
      if (queue.size() > QUEUED_EVENT_COUNT) {
        QueuedEvent next = queue.remove();
        now = next.time();
        next.action().run();
      }
    }
    sink += sum[0];
  }

  private static void printFigure(String name, double value) {
    System.out.printf(Locale.ROOT, "%s=%.2f%n", name, value);
  }
}
