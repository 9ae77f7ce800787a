package io.crashpoint.fleet.worker;

import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Lease;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Executes tasks in a child JVM that it replaces when it ends. A task waits until the heap has room
 * for it. The memory holds one such JVM, so a task with other system properties waits for all
 * running ones, and then replaces it.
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

  private final Semaphore heapPermits = new Semaphore(HEAP_PERMIT_COUNT);

  /** Fair, so that small tasks do not starve one that needs the whole heap or another JVM. */
  private final Lock startLock = new ReentrantLock(true);

  private Map<String, String> systemProperties = Map.of();

  private ExecutorProcess process;
  private int closedCampaignCount;
  private volatile boolean replacementDue;
  private boolean closed;

  IsolatedExecutor(WorkerSettings settings, CampaignTransfers transfers, Path temporaryDirectory)
      throws IOException, InterruptedException {
    this.settings = settings;
    this.transfers = transfers;
    this.temporaryDirectory = temporaryDirectory;
    process = new ExecutorProcess(settings.jvmOptions(), settings, transfers, temporaryDirectory);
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
    reserveHeap(task.lease, permitCount);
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
        finish.completion().withCpuMillis(finish.cpuMillis()),
        startedAtMillis,
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        finish.cpuMillis());
  }

  /** Acquires {@code permitCount}, but first ends a JVM that must not execute {@code lease}. */
  private void reserveHeap(Lease lease, int permitCount) throws InterruptedException {
    startLock.lockInterruptibly();
    try {
      if (needsNewProcess(lease)) {
        heapPermits.acquire(HEAP_PERMIT_COUNT);
        endProcess(lease.systemProperties());
        heapPermits.release(HEAP_PERMIT_COUNT);
      }
      heapPermits.acquire(permitCount);
    } finally {
      startLock.unlock();
    }
  }

  /** The attempt that decides whether a run is an error must not inherit another task's memory. */
  private synchronized boolean needsNewProcess(Lease lease) {
    return replacementDue
        || lease.heapBytes() == Lease.WHOLE_HEAP
        || !systemProperties.equals(lease.systemProperties());
  }

  private synchronized void endProcess(Map<String, String> nextProperties) {
    process.close();
    systemProperties = nextProperties;
    replacementDue = false;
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
      List<String> jvmOptions = new ArrayList<>(settings.jvmOptions());
      systemProperties.forEach((name, value) -> jvmOptions.add("-D" + name + "=" + value));
      process = new ExecutorProcess(jvmOptions, settings, transfers, temporaryDirectory);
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
