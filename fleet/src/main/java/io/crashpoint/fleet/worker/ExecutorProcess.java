package io.crashpoint.fleet.worker;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.launcher.ProcessSupervisor;
import io.crashpoint.ledger.TaskKey;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** One child JVM that runs {@link ExecutorMain}, seen from the worker. */
final class ExecutorProcess implements AutoCloseable {
  private static final long WATCH_INTERVAL_MILLIS = 500;

  private final Process process;
  private final CampaignTransfers transfers;
  private final DataOutputStream output;
  private final Map<TaskKey, RunningTask> tasks = new ConcurrentHashMap<>();
  private final CompletableFuture<Long> heapBytes = new CompletableFuture<>();
  private final ExecutorService callPool = Executors.newCachedThreadPool();

  /** Writes off the caller's thread, so that a child that stops reading blocks no heartbeat. */
  private final ExecutorService writer = Executors.newSingleThreadExecutor();

  private boolean ended;

  /** Empties {@code temporaryDirectory}, in which a killed predecessor has left its files. */
  ExecutorProcess(List<String> jvmOptions, CampaignTransfers transfers, Path temporaryDirectory)
      throws IOException {
    this.transfers = transfers;
    // Standard output carries the messages, so the JVM's own output goes to standard error.
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-Xlog:all=warning:stderr"));
    options.add(
        "-Djava.io.tmpdir="
            + PrivateDirectories.createEmptyDirectory(temporaryDirectory).toAbsolutePath());
    options.addAll(jvmOptions);
    ProcessBuilder builder =
        new ProcessBuilder(
                ProcessSupervisor.createJavaCommand(
                    options, ExecutorMain.class.getName(), List.of()))
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().remove(AccessToken.ENVIRONMENT_VARIABLE);
    process = builder.start();
    output = new DataOutputStream(process.getOutputStream());
    Thread reader = new Thread(this::readMessages, "executor-messages");
    reader.setDaemon(true);
    reader.start();
  }

  synchronized boolean isAlive() {
    return !ended;
  }

  /** Returns the child's maximum heap size, once it has started. */
  long awaitHeapBytes(Duration timeout) throws IOException, InterruptedException {
    try {
      return heapBytes.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException exception) {
      close();
      throw new IOException(
          "the executor JVM did not start; its exit status is " + process.waitFor(), exception);
    }
  }

  /**
   * Ends the process if a step of {@code task} exceeds {@code stepTimeout}, or if it only runs
   * cancelled tasks that do not return.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Sending a message does not throw.
  ExecutorMessage.Finish executeTask(RunningTask task, Duration stepTimeout)
      throws InterruptedException {
    TaskKey key = task.lease.getKey();
    tasks.put(key, task);
    try {
      task.startStep("");
      sendMessage(new ExecutorMessage.Start(task.lease));
      task.stopRequest.thenRun(() -> sendMessage(new ExecutorMessage.Stop(key)));
      while (true) {
        if (!isAlive()) {
          task.failTask(describeExit());
        }
        try {
          return task.finish.get(WATCH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException unfinished) {
          if (task.hasStepExceeded(stepTimeout)) {
            task.failTask(
                "the executor JVM did not finish the run within " + stepTimeout.toSeconds() + " s");
            close();
          } else if (tasks.values().stream().allMatch(RunningTask::hasIgnoredCancellation)) {
            task.failTask("the task was cancelled");
            close();
          }
        }
      }
    } finally {
      tasks.remove(key);
    }
  }

  synchronized void sendMessage(ExecutorMessage message) {
    if (!ended) {
      writer.execute(
          () -> {
            try {
              message.writeMessage(output);
            } catch (IOException inputClosed) {
              close();
            }
          });
    }
  }

  private void readMessages() {
    try (DataInputStream input = new DataInputStream(process.getInputStream())) {
      while (true) {
        ExecutorMessage message = ExecutorMessage.readMessage(input);
        if (message instanceof ExecutorMessage.Step step) {
          Optional.ofNullable(tasks.get(step.key()))
              .ifPresent(task -> task.startStep(step.description()));
        } else if (message instanceof ExecutorMessage.Finish finish) {
          Optional.ofNullable(tasks.get(finish.completion().lease().getKey()))
              .ifPresent(task -> task.finish.complete(finish));
        } else if (message instanceof ExecutorMessage.Call call) {
          callPool.execute(() -> answerCall(call));
        } else if (message instanceof ExecutorMessage.Ready ready) {
          heapBytes.complete(ready.heapBytes());
        }
      }
    } catch (IOException | RuntimeException outputEnded) {
      close();
      heapBytes.completeExceptionally(outputEnded);
      tasks.values().forEach(task -> task.failTask(describeExit()));
    }
  }

  private String describeExit() {
    return "the executor JVM ended with exit status "
        + process.onExit().join().exitValue()
        + " (3 also means out of memory); see the worker's log";
  }

  private void answerCall(ExecutorMessage.Call call) {
    try {
      sendMessage(new ExecutorMessage.Reply(call.callId(), false, transfers.answerCall(call)));
    } catch (IOException | InterruptedException | RuntimeException exception) {
      sendMessage(
          new ExecutorMessage.Reply(
              call.callId(), true, exception.toString().getBytes(StandardCharsets.UTF_8)));
    }
  }

  @Override
  public synchronized void close() {
    ended = true;
    if (process.isAlive()) {
      Stream.concat(Stream.of(process.toHandle()), process.descendants())
          .toList()
          .forEach(ProcessHandle::destroyForcibly);
    }
    writer.shutdown();
    callPool.shutdownNow();
  }
}
