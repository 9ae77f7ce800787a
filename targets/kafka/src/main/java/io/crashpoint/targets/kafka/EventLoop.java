package io.crashpoint.targets.kafka;

import io.crashpoint.target.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.raft.ExpirationService;
import org.apache.kafka.raft.RaftMessage;
import org.apache.kafka.raft.RaftMessageQueue;

/**
 * Stands for Kafka's I/O thread and expiration thread. The client passes its wait time to the
 * message queue; this queue returns at once, and sets a timer instead.
 */
final class EventLoop implements RaftMessageQueue, ExpirationService {
  private final NodeEnvironment environment;
  private final Runnable pollClient;
  private final Queue<QueueEntry> messages = new ArrayDeque<>();
  private final Queue<Expiration> expirations =
      new PriorityQueue<>(Comparator.comparingLong(Expiration::deadlineMillis));
  private long timerDeadlineMillis = Long.MAX_VALUE;
  private long waitMillis;
  private boolean pollRequested;
  private boolean active;

  private record Entry(RaftMessage message, CompletableFuture<RaftMessage> future)
      implements QueueEntry {}

  private record Expiration(long deadlineMillis, CompletableFuture<?> future) {}

  EventLoop(NodeEnvironment environment, Runnable pollClient) {
    this.environment = environment;
    this.pollClient = pollClient;
  }

  /** Runs {@code action}, and then polls the client until it would block. */
  void runAndPoll(Runnable action) {
    active = true;
    action.run();
    do {
      pollRequested = false;
      pollClient.run();
    } while (pollRequested);
    active = false;
    long nowMillis = environment.getTimeMillis();
    long deadlineMillis =
        Math.max(nowMillis + 1, Math.min(nowMillis + waitMillis, expireFutures(nowMillis)));
    // One timer is enough while deadlines only move later, as they do with every fetch.
    if (deadlineMillis < timerDeadlineMillis) {
      timerDeadlineMillis = deadlineMillis;
      environment
          .getProtocolExecutor()
          .schedule(() -> onTimer(deadlineMillis), deadlineMillis - nowMillis);
    }
  }

  private void onTimer(long deadlineMillis) {
    if (deadlineMillis == timerDeadlineMillis) {
      runAndPoll(() -> timerDeadlineMillis = Long.MAX_VALUE);
    }
  }

  /** Fails the futures that are due, and returns the deadline of the next. */
  private long expireFutures(long nowMillis) {
    for (Expiration next; (next = expirations.peek()) != null; ) {
      if (!next.future.isDone() && next.deadlineMillis > nowMillis) {
        return next.deadlineMillis;
      }
      if (!expirations.remove().future.isDone()) {
        next.future.completeExceptionally(new TimeoutException("the wait time has passed"));
      }
    }
    return Long.MAX_VALUE;
  }

  @Override
  public <T> CompletableFuture<T> failAfter(long timeoutMillis) {
    CompletableFuture<T> future = new CompletableFuture<>();
    expirations.add(new Expiration(environment.getTimeMillis() + timeoutMillis, future));
    return future;
  }

  @Override
  public Optional<QueueEntry> poll(long timeoutMillis) {
    waitMillis = timeoutMillis;
    pollRequested |= !messages.isEmpty();
    return Optional.ofNullable(messages.poll());
  }

  @Override
  public CompletionStage<RaftMessage> add(RaftMessage message) {
    Entry entry = new Entry(message, new CompletableFuture<>());
    messages.add(entry);
    wakeup();
    return entry.future;
  }

  @Override
  public boolean isEmpty() {
    return messages.isEmpty();
  }

  @Override
  public void wakeup() {
    pollRequested = true;
    if (!active) {
      active = true;
      environment.getProtocolExecutor().execute(() -> runAndPoll(() -> {}));
    }
  }
}
