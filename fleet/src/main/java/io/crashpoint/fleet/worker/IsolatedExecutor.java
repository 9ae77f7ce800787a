package io.crashpoint.fleet.worker;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.model.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks in a child JVM that it replaces when it ends. A JVM that ends takes all its runs with
 * it, so each is tried once more alone; only a run that fails alone gets an error result. Runs wait
 * until the heap has room for them.
 */
final class IsolatedExecutor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IsolatedExecutor.class);

  /** A child never unloads a campaign, so it is replaced when it holds more than this many. */
  private static final int MAX_CAMPAIGN_COUNT = 2 * CampaignCache.MAX_ENTRY_COUNT;

  /** The permits that stand for the whole heap. */
  private static final int HEAP_PERMIT_COUNT = 1 << 30;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

  private final WorkerSettings settings;
  private final Path artifactDirectory;
  private final long heapBytes;

  /** Fair, so that small runs do not starve one that needs the whole heap. */
  private final Semaphore heapPermits = new Semaphore(HEAP_PERMIT_COUNT, true);

  private ExecutorProcess process;
  private boolean closed;

  IsolatedExecutor(WorkerSettings settings, Path artifactDirectory)
      throws IOException, InterruptedException {
    this.settings = settings;
    this.artifactDirectory = artifactDirectory;
    process = new ExecutorProcess(settings.jvmOptions(), artifactDirectory);
    heapBytes = process.awaitHeapBytes(START_TIMEOUT);
  }

  /** Returns how many runs of {@code campaign} execute at once. */
  int getThreadCount(CampaignCache.Entry campaign) {
    return campaign.heapEstimate().limitThreadCount(settings.threadCount(), heapBytes);
  }

  RunResult executeRun(CampaignCache.Entry campaign, RunTask task) throws InterruptedException {
    RunResult result = attemptRun(campaign, task, HEAP_PERMIT_COUNT / getThreadCount(campaign));
    return result.verdict() == Verdict.ERROR
        ? attemptRun(campaign, task, HEAP_PERMIT_COUNT)
        : result;
  }

  private RunResult attemptRun(CampaignCache.Entry campaign, RunTask task, int permitCount)
      throws InterruptedException {
    heapPermits.acquire(permitCount);
    try {
      return getProcess().executeRun(campaign, task, settings.runTimeout());
    } catch (IOException exception) {
      String seed = campaign.specification().formatSeed(task.schedule());
      LOG.warn(
          "run {} of campaign {} with seed {}: {}",
          task.runId(),
          campaign.id(),
          seed,
          exception.getMessage());
      return RunResult.createError(task.runId(), seed, String.valueOf(exception.getMessage()));
    } finally {
      heapPermits.release(permitCount);
    }
  }

  private synchronized ExecutorProcess getProcess() throws IOException, InterruptedException {
    if (closed) {
      throw new InterruptedException("the worker is stopping");
    }
    if (!process.isAlive() || process.getCampaignCount() > MAX_CAMPAIGN_COUNT) {
      process.close();
      process = new ExecutorProcess(settings.jvmOptions(), artifactDirectory);
    }
    return process;
  }

  @Override
  public synchronized void close() {
    closed = true;
    process.close();
  }
}
