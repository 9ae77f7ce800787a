package io.crashpoint.fleet.coordinator;

import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.ledger.Codec;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.CompletionOutcome;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.scenario.step.ValueType;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** The requests of workers. */
final class WorkRoutes implements AutoCloseable {
  /** The back-pressure budget that even the smallest exchange uses. */
  static final int MIN_EXCHANGE_KIB = 64;

  private final Ledger ledger;
  private final MeterRegistry metrics;
  private final PlanCache plans;
  private final GroupCommitter committer;
  private final LeaseDispatcher dispatcher;
  private final Timer commitTimer;
  private final Semaphore capacity;
  private final FleetMembers members;
  private final BackgroundLoop maintenanceLoop;
  private final ExecutorService responsePool = Executors.newCachedThreadPool();

  /** A cold fleet asks for the same jars at once. They are immutable, and only cached softly. */
  private final Map<String, SoftReference<byte[]>> artifactCache = new HashMap<>();

  /** An exchange that would exceed {@code maxPendingKib} of request bodies in progress gets 503. */
  WorkRoutes(Ledger ledger, PlanCache plans, MeterRegistry metrics, int maxPendingKib) {
    this.ledger = ledger;
    this.metrics = metrics;
    this.plans = plans;
    capacity = new Semaphore(maxPendingKib);
    committer = new GroupCommitter(ledger.results());
    members = new FleetMembers(ledger);
    dispatcher = new LeaseDispatcher(plans, members);
    // An alert on the increase of a counter misses its first event unless the series exists at 0.
    for (CompletionOutcome outcome : CompletionOutcome.values()) {
      getResultCounter(outcome);
    }
    metrics.gauge("crashpoint.workers", members, FleetMembers::getWorkerCount);
    commitTimer =
        Timer.builder("crashpoint.commit").publishPercentiles(0.5, 0.99).register(metrics);
    metrics.gauge("crashpoint.campaigns.running", plans, cache -> cache.listPlans().size());
    metrics.gauge(
        "crashpoint.exchanges.pending.bytes",
        capacity,
        free -> 1024.0 * (maxPendingKib - free.availablePermits()));
    maintenanceLoop = new BackgroundLoop("maintenance", 1_000, this::maintainLedger);
  }

  private boolean maintainLedger() {
    ledger.database().abortStalledTransactions();
    members.saveContacts();
    return false;
  }

  void leaseBatches(Context context) {
    Messages.LeaseRequest request =
        Codec.decodeValue(context.bodyAsBytes(), Messages.LeaseRequest.class);
    checkBatchCount(request.batchCount());
    if (request.idleCount() < 0 || request.idleCount() > request.batchCount()) {
      throw new IllegalArgumentException(
          "idleCount is " + request.idleCount() + ", expected 0 to " + request.batchCount());
    }
    members.addContact(request.workerId(), request.campaignId());
    sendResponse(
        context,
        () ->
            dispatcher
                .requestBatches(request.batchCount(), request.idleCount(), request.mayWait())
                .thenApply(
                    assignments -> {
                      if (!assignments.isEmpty()) {
                        members.addContact(
                            request.workerId(), assignments.get(0).batch().campaignId());
                      }
                      return new Messages.LeaseResponse(
                          assignments, collectKeys(request, assignments));
                    }));
  }

  void completeBatches(Context context) {
    Completion[] batches = Codec.decodeValue(context.bodyAsBytes(), Completion[].class);
    checkBatchCount(batches.length);
    List<Completion> completions = Arrays.stream(batches).map(Completion::validateResults).toList();
    Timer.Sample sample = Timer.start();
    sendResponse(
        context,
        () ->
            committer
                .commitCompletions(completions)
                .thenApply(
                    outcomes -> {
                      sample.stop(commitTimer);
                      for (int index = 0; index < outcomes.size(); index++) {
                        getResultCounter(outcomes.get(index))
                            .increment(completions.get(index).batch().runCount());
                      }
                      return outcomes.toArray(CompletionOutcome[]::new);
                    }));
  }

  void releaseBatches(Context context) {
    Messages.Departure departure =
        Codec.decodeValue(context.bodyAsBytes(), Messages.Departure.class);
    checkBatchCount(departure.batches().size());
    ledger.queue().releaseBatches(departure.batches());
    members.removeWorker(departure.workerId());
  }

  private static void checkBatchCount(int batchCount) {
    if (batchCount > Messages.MAX_BATCH_COUNT) {
      throw new IllegalArgumentException(
          "the request names "
              + batchCount
              + " batches, expected at most "
              + Messages.MAX_BATCH_COUNT);
    }
  }

  /**
   * Answers with the value of {@code operation}, or with 503 if it fails or there is no capacity.
   */
  private <T> void sendResponse(Context context, Supplier<CompletableFuture<T>> operation) {
    int permitCount = Math.max(MIN_EXCHANGE_KIB, context.bodyAsBytes().length >> 10);
    if (!capacity.tryAcquire(permitCount)) {
      throw new ServiceUnavailableResponse("too many exchanges are in progress");
    }
    CompletableFuture<T> response =
        operation.get().whenComplete((value, failure) -> capacity.release(permitCount));
    // Writing the response blocks on a slow worker, so it must not run on the dispatcher's thread.
    context.future(
        () ->
            response.handleAsync(
                (value, failure) ->
                    failure == null
                        ? context.result(Codec.encodeValue(value))
                        : context.status(503).result(String.valueOf(failure.getMessage())),
                responsePool));
  }

  private Counter getResultCounter(CompletionOutcome outcome) {
    return metrics.counter("crashpoint.results", "outcome", ValueType.formatName(outcome));
  }

  private List<Messages.KeyDelta> collectKeys(
      Messages.LeaseRequest request, List<Messages.Assignment> assignments) {
    SortedMap<String, Integer> lastRounds = new TreeMap<>();
    assignments.forEach(
        assignment ->
            lastRounds.merge(
                assignment.batch().campaignId(), assignment.batch().roundIndex(), Math::max));
    return lastRounds.entrySet().stream()
        .flatMap(
            last ->
                plans
                    .findPlan(last.getKey())
                    .map(
                        plan ->
                            plan.getKeys(
                                request.knownRoundCounts().getOrDefault(last.getKey(), 0),
                                last.getValue() + 1))
                    .stream())
        .toList();
  }

  void sendKeys(Context context) {
    Messages.KeyDelta delta =
        plans
            .findPlan(context.pathParam("id"))
            .map(
                plan ->
                    plan.getKeys(Integer.parseInt(context.pathParam("round")), Integer.MAX_VALUE))
            .filter(keys -> !keys.rounds().isEmpty())
            .orElseThrow(
                () ->
                    new ServiceUnavailableResponse(
                        "this coordinator has not planned round " + context.pathParam("round")));
    context.result(Codec.encodeValue(delta));
  }

  void sendSpecification(Context context) {
    context.result(
        ledger
            .campaigns()
            .findSpecification(context.pathParam("id"))
            .orElseThrow(() -> new NotFoundResponse("no such campaign")));
  }

  void sendArtifact(Context context) {
    context.result(loadArtifact(context.pathParam("hash")));
  }

  private synchronized byte[] loadArtifact(String hash) {
    byte[] content =
        Optional.ofNullable(artifactCache.get(hash))
            .map(SoftReference::get)
            .or(() -> ledger.artifacts().findArtifact(hash))
            .orElseThrow(() -> new NotFoundResponse("no such artifact"));
    artifactCache.put(hash, new SoftReference<>(content));
    return content;
  }

  @Override
  public void close() {
    maintenanceLoop.close();
    dispatcher.close();
    committer.close();

    responsePool.shutdown();
  }
}
