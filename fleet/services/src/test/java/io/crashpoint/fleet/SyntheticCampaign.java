package io.crashpoint.fleet;

import io.crashpoint.task.ArtifactStore;
import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.ListedTask;
import io.crashpoint.task.MergeInput;
import io.crashpoint.task.MergeResult;
import io.crashpoint.task.Submission;
import io.crashpoint.task.Task;
import io.crashpoint.task.TaskContext;
import io.crashpoint.task.TaskOutcome;
import io.crashpoint.task.TaskResult;
import io.crashpoint.task.TaskRunner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * A campaign whose tasks do what their input says: sleep for a number of milliseconds, "exit",
 * "hang", "outlast" two seconds of its campaign's time, "allocate" or "discard" heap, "allocate
 * direct" memory, "fragment" it until it is released, "exit once" unless that step has failed,
 * print the "pid" or the "property" test.mode, "wait FILE" after an upload until FILE is deleted,
 * "fault once FILE" before that wait, "damage HASH" of a cached jar, or copy the artifact with a
 * given hash. Its state is a line for each outcome.
 */
public final class SyntheticCampaign implements TaskRunner.Factory {
  private static final int MAX_TRIMMED_MIB = 300;
  private static final int LARGE_STATE_BYTES = 40 << 20;
  private static final List<ByteBuffer> LIVE_BUFFERS = new ArrayList<>();

  static Submission createSubmission(
      String specification, List<String> inputs, String seriesInput, Duration timeLimit) {
    List<ListedTask> tasks =
        IntStream.range(0, inputs.size())
            .mapToObj(
                index -> new ListedTask(new Task(index, encodeText(inputs.get(index))), true, null))
            .toList();
    return new Submission(
        UUID.randomUUID().toString(),
        encodeText(specification),
        List.of(),
        Map.of("seed", "<1>"),
        0,
        timeLimit,
        1,
        Map.of(),
        new MergeResult(
            new byte[0],
            tasks,
            seriesInput == null ? null : encodeText(seriesInput),
            false,
            createProgress(0),
            null));
  }

  /** Returns a campaign of one listed task for each of {@code inputs}. */
  public static Submission listTasks(String... inputs) {
    return createSubmission("", List.of(inputs), null, null);
  }

  static Submission addProperties(Submission submission, Map<String, String> systemProperties) {
    return new Submission(
        submission.key(),
        submission.specification(),
        submission.artifactHashes(),
        submission.labels(),
        submission.priority(),
        submission.timeLimit(),
        submission.heapBytesPerTask(),
        systemProperties,
        submission.plan());
  }

  private static CampaignProgress createProgress(long runCount) {
    return new CampaignProgress(runCount, 0, 0, 0, 0, 0, List.of());
  }

  /** Writes the file {@code marker}, and returns once the test has deleted it. */
  private static void waitUntilDeleted(Path marker) throws IOException, InterruptedException {
    Files.writeString(marker, "waiting");
    while (Files.exists(marker)) {
      Thread.sleep(10);
    }
  }

  private static void waitUntilAbandoned(Path marker, TaskContext context)
      throws IOException, InterruptedException {
    Files.createFile(marker);
    while (!context.isAbandoned()) {
      Thread.sleep(10);
    }
  }

  private static int holdDirectBuffer() throws InterruptedException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(400 << 20);
    Thread.sleep(5_000);
    return buffer.capacity();
  }

  private static void failFirstAttempt(Path marker, TaskContext context)
      throws IOException, InterruptedException {
    if (marker.toFile().createNewFile()) {
      Files.delete(Path.of(System.getProperty("java.io.tmpdir")));
      context.checkMachine();
    }
    waitUntilDeleted(marker);
  }

  private static void waitForCampaignTime(TaskContext context) throws InterruptedException {
    while (context.getCampaignTime().toSeconds() < 2) {
      Thread.sleep(100);
    }
  }

  private static void sleepUntilStopped(int durationMillis, TaskContext context)
      throws InterruptedException {
    for (int millis = 0; millis < durationMillis && !context.isStopRequested(); millis += 10) {
      Thread.sleep(10);
    }
  }

  private static byte[] removePadding(byte[] state) {
    int length = state.length;
    while (length > 0 && state[length - 1] == 0) {
      length--;
    }
    return Arrays.copyOf(state, length);
  }

  static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static String decodeText(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  /** Frees 600 MiB of small buffers below a live one, so that glibc keeps them. */
  private static void fragmentNativeHeap() {
    List<ByteBuffer> buffers = new ArrayList<>();
    for (int index = 0; index < 9_600; index++) {
      (index % 100 == 99 ? LIVE_BUFFERS : buffers).add(ByteBuffer.allocateDirect(64 << 10));
    }
    buffers.clear();
    System.gc();
  }

  /** Only the direct buffer takes the executor near its limit, when the heap is already dead. */
  private static void discardHeap() {
    LIVE_BUFFERS.add(ByteBuffer.allocate(500 << 20));
    LIVE_BUFFERS.clear();
    LIVE_BUFFERS.add(ByteBuffer.allocateDirect(130 << 20));
  }

  private static void waitUntilTrimmed() throws IOException, InterruptedException {
    while (Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", -1)[1]) / 256
        > MAX_TRIMMED_MIB) {
      Thread.sleep(10);
    }
  }

  /**
   * {@code specification} is the input of the series, "throw" for merges that fail, "large" for a
   * padded state, or empty.
   */
  @Override
  public TaskRunner openCampaign(byte[] specification, ArtifactStore artifacts) {
    return new TaskRunner() {
      @Override
      public TaskResult runTask(Task task, TaskContext context)
          throws IOException, InterruptedException {
        String input = decodeText(task.input());
        context.startStep("step " + input);
        byte[] attachment = encodeText(task.id() + "\n");
        if (input.equals("exit")) {
          Runtime.getRuntime().halt(42);
        } else if (input.equals("exit once")) {
          if (context.listFailedSteps().isEmpty()) {
            Runtime.getRuntime().halt(42);
          }
        } else if (input.startsWith("fault once ")) {
          failFirstAttempt(Path.of(input.substring("fault once ".length())), context);
        } else if (input.startsWith("wait ")) {
          artifacts.writeArtifact(task.input());
          waitUntilDeleted(Path.of(input.substring("wait ".length())));
        } else if (input.equals("allocate")) {
          attachment = encodeText(Integer.toString(new byte[600 << 20].length));
        } else if (input.equals("allocate direct")) {
          attachment = encodeText(Integer.toString(holdDirectBuffer()));
        } else if (input.equals("fragment")) {
          fragmentNativeHeap();
          waitUntilTrimmed();
        } else if (input.equals("discard")) {
          discardHeap();
          waitUntilTrimmed();
        } else if (input.equals("pid")) {
          attachment = encodeText(ProcessHandle.current().pid() + "\n");
        } else if (input.equals("property")) {
          attachment = encodeText(System.getProperty("test.mode", "unset"));
        } else if (input.equals("outlast")) {
          waitForCampaignTime(context);
        } else if (input.startsWith("await abandonment ")) {
          waitUntilAbandoned(Path.of(input.substring("await abandonment ".length())), context);
        } else if (input.equals("hang")) {
          Thread.sleep(Long.MAX_VALUE);
        } else if (input.startsWith("damage ")) {
          Files.write(artifacts.locateArtifact(input.substring("damage ".length())), new byte[1]);
          context.checkMachine();
        } else if (input.length() == 64) {
          attachment = Files.readAllBytes(artifacts.locateArtifact(input));
        } else {
          sleepUntilStopped(Integer.parseInt(input), context);
        }
        return new TaskResult(new byte[0], attachment, task.id(), context.isStopRequested());
      }

      @Override
      public MergeResult mergeOutcomes(MergeInput input) throws IOException {
        if (decodeText(specification).equals("throw")) {
          throw new IllegalStateException("a merge's exception");
        }
        boolean large = decodeText(specification).equals("large");
        StringBuilder lines = new StringBuilder(decodeText(removePadding(input.state())));
        for (TaskOutcome outcome : input.outcomes()) {
          lines
              .append(outcome.task().id())
              .append(
                  outcome instanceof TaskOutcome.Failed failed
                      ? " in " + failed.lastStep() + ": " + failed.message()
                      : "")
              .append('\n');
        }
        byte[] state = encodeText(lines.toString());
        CampaignOutcome outcome = null;
        if (input.drained()) {
          String hash = artifacts.writeArtifact(state);
          outcome =
              new CampaignOutcome(
                  "pass",
                  "headline",
                  List.of(),
                  new TreeMap<>(Map.of("report.html", hash, "findings/a b.yaml", hash)));
        }
        return new MergeResult(
            large ? Arrays.copyOf(state, LARGE_STATE_BYTES) : state,
            List.of(),
            specification.length == 0 || large ? null : specification,
            false,
            createProgress(lines.toString().lines().count()),
            outcome);
      }

      @Override
      public void close() {}
    };
  }
}
