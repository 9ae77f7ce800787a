package io.crashpoint.fleet.coordinator;

import io.crashpoint.ledger.Exchange;
import io.crashpoint.ledger.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Collects the exchanges of this coordinator's workers, and answers them in cycles of the
 * scheduler.
 */
final class Dispatcher implements AutoCloseable {
  private static final int MAX_CYCLE_REQUEST_COUNT = 2_000;
  private static final int MAX_CYCLE_COMPLETION_COUNT = 500;
  private static final long MAX_WAIT_MILLIS = 3_000;
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * The delays after which a cycle serves heartbeats, and finds what another coordinator has
   * changed.
   */
  private static final long BUSY_POLL_MILLIS = 40;

  private static final long IDLE_POLL_MILLIS = 200;

  private record Pending(
      Exchange.Request request,
      long deadlineNanos,
      CompletableFuture<Exchange.Response> response) {}

  private final Scheduler scheduler;
  private final BlockingQueue<Pending> arrivals = new LinkedBlockingQueue<>();
  private final List<Pending> waiting = new ArrayList<>();
  private final Semaphore cycleRequests = new Semaphore(0);
  private final BackgroundLoop loop;
  private final AtomicLong endedCycleCount = new AtomicLong();
  private volatile int campaignCount;
  private volatile int workerCount;
  private volatile long lastCommitNanos = System.nanoTime();

  Dispatcher(Scheduler scheduler) {
    this.scheduler = scheduler;
    loop = new BackgroundLoop("dispatcher", 0, this::runCycle);
  }

  /** The future completes only after a durable commit. */
  CompletableFuture<Exchange.Response> submitRequest(Exchange.Request request) {
    long waitMillis =
        request.completions().isEmpty() ? Math.min(MAX_WAIT_MILLIS, request.waitMillis()) : 0;
    Pending pending =
        new Pending(
            request,
            System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis),
            new CompletableFuture<>());
    arrivals.add(pending);
    if (!request.completions().isEmpty() || (request.freeThreadCount() > 0 && waitMillis == 0)) {
      requestCycle();
    }
    return pending.response();
  }

  void requestCycle() {
    cycleRequests.release();
  }

  /** Every cycle writes, so this is false for a ledger that answers reads but cannot commit. */
  boolean isCommitting() {
    return System.nanoTime() - lastCommitNanos < COMMIT_TIMEOUT_NANOS;
  }

  /** Returns the number of cycles that have committed or failed. */
  long getEndedCycleCount() {
    return endedCycleCount.get();
  }

  StackTraceElement[] getStackTrace() {
    return loop.getStackTrace();
  }

  int getCampaignCount() {
    return campaignCount;
  }

  int getWorkerCount() {
    return workerCount;
  }

  private void runCycle() throws InterruptedException {
    boolean unusedRequested =
        cycleRequests.tryAcquire(
            campaignCount > 0 ? BUSY_POLL_MILLIS : IDLE_POLL_MILLIS, TimeUnit.MILLISECONDS);
    cycleRequests.drainPermits();
    List<Pending> served = takeArrivals();
    List<Exchange.Request> newRequests = served.stream().map(Pending::request).toList();
    List<Exchange.Request> waitingRequests = waiting.stream().map(Pending::request).toList();
    served.addAll(waiting);
    waiting.clear();
    Scheduler.Cycle cycle;
    try {
      cycle = scheduler.runCycle(newRequests, waitingRequests);
    } catch (RuntimeException | OutOfMemoryError exception) {
      // Those that queued behind the failure would wait as long again; their workers will retry.
      arrivals.drainTo(served);
      served.forEach(pending -> pending.response().completeExceptionally(exception));
      throw exception;
    } finally {
      endedCycleCount.incrementAndGet();
    }
    lastCommitNanos = System.nanoTime();
    campaignCount = cycle.campaignCount();
    workerCount = cycle.workerCount();
    for (int index = 0; index < served.size(); index++) {
      Pending pending = served.get(index);
      Exchange.Response response = cycle.responses().get(index);
      if (response.leases().isEmpty()
          && response.stoppedTasks().isEmpty()
          && response.cancelledTasks().isEmpty()
          && System.nanoTime() - pending.deadlineNanos() < 0) {
        waiting.add(pending);
      } else {
        pending.response().complete(response);
      }
    }
  }

  private List<Pending> takeArrivals() {
    List<Pending> taken = new ArrayList<>();
    int completionCount = 0;
    while (!arrivals.isEmpty()) {
      if (taken.size() >= MAX_CYCLE_REQUEST_COUNT
          || completionCount >= MAX_CYCLE_COMPLETION_COUNT) {
        requestCycle();
        break;
      }
      completionCount += arrivals.element().request().completions().size();
      taken.add(arrivals.remove());
    }
    return taken;
  }

  @Override
  public void close() {
    loop.close();
  }
}
