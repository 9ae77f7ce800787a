package io.crashpoint.fleet.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.message.Codec;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.TaskKey;
import io.javalin.http.Context;
import io.javalin.http.NotFoundResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** The requests of workers. */
final class WorkRoutes implements AutoCloseable {
  /** The back-pressure budget that even the smallest exchange uses. */
  static final int MIN_EXCHANGE_KIB = 16;

  /** An exchange without an answer by then is told to repeat, well before its client's timeout. */
  static final long PENDING_AFTER_MILLIS = 2_200;

  private static final long CACHED_ARTIFACT_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final int CACHED_SPECIFICATION_COUNT = 64;

  private final Ledger ledger;
  private final MeterRegistry metrics;
  private final Dispatcher dispatcher;
  private final Timer commitTimer;
  private final Semaphore capacity;
  private final ExecutorService responsePool = Executors.newFixedThreadPool(32);

  /**
   * All workers ask for the same values at once. One request loads each, and the others wait for
   * it.
   */
  private final Cache<String, byte @Nullable []> artifacts =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_ARTIFACT_BYTES)
          .weigher((String hash, byte[] content) -> content.length)
          .expireAfterAccess(Duration.ofMinutes(10))
          .build();

  private final Cache<String, byte[]> specifications =
      Caffeine.newBuilder().maximumSize(CACHED_SPECIFICATION_COUNT).build();

  /** An exchange that would exceed {@code maxPendingKib} of request bodies in progress gets 503. */
  WorkRoutes(Ledger ledger, Dispatcher dispatcher, MeterRegistry metrics, int maxPendingKib) {
    this.ledger = ledger;
    this.metrics = metrics;
    this.dispatcher = dispatcher;
    capacity = new Semaphore(maxPendingKib);
    // An alert on the increase of a counter misses its first event unless the series exists at 0.
    for (CompletionOutcome outcome : CompletionOutcome.values()) {
      getResultCounter(outcome);
    }
    commitTimer =
        Timer.builder("crashpoint.commit").publishPercentiles(0.5, 0.99).register(metrics);
    metrics.gauge("crashpoint.exchanges.delay.seconds", dispatcher, Dispatcher::getDelaySeconds);
    metrics.gauge("crashpoint.workers", dispatcher, Dispatcher::getWorkerCount);
    metrics.gauge("crashpoint.campaigns.running", dispatcher, Dispatcher::getCampaignCount);
    metrics.gauge(
        "crashpoint.exchanges.pending.bytes",
        capacity,
        free -> 1024.0 * (maxPendingKib - free.availablePermits()));
  }

  void exchangeTasks(Context context) {
    int bodyBytes =
        context.contentLength() < 0 ? CoordinatorClient.MAX_REQUEST_BYTES : context.contentLength();
    int permitCount = Math.max(MIN_EXCHANGE_KIB, bodyBytes >> 10);
    if (!capacity.tryAcquire(permitCount)) {
      throw new ServiceUnavailableResponse("too many exchanges are in progress");
    }
    Exchange.Request request = readRequest(context, permitCount);
    CompletableFuture<Exchange.Response> response = findOrSubmitRequest(request, permitCount);
    // Writing the response blocks on a slow worker, so it must not run on the dispatcher's thread.
    context.future(
        () ->
            response
                .copy()
                .orTimeout(PENDING_AFTER_MILLIS, TimeUnit.MILLISECONDS)
                .handleAsync(
                    (answer, failure) -> {
                      if (failure instanceof TimeoutException) {
                        return context.status(CoordinatorClient.PENDING_STATUS);
                      }
                      dispatcher.removeRequest(request);
                      return failure == null
                          ? context.result(Codec.encodeValue(answer))
                          : context.status(503).result(String.valueOf(failure.getMessage()));
                    },
                    responsePool));
  }

  /** Releases {@code permitCount} once this copy of {@code request} is no longer held. */
  private CompletableFuture<Exchange.Response> findOrSubmitRequest(
      Exchange.Request request, int permitCount) {
    CompletableFuture<Exchange.Response> earlier = dispatcher.findResponse(request);
    if (earlier != null) {
      capacity.release(permitCount);
      return earlier;
    }
    Timer.Sample sample = Timer.start();
    return dispatcher
        .submitRequest(request)
        .whenComplete(
            (response, failure) -> {
              capacity.release(permitCount);
              if (failure == null && !response.outcomes().isEmpty()) {
                sample.stop(commitTimer);
                response.outcomes().forEach(outcome -> getResultCounter(outcome).increment());
              }
            });
  }

  /** Releases {@code permitCount} if the body is incomplete or malformed. */
  private Exchange.Request readRequest(Context context, int permitCount) {
    Exchange.Request request = null;
    try {
      request = Codec.decodeRequest(context.bodyAsBytes(), Exchange.Request.class);
      return request;
    } finally {
      if (request == null) {
        capacity.release(permitCount);
      }
    }
  }

  private Counter getResultCounter(CompletionOutcome outcome) {
    return metrics.counter(
        "crashpoint.results", "outcome", outcome.name().toLowerCase(Locale.ROOT));
  }

  void sendSpecification(Context context) {
    context.result(
        specifications.get(
            context.pathParam("id"),
            id ->
                ledger
                    .campaigns()
                    .findSpecification(id)
                    .orElseThrow(() -> new NotFoundResponse("no campaign has the id " + id))));
  }

  void sendMergeInput(Context context) {
    TaskKey key = CampaignRoutes.readTaskKey(context);
    context.result(
        Codec.encodeValue(
            ledger
                .tasks()
                .findMergeInput(key)
                .orElseThrow(() -> new NotFoundResponse(key + " is not open"))));
  }

  void sendArtifact(Context context) {
    String hash = context.pathParam("hash");
    context.result(
        ledger
            .artifacts()
            .openArtifact(hash, this::loadArtifact)
            .orElseThrow(() -> new NotFoundResponse("no artifact has the hash " + hash)));
  }

  private Optional<byte[]> loadArtifact(String hash) {
    return Optional.ofNullable(
        artifacts.get(hash, key -> ledger.artifacts().findArtifact(key).orElse(null)));
  }

  @Override
  public void close() {
    responsePool.shutdown();
  }
}
