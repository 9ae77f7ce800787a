package io.crashpoint.fleet.worker;

import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.Lease;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Executes tasks in a child JVM that it replaces when it ends. A task waits until the heap has room
 * for it.
 */
final class IsolatedExecutor implements AutoCloseable {
  /**
   * A target may leave threads and classes behind, so a JVM that has closed this many campaigns is
   * replaced.
   */
  private static final int MAX_CLOSED_CAMPAIGN_COUNT = 32;

  /** The permits that stand for the whole heap. */
  private static final int HEAP_PERMIT_COUNT = 1 << 30;

  private final WorkerSettings settings;
  private final CampaignTransfers transfers;
  private final Path temporaryDirectory;
  private final long heapBytes;
  private final String checkerId;

  /** Fair, so that small tasks do not starve one that needs the whole heap. */
  private final Semaphore heapPermits = new Semaphore(HEAP_PERMIT_COUNT, true);

  private ExecutorProcess process;
  private int closedCampaignCount;
  private volatile boolean replacementDue;
  private boolean closed;

  IsolatedExecutor(WorkerSettings settings, CampaignTransfers transfers, Path temporaryDirectory)
      throws IOException, InterruptedException {
    this.settings = settings;
    this.transfers = transfers;
    this.temporaryDirectory = temporaryDirectory;
    process = new ExecutorProcess(settings.jvmOptions(), transfers, temporaryDirectory);
    ExecutorMessage.Ready ready = process.waitUntilReady();
    heapBytes = ready.usableHeapBytes();
    checkerId = ready.checkerId();
    try {
      MemoryBudget.checkHeap(ready.heapBytes());
    } catch (IllegalArgumentException exception) {
      process.close();
      throw exception;
    }
  }

  /** Returns how many tasks like that of {@code lease} execute at once. */
  int getThreadCount(Lease lease) {
    return (int)
        Math.max(1, Math.min(settings.threadCount(), heapBytes / Math.max(1, lease.heapBytes())));
  }

  ExecutedTask executeTask(RunningTask task) throws InterruptedException {
    int permitCount = HEAP_PERMIT_COUNT / getThreadCount(task.lease);
    if (replacementDue) {
      endProcessWhenIdle();
    }
    heapPermits.acquire(permitCount);
    long startedAtMillis = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    try {
      ExecutorProcess current = getProcess();
      if (!current.waitUntilReady().checkerId().equals(checkerId)) {
        throw new IOException("Crashpoint's jars have changed; restart the worker");
      }
      current.executeTask(task, settings.runTimeout());
    } catch (IOException | UncheckedIOException exception) {
      task.failTask(Completion.Cause.WORKER, "cannot start the executor JVM: " + exception);
    } finally {
      heapPermits.release(permitCount);
    }
    ExecutorMessage.Finish finish = task.finish.join();
    Completion.Failure failure = finish.completion().failure();
    if (failure != null && failure.cause() == Completion.Cause.WORKER) {
      replacementDue = true;
    }
    return new ExecutedTask(
        finish.completion(),
        startedAtMillis,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        finish.cpuMillis());
  }

  /** Waits for the running tasks, and lets no other start meanwhile. */
  private void endProcessWhenIdle() throws InterruptedException {
    heapPermits.acquire(HEAP_PERMIT_COUNT);
    synchronized (this) {
      if (replacementDue) {
        process.close();
      }
    }
    heapPermits.release(HEAP_PERMIT_COUNT);
  }

  /** No task of {@code campaignId} may be running. */
  synchronized void closeCampaign(String campaignId) {
    process.sendMessage(new ExecutorMessage.Close(campaignId));
    transfers.closeCampaign(campaignId);
    if (++closedCampaignCount >= MAX_CLOSED_CAMPAIGN_COUNT) {
      replacementDue = true;
    }
  }

  private synchronized ExecutorProcess getProcess() throws IOException, InterruptedException {
    if (closed) {
      throw new InterruptedException("the worker is stopping");
    }
    if (!process.isAlive()) {
      process = new ExecutorProcess(settings.jvmOptions(), transfers, temporaryDirectory);
      closedCampaignCount = 0;
      replacementDue = false;
    }
    return process;
  }

  @Override
  public synchronized void close() {
    closed = true;
    process.close();
  }
}
