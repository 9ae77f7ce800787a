package io.crashpoint.fleet.coordinator;

import io.crashpoint.fleet.protocol.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.ToIntFunction;

/**
 * Leases batches for all waiting workers with one statement for each campaign, idle workers first.
 */
final class LeaseDispatcher implements AutoCloseable {
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long POLL_MILLIS = 20;

  private record Request(
      int batchCount,
      int idleCount,
      long deadlineNanos,
      List<Messages.Assignment> assignments,
      CompletableFuture<List<Messages.Assignment>> response) {}

  private final PlanCache plans;
  private final BlockingQueue<Request> arrivals = new LinkedBlockingQueue<>();
  private final List<Request> waiting = new ArrayList<>();
  private final BackgroundLoop loop;

  LeaseDispatcher(PlanCache plans) {
    this.plans = plans;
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
      for (CampaignPlan plan : plans.listPlans()) {
        int batchCount = countMissing(Request::batchCount);
        if (batchCount > 0) {
          Iterator<Messages.Assignment> leased =
              plan.leaseAssignments(batchCount, countMissing(Request::idleCount)).iterator();
          distributeAssignments(leased, Request::idleCount);
          distributeAssignments(leased, Request::batchCount);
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

  private int countMissing(ToIntFunction<Request> limit) {
    return waiting.stream()
        .mapToInt(request -> Math.max(0, limit.applyAsInt(request) - request.assignments().size()))
        .sum();
  }

  private void distributeAssignments(
      Iterator<Messages.Assignment> leased, ToIntFunction<Request> limit) {
    for (Request request : waiting) {
      while (leased.hasNext() && request.assignments().size() < limit.applyAsInt(request)) {
        request.assignments().add(leased.next());
      }
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
