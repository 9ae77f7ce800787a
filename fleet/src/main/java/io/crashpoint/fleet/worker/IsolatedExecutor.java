package io.crashpoint.fleet.worker;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.model.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks in a child JVM that it replaces when it ends. A JVM that ends takes all its runs with
 * it, so each is tried once more alone; only a run that fails alone gets an error result.
 */
final class IsolatedExecutor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IsolatedExecutor.class);

  /** A child never unloads a campaign, so it is replaced when it holds more than this many. */
  private static final int MAX_CAMPAIGN_COUNT = 2 * CampaignCache.MAX_ENTRY_COUNT;

  private final WorkerSettings settings;
  private final Path artifactDirectory;
  private final ReadWriteLock exclusion = new ReentrantReadWriteLock();
  private ExecutorProcess process;
  private boolean closed;

  IsolatedExecutor(WorkerSettings settings, Path artifactDirectory) throws IOException {
    this.settings = settings;
    this.artifactDirectory = artifactDirectory;
    process = new ExecutorProcess(settings.jvmOptions(), artifactDirectory);
  }

  RunResult executeRun(CampaignCache.Entry campaign, RunTask task) throws InterruptedException {
    RunResult result = attemptRun(campaign, task, exclusion.readLock());
    return result.verdict() == Verdict.ERROR
        ? attemptRun(campaign, task, exclusion.writeLock())
        : result;
  }

  private RunResult attemptRun(CampaignCache.Entry campaign, RunTask task, Lock lock)
      throws InterruptedException {
    lock.lockInterruptibly();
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
      lock.unlock();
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
