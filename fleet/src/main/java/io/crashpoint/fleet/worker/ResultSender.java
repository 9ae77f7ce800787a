package io.crashpoint.fleet.worker;

import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.CompletionOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends executed batches until the ledger has answered them, on a thread of its own. */
final class ResultSender implements AutoCloseable {
  private static final int MAX_SENT_BATCH_COUNT = 32;

  /** {@link #waitUntilSent} returns after this many consecutive failures. */
  private static final int MAX_FAILURE_COUNT = 16;

  private final CoordinatorClient client;
  private final Spool spool;
  private final @Nullable Path acknowledgementLog;
  private final Consumer<Exception> failureLog;
  private final Queue<ExecutedBatch> batches = new LinkedBlockingQueue<>();
  private final Semaphore arrivals = new Semaphore(0);
  private final AtomicInteger failureCount = new AtomicInteger();
  private final Thread thread = new Thread(this::runSendLoop, "results");

  ResultSender(
      CoordinatorClient client,
      Spool spool,
      @Nullable Path acknowledgementLog,
      Consumer<Exception> failureLog)
      throws IOException {
    this.client = client;
    this.spool = spool;
    this.acknowledgementLog = acknowledgementLog;
    this.failureLog = failureLog;
    batches.addAll(spool.loadBatches());
    thread.setDaemon(true);
    thread.start();
  }

  void addBatch(ExecutedBatch executed) {
    spool.saveBatch(executed);
    batches.add(executed);
    arrivals.release();
  }

  /** Returns the number of batches that the ledger has not answered. */
  int getBatchCount() {
    return batches.size();
  }

  /** Returns once every batch is answered, or if no coordinator accepts them. */
  void waitUntilSent() throws InterruptedException {
    failureCount.set(0);
    while (!batches.isEmpty() && failureCount.get() < MAX_FAILURE_COUNT) {
      Thread.sleep(10);
    }
  }

  private void runSendLoop() {
    try {
      while (true) {
        arrivals.drainPermits();
        if (batches.isEmpty()) {
          arrivals.acquire();
          continue;
        }
        try {
          sendBatches();
          failureCount.set(0);
        } catch (IOException | IllegalArgumentException exception) {
          // The lease loop gets the same refusal of the token or build, and ends the worker.
          failureLog.accept(exception);
          failureCount.incrementAndGet();
          Thread.sleep(ThreadLocalRandom.current().nextInt(50, 500));
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendBatches() throws IOException, InterruptedException {
    // After a failure, one batch finds out as well as many whether the ledger is back.
    List<Completion> sent =
        batches.stream()
            .limit(failureCount.get() > 0 ? 1 : MAX_SENT_BATCH_COUNT)
            .map(ExecutedBatch::completed)
            .toList();
    for (CompletionOutcome outcome : client.completeBatches(sent)) {
      ExecutedBatch executed = batches.element();
      if (acknowledgementLog != null) {
        try {
          Acknowledgement.createEntry(
                  executed.completed(),
                  outcome,
                  executed.startedAtMillis(),
                  executed.elapsedMillis())
              .appendLine(acknowledgementLog);
        } catch (IOException exception) {
          failureLog.accept(exception);
        }
      }
      spool.deleteBatch(executed.getBatch());
      batches.remove();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
