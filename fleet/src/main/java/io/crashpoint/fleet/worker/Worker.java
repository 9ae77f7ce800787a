package io.crashpoint.fleet.worker;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.CompletionOutcome;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leases batches and returns their results. One thread talks to coordinators while the others
 * execute, and one more batch is always prefetched, so that a round trip idles no core.
 */
public final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final long CONTACT_INTERVAL_MILLIS = 1_000;
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MAX_COMPLETED_BATCH_COUNT = 32;

  private final WorkerSettings settings;
  private final CoordinatorClient client;
  private final Spool spool;
  private final Path artifactDirectory;
  private final CampaignCache campaigns;

  /** The leased batches, each with the thread count of its campaign. */
  private final Map<Batch, Integer> leasedBatches = new ConcurrentHashMap<>();

  private final Queue<ExecutedBatch> unacknowledgedBatches = new LinkedBlockingQueue<>();
  private final Semaphore completionSignals = new Semaphore(0);
  private long nextLogNanos = System.nanoTime();

  private Worker(WorkerSettings settings, CoordinatorClient client, Path directory)
      throws IOException {
    this.settings = settings;
    this.client = client;
    spool = new Spool(directory.resolve("spool").resolve(client.getCheckerId()));
    artifactDirectory = Files.createDirectories(directory.resolve("artifacts"));
    campaigns = new CampaignCache(client, artifactDirectory);
    unacknowledgedBatches.addAll(spool.loadBatches());
  }

  /**
   * Works until it is interrupted, in the first numbered subdirectory that no other worker has
   * locked. Calls {@code onFirstContact} when a coordinator first answers.
   *
   * @throws IllegalArgumentException if every coordinator refuses its token or checker build
   */
  public static void runWorker(
      WorkerSettings settings, CoordinatorClient client, Runnable onFirstContact)
      throws IOException, InterruptedException {
    for (int index = 0; ; index++) {
      Path directory =
          PrivateDirectories.createDirectory(settings.directory().resolve(Integer.toString(index)));
      try (FileChannel lock =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        if (lock.tryLock() != null) {
          new Worker(settings, client, directory).runExchangeLoop(onFirstContact);
        }
      }
    }
  }

  private void runExchangeLoop(Runnable onFirstContact) throws IOException, InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(settings.threadCount());
    try (IsolatedExecutor executor = new IsolatedExecutor(settings, artifactDirectory)) {
      boolean contacted = false;
      while (true) {
        try {
          completionSignals.drainPermits();
          boolean idle = leasedBatches.isEmpty();
          Messages.ExchangeResponse response = exchangeBatches(idle && contacted);
          if (!contacted) {
            contacted = true;
            onFirstContact.run();
          }
          startBatches(response, executor, pool);
          if (idle && response.assignments().isEmpty()) {
            // This coordinator may still be rebuilding its plans from the ledger.
            client.switchCoordinator();
            Thread.sleep(10);
          } else if (unacknowledgedBatches.isEmpty()) {
            boolean unusedSignalled =
                completionSignals.tryAcquire(
                    leasedBatches.size() < getThreadCount() ? 50 : CONTACT_INTERVAL_MILLIS,
                    TimeUnit.MILLISECONDS);
          }
        } catch (IOException exception) {
          logFailure(exception);
          Thread.sleep(ThreadLocalRandom.current().nextInt(50, 500));
        }
      }
    } finally {
      pool.shutdownNow();
    }
  }

  /**
   * An idle worker leases for one thread, because the next campaign may have memory for no more.
   */
  private int getThreadCount() {
    return leasedBatches.values().stream().min(Integer::compare).orElse(1);
  }

  private Messages.ExchangeResponse exchangeBatches(boolean mayWait)
      throws IOException, InterruptedException {
    int heldCount = leasedBatches.size();
    List<ExecutedBatch> sent =
        unacknowledgedBatches.stream().limit(MAX_COMPLETED_BATCH_COUNT).toList();
    int threadCount = getThreadCount();
    int capacity = threadCount + 1 + threadCount / 4;
    int batchCount = Math.min(Messages.MAX_BATCH_COUNT, Math.max(0, capacity - heldCount));
    int idleCount = Math.min(batchCount, Math.max(0, threadCount - heldCount));
    Messages.ExchangeResponse response =
        client.exchangeBatches(
            new Messages.ExchangeRequest(
                sent.stream().map(ExecutedBatch::completed).toList(),
                batchCount,
                idleCount,
                mayWait && sent.size() == unacknowledgedBatches.size(),
                campaigns.getRoundCounts()));
    for (CompletionOutcome outcome : response.outcomes()) {
      ExecutedBatch executed = unacknowledgedBatches.remove();
      if (settings.acknowledgementLog() != null) {
        try {
          Acknowledgement.createEntry(
                  executed.completed(),
                  outcome,
                  executed.startedAtMillis(),
                  executed.elapsedMillis())
              .appendLine(settings.acknowledgementLog());
        } catch (IOException exception) {
          logFailure(exception);
        }
      }
      spool.deleteBatch(executed.getBatch());
    }
    return response;
  }

  private void startBatches(
      Messages.ExchangeResponse response, IsolatedExecutor executor, Executor pool)
      throws IOException, InterruptedException {
    for (Messages.Assignment assignment : response.assignments()) {
      CampaignCache.Entry campaign;
      try {
        campaign = campaigns.prepareBatch(assignment.batch(), response.keyDeltas());
      } catch (IllegalArgumentException campaignDeleted) {
        throw new IOException(campaignDeleted);
      }
      if (leasedBatches.putIfAbsent(assignment.batch(), executor.getThreadCount(campaign))
          == null) {
        pool.execute(() -> executeBatch(assignment, campaign, executor));
      }
    }
  }

  private void executeBatch(
      Messages.Assignment assignment, CampaignCache.Entry campaign, IsolatedExecutor executor) {
    try {
      long startedAtMillis = System.currentTimeMillis();
      long startNanos = System.nanoTime();
      List<RunResult> results = new ArrayList<>();
      for (RunTask task : assignment.tasks()) {
        results.add(executor.executeRun(campaign, task));
      }
      ExecutedBatch executed =
          new ExecutedBatch(
              new Messages.BatchResults(assignment.batch(), results),
              startedAtMillis,
              Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      spool.saveBatch(executed);
      unacknowledgedBatches.add(executed);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    } finally {
      leasedBatches.remove(assignment.batch());
      completionSignals.release();
    }
  }

  private void logFailure(IOException exception) {
    if (System.nanoTime() - nextLogNanos >= 0) {
      LOG.warn("{}", exception.toString());
      nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
    }
  }
}
