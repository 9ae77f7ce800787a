package io.crashpoint.server.load;

import io.crashpoint.launcher.AccessToken;
import io.crashpoint.model.linearizability.Operation;
import io.crashpoint.server.http.ApiClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs clients on fresh keys, each on its own thread. */
public final class LoadGenerator implements AutoCloseable {
  private static final Duration FINAL_READ_TIMEOUT = Duration.ofSeconds(60);

  private final List<LoadClient> clients = new ArrayList<>();
  private final List<Future<?>> tasks = new ArrayList<>();
  private final ExecutorService threads;
  private final long startNanos;
  private volatile boolean running = true;
  private @Nullable ExecutionException firstFailure;

  /** Starts {@code clientCount} clients. */
  public LoadGenerator(AccessToken token, List<String> urls, int clientCount, long seed) {
    threads = Executors.newFixedThreadPool(clientCount);
    String keyPrefix = "load/" + UUID.randomUUID().toString().substring(0, 13) + "/";
    SplittableRandom random = new SplittableRandom(seed);
    Map<String, @Nullable String> lastSeenValues = Collections.synchronizedMap(new HashMap<>());
    for (int clientId = 0; clientId < clientCount; clientId++) {
      clients.add(
          new LoadClient(
              new ApiClient(token), urls, keyPrefix, clientId, random.split(), lastSeenValues));
    }
    clients.get(0).warmUpClient();
    // Running clients would starve the creation of the other threads.
    CountDownLatch startSignal = new CountDownLatch(1);
    for (LoadClient client : clients) {
      tasks.add(
          threads.submit(
              () -> {
                startSignal.await();
                while (running) {
                  client.sendRandomRequest();
                }
                return null;
              }));
    }
    startNanos = System.nanoTime();
    startSignal.countDown();
  }

  /** Stops the load and returns its statistics. */
  public LoadStatistics measureLoad() throws InterruptedException {
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    return LoadStatistics.computeStatistics(stopLoad(), startNanos, duration);
  }

  private List<Operation> stopLoad() throws InterruptedException {
    running = false;
    waitForTasks();
    return collectHistory();
  }

  /**
   * Reads every key that the load used, and returns the whole history.
   *
   * @throws IllegalStateException if a client has failed; {@link #collectHistory} remains valid
   */
  public List<Operation> readAllKeys() throws InterruptedException {
    Queue<String> keys =
        new ConcurrentLinkedQueue<>(stopLoad().stream().map(Operation::key).distinct().toList());
    for (LoadClient client : clients) {
      tasks.add(
          threads.submit(
              () -> {
                for (String key = keys.poll(); key != null; key = keys.poll()) {
                  readUntilAnswered(client, key);
                }
                return null;
              }));
    }
    waitForTasks();
    requireNoFailure();
    return collectHistory();
  }

  /** Throws {@link IllegalStateException} if a client of the stopped load has failed. */
  public void requireNoFailure() {
    if (firstFailure != null) {
      throw new IllegalStateException(
          "a client failed: " + firstFailure.getMessage(), firstFailure);
    }
  }

  @Override
  public void close() {
    running = false;
    threads.shutdownNow();
  }

  private static void readUntilAnswered(LoadClient client, String key) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!client.readKey(key)) {
      if (System.nanoTime() - startNanos > FINAL_READ_TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "no node answered a final read within " + FINAL_READ_TIMEOUT.toSeconds() + " s");
      }
    }
  }

  private void waitForTasks() throws InterruptedException {
    for (Future<?> task : tasks) {
      try {
        task.get();
      } catch (ExecutionException exception) {
        firstFailure = Objects.requireNonNullElse(firstFailure, exception);
      }
    }
  }

  /** Returns the operations so far. The load must be stopped. */
  public List<Operation> collectHistory() {
    return clients.stream().flatMap(client -> client.getHistory().stream()).toList();
  }
}
