package io.crashpoint.fleet.coordinator;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.crashpoint.ledger.Scheduler;
import io.crashpoint.ledger.message.Exchange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Collects the exchanges of this coordinator's workers, and answers them in cycles of the
 * scheduler.
 */
final class Dispatcher implements AutoCloseable {
  private static final int MAX_CYCLE_REQUEST_COUNT = 2_000;
  private static final int MAX_CYCLE_COMPLETION_COUNT = 1_000;
  private static final long MAX_WAIT_MILLIS = 2_000;
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * The delays after which a cycle serves heartbeats, and finds what another coordinator has
   * changed.
   */
  private static final long BUSY_POLL_MILLIS = 40;

  private static final long IDLE_POLL_MILLIS = 200;

  private record Pending(
      Exchange.Request request,
      long arrivalNanos,
      long deadlineNanos,
      CompletableFuture<Exchange.Response> response) {}

  private final Scheduler scheduler;
  private final Replication replication;
  private final BlockingQueue<Pending> arrivals = new LinkedBlockingQueue<>();
  private final List<Pending> waiting = new ArrayList<>();

  /** The newest request of each worker, until that worker has collected the answer or is gone. */
  private final Map<String, Pending> pendingByWorker =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofSeconds(15))
          .<String, Pending>build()
          .asMap();

  private final Semaphore cycleRequests = new Semaphore(0);
  private final BackgroundLoop loop;
  private final AtomicLong endedCycleCount = new AtomicLong();
  private volatile int campaignCount;
  private volatile int workerCount;
  private volatile long lastCommitNanos = System.nanoTime();
  private volatile boolean lastCycleFailed;
  private volatile long delayNanos;
  private long lastCycleNanos;

  Dispatcher(Scheduler scheduler, Replication replication) {
    this.replication = replication;
    this.scheduler = scheduler;
    loop = new BackgroundLoop("dispatcher", 0, this::runCycle);
  }

  /** Returns the answer to {@code request} if it repeats one that {@link #submitRequest} has. */
  @Nullable CompletableFuture<Exchange.Response> findResponse(Exchange.Request request) {
    Pending pending = pendingByWorker.get(request.workerId());
    return pending != null && pending.request().sequence() == request.sequence()
        ? pending.response()
        : null;
  }

  /** Forgets {@code request}, whose worker gets its answer. */
  void removeRequest(Exchange.Request request) {
    pendingByWorker.computeIfPresent(
        request.workerId(),
        (workerId, pending) -> pending.request().sequence() == request.sequence() ? null : pending);
  }

  /** A worker waits only for its newest request, so no cycle need serve the other. */
  private static Pending cancelOlder(Pending first, Pending second) {
    boolean firstIsNewer = first.request().sequence() > second.request().sequence();
    (firstIsNewer ? second : first)
        .response()
        .completeExceptionally(
            new IllegalStateException("a newer request of this worker replaces this one"));
    return firstIsNewer ? first : second;
  }

  /** The future completes only after a durable commit. */
  CompletableFuture<Exchange.Response> submitRequest(Exchange.Request request) {
    long waitMillis =
        request.completions().isEmpty() ? Math.min(MAX_WAIT_MILLIS, request.waitMillis()) : 0;
    Pending pending =
        new Pending(
            request,
            System.nanoTime(),
            System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMillis),
            new CompletableFuture<>());
    pendingByWorker.merge(request.workerId(), pending, Dispatcher::cancelOlder);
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
    return !lastCycleFailed && System.nanoTime() - lastCommitNanos < COMMIT_TIMEOUT_NANOS;
  }

  /**
   * Returns the time from the arrival of the last cycle's oldest request to that cycle's commit, or
   * for how long the next commit is overdue if that is longer.
   */
  double getDelaySeconds() {
    long overdueNanos =
        System.nanoTime() - lastCommitNanos - TimeUnit.MILLISECONDS.toNanos(IDLE_POLL_MILLIS);
    return Math.max(delayNanos, overdueNanos) / 1e9;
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

  /** Returns 0 while no cycle commits, since no worker is served then. */
  int getWorkerCount() {
    return isCommitting() ? workerCount : 0;
  }

  private void runCycle() throws InterruptedException {
    boolean unusedRequested =
        cycleRequests.tryAcquire(
            campaignCount > 0 ? BUSY_POLL_MILLIS : IDLE_POLL_MILLIS, TimeUnit.MILLISECONDS);
    cycleRequests.drainPermits();
    long startNanos = System.nanoTime();
    List<Pending> served = takeArrivals();
    long queueNanos = served.isEmpty() ? 0 : Math.max(0, startNanos - served.get(0).arrivalNanos());
    waiting.removeIf(pending -> pending.response().isDone());
    List<Exchange.Request> newRequests = served.stream().map(Pending::request).toList();
    List<Exchange.Request> waitingRequests = waiting.stream().map(Pending::request).toList();
    served.addAll(waiting);
    waiting.clear();
    Scheduler.Cycle cycle;
    try {
      cycle =
          replication.runCycle(
              scheduler,
              new Scheduler.Batch(
                  newRequests,
                  waitingRequests,
                  TimeUnit.NANOSECONDS.toMillis(queueNanos + lastCycleNanos)));
    } catch (RuntimeException | OutOfMemoryError exception) {
      lastCycleFailed = true;
      // Those that queued behind the failure would wait as long again; their workers will retry.
      arrivals.drainTo(served);
      served.forEach(pending -> pending.response().completeExceptionally(exception));
      throw exception;
    } finally {
      endedCycleCount.incrementAndGet();
    }
    lastCommitNanos = System.nanoTime();
    lastCycleFailed = false;
    lastCycleNanos = lastCommitNanos - startNanos;
    delayNanos = queueNanos + lastCycleNanos;
    campaignCount = cycle.campaignCount();
    workerCount = cycle.workerCount();
    for (int index = 0; index < served.size(); index++) {
      Pending pending = served.get(index);
      Exchange.Response response = cycle.responses().get(index);
      if (response.isReplaceable() && System.nanoTime() - pending.deadlineNanos() < 0) {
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
      Pending pending = arrivals.remove();
      if (!pending.response().isDone()) {
        completionCount += pending.request().completions().size();
        taken.add(pending);
      }
    }
    return taken;
  }

  @Override
  public void close() {
    loop.close();
  }
}
