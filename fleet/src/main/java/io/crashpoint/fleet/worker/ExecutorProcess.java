package io.crashpoint.fleet.worker;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.launcher.AccessToken;
import io.crashpoint.launcher.ProcessSupervisor;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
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
import java.util.concurrent.atomic.AtomicLong;

/** One child JVM that runs {@link ExecutorMain}, seen from the worker. */
final class ExecutorProcess implements AutoCloseable {
  private final Process process;
  private final DataOutputStream requests;
  private final Map<Long, CompletableFuture<RunResult>> pending = new ConcurrentHashMap<>();
  private final Map<String, Integer> sentRoundCounts = new ConcurrentHashMap<>();
  private final CompletableFuture<Long> heapBytes = new CompletableFuture<>();
  private volatile boolean ended;
  private final AtomicLong requestCount = new AtomicLong();

  /** Writes off the caller's thread, so that the timeout also covers a child that stops reading. */
  private final ExecutorService writer = Executors.newSingleThreadExecutor();

  ExecutorProcess(List<String> jvmOptions, Path artifactDirectory) throws IOException {
    // Standard output carries the responses, so the JVM's own messages go to standard error.
    List<String> options =
        new ArrayList<>(
            List.of(
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-Xlog:all=warning:stderr"));
    options.addAll(jvmOptions);
    ProcessBuilder builder =
        new ProcessBuilder(
                ProcessSupervisor.createJavaCommand(
                    options, ExecutorMain.class.getName(), List.of(artifactDirectory.toString())))
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().remove(AccessToken.ENVIRONMENT_VARIABLE);
    process = builder.start();
    requests = new DataOutputStream(process.getOutputStream());
    Thread reader = new Thread(this::readResponses, "executor-responses");
    reader.setDaemon(true);
    reader.start();
  }

  boolean isAlive() {
    return !ended;
  }

  int getCampaignCount() {
    return sentRoundCounts.size();
  }

  /** Returns the child's maximum heap size. Throws as {@link #executeRun} does. */
  long awaitHeapBytes(Duration timeout) throws IOException, InterruptedException {
    return awaitResponse(heapBytes, timeout, "its start");
  }

  /**
   * Throws {@link IOException} if the process ends first, or after ending it when {@code timeout}
   * passes.
   */
  RunResult executeRun(CampaignCache.Entry campaign, RunTask task, Duration timeout)
      throws IOException, InterruptedException {
    long requestId = requestCount.incrementAndGet();
    CompletableFuture<RunResult> response = new CompletableFuture<>();
    pending.put(requestId, response);
    try {
      synchronized (this) {
        if (isAlive()) {
          writer.execute(() -> sendRequest(requestId, campaign, task));
        } else {
          close();
        }
      }
      return awaitResponse(response, timeout, "the run");
    } finally {
      pending.remove(requestId);
    }
  }

  private <T> T awaitResponse(CompletableFuture<T> response, Duration timeout, String activity)
      throws IOException, InterruptedException {
    try {
      return response.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException exception) {
      close();
      throw new IOException(
          "the executor JVM did not finish " + activity + " within " + timeout.toSeconds() + " s",
          exception);
    } catch (ExecutionException exception) {
      throw new IOException(
          "the executor JVM ended during "
              + activity
              + " with exit status "
              + process.waitFor()
              + " (3 also means out of memory); see the worker's log",
          exception);
    }
  }

  private void sendRequest(long requestId, CampaignCache.Entry campaign, RunTask task) {
    Integer sentCount = sentRoundCounts.get(campaign.id());
    Messages.KeyDelta keys = campaign.getKeys(sentCount == null ? 0 : sentCount);
    sentRoundCounts.put(campaign.id(), keys.firstRoundIndex() + keys.rounds().size());
    try {
      ExecutorMain.writeFrame(
          requests,
          new ExecutorMain.Request(
              requestId, sentCount == null ? campaign.specification() : null, keys, task));
    } catch (IOException exception) {
      close();
    }
  }

  private void readResponses() {
    try (DataInputStream input = new DataInputStream(process.getInputStream())) {
      heapBytes.complete(input.readLong());
      while (true) {
        ExecutorMain.Response response = ExecutorMain.readFrame(input, ExecutorMain.Response.class);
        Optional.ofNullable(pending.get(response.id()))
            .ifPresent(future -> future.complete(response.result()));
      }
    } catch (IOException | IllegalArgumentException outputEnded) {
      close();
    }
  }

  @Override
  public synchronized void close() {
    ended = true;
    IOException failure = new IOException("the executor has ended");
    heapBytes.completeExceptionally(failure);
    pending.values().forEach(response -> response.completeExceptionally(failure));
    process.toHandle().destroyForcibly();
    writer.shutdown();
  }
}
