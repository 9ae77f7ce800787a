package io.crashpoint.fleet.coordinator;

import io.crashpoint.fleet.protocol.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leases batches for all waiting workers with one statement for each campaign, idle workers first.
 * While the ledger fails or is slow, it leases from each campaign's {@link BatchReserve}.
 */
final class LeaseDispatcher implements AutoCloseable {
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long POLL_MILLIS = 20;

  private static final Logger LOG = LoggerFactory.getLogger(LeaseDispatcher.class);

  /** About one batch, which a worker has in reserve. A loaded ledger often takes half as long. */
  private static final long LEDGER_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Longer than a failover. Afterwards the other coordinators have probably leased the reserve. */
  private static final long MAX_OUTAGE_NANOS = Duration.ofSeconds(60).toNanos();

  private record Request(
      int batchCount,
      int idleCount,
      long deadlineNanos,
      List<Messages.Assignment> assignments,
      CompletableFuture<List<Messages.Assignment>> response) {}

  private final PlanCache plans;
  private final BlockingQueue<Request> arrivals = new LinkedBlockingQueue<>();
  private final List<Request> waiting = new ArrayList<>();
  private final FleetMembers members;
  private final ExecutorService ledgerThread = Executors.newSingleThreadExecutor();

  /** The batches that the ledger has leased and no request has taken. */
  private final Queue<Messages.Assignment> leased = new ConcurrentLinkedQueue<>();

  private final BackgroundLoop loop;
  private @Nullable Future<?> ledgerCall;
  private boolean ledgerAvailable = true;
  private long outageStartNanos;

  LeaseDispatcher(PlanCache plans, FleetMembers members) {
    this.plans = plans;
    this.members = members;
    loop = new BackgroundLoop("lease", POLL_MILLIS, this::dispatchBatches);
  }

  /** The future always completes normally, with no batch if the ledger fails. */
  CompletableFuture<List<Messages.Assignment>> requestBatches(
      int batchCount, int idleCount, boolean mayWait) {
    if (batchCount == 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    Request request =
        new Request(
            batchCount,
            idleCount,
            System.nanoTime() + (mayWait ? MAX_WAIT_NANOS : 0),
            new ArrayList<>(),
            new CompletableFuture<>());
    arrivals.add(request);
    return request.response();
  }

  private boolean dispatchBatches() throws InterruptedException {
    if (waiting.isEmpty()) {
      waiting.add(arrivals.take());
    }
    arrivals.drainTo(waiting);
    try {
      distributeAssignments();
      callLedger();
      distributeAssignments();
      if (!ledgerAvailable && System.nanoTime() - outageStartNanos < MAX_OUTAGE_NANOS) {
        for (CampaignPlan plan : plans.listPlans()) {
          leased.addAll(
              plan.leaseFromReserve(countMissing(Request::batchCount), members.getRank()));
          distributeAssignments();
        }
      }
    } finally {
      waiting.removeIf(
          request ->
              (!request.assignments().isEmpty() || System.nanoTime() - request.deadlineNanos() >= 0)
                  && request.response().complete(request.assignments()));
    }
    return waiting.isEmpty();
  }

  /** Keeps one call in progress, and waits for it only while the ledger is available. */
  private void callLedger() throws InterruptedException {
    if (ledgerCall == null) {
      int batchCount = countMissing(Request::batchCount);
      int idleCount = countMissing(Request::idleCount);
      if (batchCount == 0) {
        return;
      }
      ledgerCall = ledgerThread.submit(() -> leaseFromLedger(batchCount, idleCount));
    }
    try {
      ledgerCall.get(ledgerAvailable ? LEDGER_TIMEOUT_NANOS : 0, TimeUnit.NANOSECONDS);
      ledgerCall = null;
      ledgerAvailable = true;
    } catch (ExecutionException | TimeoutException exception) {
      if (exception instanceof ExecutionException) {
        ledgerCall = null;
      }
      if (ledgerAvailable) {
        LOG.warn("leasing without the ledger: {}", exception.toString());
        ledgerAvailable = false;
        outageStartNanos = System.nanoTime();
      }
    }
  }

  private void leaseFromLedger(int batchCount, int idleCount) {
    int leasedCount = 0;
    for (CampaignPlan plan : plans.listPlans()) {
      if (leasedCount < batchCount) {
        List<Messages.Assignment> assignments =
            plan.leaseAssignments(batchCount - leasedCount, Math.max(0, idleCount - leasedCount));
        leased.addAll(assignments);
        leasedCount += assignments.size();
      }
    }
  }

  private int countMissing(ToIntFunction<Request> limit) {
    return waiting.stream()
        .mapToInt(request -> Math.max(0, limit.applyAsInt(request) - request.assignments().size()))
        .sum();
  }

  private void distributeAssignments() {
    fillRequests(Request::idleCount);
    fillRequests(Request::batchCount);
  }

  private void fillRequests(ToIntFunction<Request> limit) {
    for (Request request : waiting) {
      while (!leased.isEmpty() && request.assignments().size() < limit.applyAsInt(request)) {
        request.assignments().add(leased.remove());
      }
    }
  }

  @Override
  public void close() {
    loop.close();
    ledgerThread.shutdownNow();
  }
}
