package io.crashpoint.fleet.worker;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.launcher.PrivateDirectories;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.Completion;
import io.crashpoint.model.Verdict;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leases batches and executes them. One more batch is always prefetched, so that a round trip idles
 * no core, and results are sent apart from leases, so that a slow commit idles none.
 */
public final class Worker {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final long CONTACT_INTERVAL_MILLIS = 1_000;
  private static final long LOG_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** Bounds memory while the ledger is unavailable: a minute of the shortest batches. */
  private static final int MAX_UNSENT_BATCHES_PER_THREAD = 600;

  /** After a stop request, the time that the batches in progress get. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(12);

  private final String id = UUID.randomUUID().toString();
  private final WorkerSettings settings;
  private final CoordinatorClient client;
  private final BooleanSupplier stopRequested;
  private final Path spoolDirectory;
  private final Path artifactDirectory;
  private final CampaignCache campaigns;

  /** The leased batches that have no results, each with the thread count of its campaign. */
  private final Map<Batch, Integer> leasedBatches = new ConcurrentHashMap<>();

  private final Semaphore completionSignals = new Semaphore(0);
  private volatile long nextLogNanos = System.nanoTime();

  private Worker(
      WorkerSettings settings,
      CoordinatorClient client,
      BooleanSupplier stopRequested,
      Path directory)
      throws IOException {
    this.settings = settings;
    this.client = client;
    this.stopRequested = stopRequested;
    spoolDirectory = directory.resolve("spool").resolve(client.getCheckerId());
    artifactDirectory = Files.createDirectories(directory.resolve("artifacts"));
    campaigns = new CampaignCache(client, artifactDirectory);
  }

  /**
   * Works in the first numbered subdirectory that no other worker has locked. Calls {@code
   * onFirstContact} when a coordinator first answers. Once {@code stopRequested} holds, it finishes
   * the batches in progress, releases the leases of the others, sends its results and returns.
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
          new Worker(settings, client, stopRequested, directory).runUntilStopped(onFirstContact);
          return;
        }
      }
    }
  }

  private void runUntilStopped(Runnable onFirstContact) throws IOException, InterruptedException {
    ExecutorService pool = Executors.newFixedThreadPool(settings.threadCount());
    try (IsolatedExecutor executor = new IsolatedExecutor(settings, artifactDirectory);
        ResultSender sender =
            new ResultSender(
                client,
                new Spool(spoolDirectory),
                settings.acknowledgementLog(),
                this::logFailure)) {
      boolean contacted = false;
      while (!stopRequested.getAsBoolean()) {
        try {
          completionSignals.drainPermits();
          Messages.LeaseRequest request = createLeaseRequest(sender, contacted);
          Messages.LeaseResponse response = client.leaseBatches(request);
          if (!contacted) {
            contacted = true;
            onFirstContact.run();
          }
          startBatches(response, executor, sender, pool);
          waitForCapacity(request, response);
        } catch (IOException exception) {
          logFailure(exception);
          Thread.sleep(ThreadLocalRandom.current().nextInt(50, 500));
        }
      }
      pool.shutdown();
      if (!pool.awaitTermination(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
        pool.shutdownNow();
      }
      releaseLeases();
      sender.waitUntilSent();
      if (sender.getBatchCount() > 0) {
        LOG.warn("{} unacknowledged batches stay in {}", sender.getBatchCount(), spoolDirectory);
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

  private int countFreeSlots() {
    int threadCount = getThreadCount();
    return Math.max(0, threadCount + 1 + threadCount / 4 - leasedBatches.size());
  }

  private Messages.LeaseRequest createLeaseRequest(ResultSender sender, boolean mayWait) {
    boolean full = sender.getBatchCount() >= MAX_UNSENT_BATCHES_PER_THREAD * settings.threadCount();
    int batchCount = full ? 0 : Math.min(Messages.MAX_BATCH_COUNT, countFreeSlots());
    int idleCount = Math.min(batchCount, Math.max(0, getThreadCount() - leasedBatches.size()));
    String campaignId = leasedBatches.keySet().stream().map(Batch::campaignId).findAny().orElse("");
    return new Messages.LeaseRequest(
        id, campaignId, batchCount, idleCount, mayWait, campaigns.getRoundCounts());
  }

  private void waitForCapacity(Messages.LeaseRequest request, Messages.LeaseResponse response)
      throws InterruptedException {
    if (request.batchCount() == 0 || countFreeSlots() == 0) {
      boolean unusedSignalled =
          completionSignals.tryAcquire(CONTACT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } else if (response.assignments().isEmpty()) {
      // This coordinator may still be rebuilding its plans, or have no access to the ledger.
      client.switchCoordinator();
      Thread.sleep(10);
    }
  }

  private void startBatches(
      Messages.LeaseResponse response,
      IsolatedExecutor executor,
      ResultSender sender,
      Executor pool)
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
        pool.execute(() -> executeBatch(assignment, campaign, executor, sender));
      }
    }
  }

  /** A batch that a stop request skips or interrupts stays in {@link #leasedBatches}. */
  private void executeBatch(
      Messages.Assignment assignment,
      CampaignCache.Entry campaign,
      IsolatedExecutor executor,
      ResultSender sender) {
    if (stopRequested.getAsBoolean()) {
      return;
    }
    try {
      long startedAtMillis = System.currentTimeMillis();
      long startNanos = System.nanoTime();
      List<RunResult> results = new ArrayList<>();
      for (RunTask task : assignment.tasks()) {
        RunResult result = executor.executeRun(campaign, task);
        if (result.verdict() == Verdict.ERROR && stopRequested.getAsBoolean()) {
          // The signal may have reached the executor JVM too, which says nothing about the run.
          return;
        }
        results.add(result);
      }
      sender.addBatch(
          new ExecutedBatch(
              Completion.packResults(assignment.batch(), results),
              startedAtMillis,
              Duration.ofNanos(System.nanoTime() - startNanos).toMillis()));
      leasedBatches.remove(assignment.batch());
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException exception) {
      leasedBatches.remove(assignment.batch());
      throw exception;
    } finally {
      completionSignals.release();
    }
  }

  /** If the request fails, the leases expire instead. */
  private void releaseLeases() throws InterruptedException {
    try {
      client.releaseBatches(
          new Messages.Departure(
              id, leasedBatches.keySet().stream().limit(Messages.MAX_BATCH_COUNT).toList()));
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
