package io.crashpoint.fleet.worker;

import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.RequestTooLargeException;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.message.Exchange;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges results for tasks with the coordinators, one request at a time. */
public final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** After a stop request, the time that running tasks get. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(12);

  private static final long DRAIN_POLL_MILLIS = 500;

  private final WorkerSettings settings;
  private final CoordinatorClient client;
  private long nextLogNanos = System.nanoTime();

  private Worker(WorkerSettings settings, CoordinatorClient client) {
    this.settings = settings;
    this.client = client;
  }

  /**
   * Works in the first numbered subdirectory that no other worker has locked. Calls {@code
   * onFirstContact} when a coordinator first answers. Once {@code stopRequested} holds, it stops or
   * finishes its tasks, sends their results, releases the leases of the rest and returns.
   *
   * @throws IllegalArgumentException if every coordinator refuses its token or checker build
   */
  public static void runWorker(
      WorkerSettings settings,
      CoordinatorClient client,
      Runnable onFirstContact,
      BooleanSupplier stopRequested)
      throws IOException, InterruptedException {
    for (int index = 0; ; index++) {
      Path directory =
          PrivateDirectories.createDirectory(settings.directory().resolve(Integer.toString(index)));
      try (FileChannel lock =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        if (lock.tryLock() != null) {
          new Worker(settings, client).runUntilStopped(directory, onFirstContact, stopRequested);
          return;
        }
      }
    }
  }

  private void runUntilStopped(
      Path directory, Runnable onFirstContact, BooleanSupplier stopRequested)
      throws IOException, InterruptedException {
    Spool spool = new Spool(directory.resolve("spool").resolve(client.getCheckerId()));
    try (IsolatedExecutor executor =
            new IsolatedExecutor(
                settings,
                new CampaignTransfers(client, directory.resolve("artifacts")),
                directory.resolve("tmp"));
        TaskPool pool =
            new TaskPool(
                executor,
                spool,
                new RevisionFile(directory.resolve("revisions")),
                this::logAcknowledgement,
                stopRequested)) {
      boolean contacted = false;
      while (!stopRequested.getAsBoolean()) {
        Exchange.Response response = exchangeTasks(pool, false);
        if (response != null) {
          if (!contacted) {
            contacted = true;
            onFirstContact.run();
          }
          pool.waitUntilRequestIsDue(response.heartbeatMillis());
        }
      }
      pool.stopSeriesTasks();
      long startNanos = System.nanoTime();
      while (pool.countTasks() > 0 && System.nanoTime() - startNanos < DRAIN_TIMEOUT.toNanos()) {
        pool.waitUntilRequestIsDue(DRAIN_POLL_MILLIS);
        exchangeTasks(pool, false);
      }
      exchangeTasks(pool, true);
      if (pool.countTasks() > 0) {
        LOG.warn(
            "leaving with {} tasks that are unfinished, or whose results stay in the spool",
            pool.countTasks());
      }
    }
  }

  /** Returns null, after a random delay, if no coordinator answers. */
  private Exchange.@Nullable Response exchangeTasks(TaskPool pool, boolean leaving)
      throws InterruptedException {
    Exchange.Request request = pool.createRequest(leaving);
    long startNanos = System.nanoTime();
    try {
      Exchange.Response response = client.exchangeTasks(request);
      logExchange(request, startNanos, true);
      pool.applyResponse(request, response);
      client.probeCoordinators();
      return response;
    } catch (IOException exception) {
      logExchange(request, startNanos, false);
      if (exception instanceof RequestTooLargeException && request.completions().size() == 1) {
        pool.discardResult(
            request.completions().get(0).lease().getKey(), String.valueOf(exception.getMessage()));
      }
      pool.recordLostContact();
      logFailure(exception);
      Thread.sleep(ThreadLocalRandom.current().nextInt(50, 300));
      return null;
    } finally {
      flushTimingLog();
    }
  }

  private void logExchange(Exchange.Request request, long startNanos, boolean answered) {
    settings
        .timingLog()
        .recordEvent(
            TimingLog.Event.EXCHANGE,
            Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
            request.completions().size(),
            request.freeThreadCount(),
            request.waitMillis(),
            answered);
  }

  private void flushTimingLog() {
    try {
      settings.timingLog().flushEvents();
    } catch (IOException exception) {
      logFailure(exception);
    }
  }

  private void logAcknowledgement(Acknowledgement acknowledgement) {
    Path file = settings.acknowledgementLog();
    try {
      if (file != null) {
        acknowledgement.appendLine(file);
      }
    } catch (IOException exception) {
      logFailure(exception);
    }
  }

  private void logFailure(Exception exception) {
    if (System.nanoTime() - nextLogNanos >= 0) {
      LOG.warn("{}", exception.toString());
      nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
    }
  }
}
