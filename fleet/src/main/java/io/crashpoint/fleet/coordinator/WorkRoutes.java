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
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.lang.ref.SoftReference;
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
import java.util.concurrent.atomic.AtomicBoolean;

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
  private final AtomicBoolean contacted = new AtomicBoolean();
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
    dispatcher = new LeaseDispatcher(plans);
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
    if (contacted.getAndSet(false)) {
      ledger.campaigns().recordWorkerContact();
    }
    return false;
  }

  void exchangeBatches(Context context) {
    contacted.set(true);
    byte[] body = context.bodyAsBytes();
    Messages.ExchangeRequest request = Codec.decodeValue(body, Messages.ExchangeRequest.class);
    if (request.completed().size() > Messages.MAX_BATCH_COUNT
        || request.batchCount() > Messages.MAX_BATCH_COUNT
        || request.idleCount() < 0
        || request.idleCount() > request.batchCount()) {
      throw new IllegalArgumentException(
          "an exchange completes and leases at most "
              + Messages.MAX_BATCH_COUNT
              + " batches, and idleCount is from 0 to batchCount");
    }
    List<Completion> completions =
        request.completed().stream()
            .map(completed -> Completion.packResults(completed.batch(), completed.results()))
            .toList();
    int permitCount = Math.max(MIN_EXCHANGE_KIB, body.length >> 10);
    if (!capacity.tryAcquire(permitCount)) {
      throw new ServiceUnavailableResponse("too many exchanges are in progress");
    }
    Timer.Sample sample = Timer.start();
    CompletableFuture<Messages.ExchangeResponse> response =
        committer
            .commitCompletions(completions)
            .thenCompose(
                outcomes -> {
                  recordOutcomes(completions, outcomes, sample);
                  return dispatcher
                      .requestBatches(request.batchCount(), request.idleCount(), request.mayWait())
                      .thenApply(
                          assignments ->
                              new Messages.ExchangeResponse(
                                  outcomes, assignments, collectKeys(request, assignments)));
                })
            .whenComplete((value, failure) -> capacity.release(permitCount));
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

  private void recordOutcomes(
      List<Completion> completions, List<CompletionOutcome> outcomes, Timer.Sample sample) {
    for (int index = 0; index < outcomes.size(); index++) {
      metrics
          .counter("crashpoint.results", "outcome", ValueType.formatName(outcomes.get(index)))
          .increment(completions.get(index).batch().runCount());
    }
    if (!outcomes.isEmpty()) {
      sample.stop(commitTimer);
    }
  }

  private List<Messages.KeyDelta> collectKeys(
      Messages.ExchangeRequest request, List<Messages.Assignment> assignments) {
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
