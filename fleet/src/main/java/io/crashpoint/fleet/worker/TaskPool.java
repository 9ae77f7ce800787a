package io.crashpoint.fleet.worker;

import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.Exchange;
import io.crashpoint.ledger.Lease;
import io.crashpoint.ledger.TaskKey;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's tasks, from their leases to the ledger's answers. No task is prefetched: a thread that
 * finishes one asks for the next, and continues its series by itself if no answer comes.
 */
final class TaskPool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskPool.class);

  /** How long a free thread waits for the ledger before it continues its series. */
  private static final long LEASE_TIMEOUT_MILLIS = 1_000;

  /**
   * While some threads are free, a request waits no longer, because it delays the results of the
   * others.
   */
  private static final long PARTLY_IDLE_WAIT_MILLIS = 100;

  private static final long IDLE_WAIT_MILLIS = 2_000;
  private static final int MAX_BACKOFF_SECONDS = 10;
  private static final int MAX_OPEN_CAMPAIGN_COUNT = 4;

  private final String workerId = UUID.randomUUID().toString();
  private final IsolatedExecutor executor;
  private final Spool spool;
  private final Consumer<Acknowledgement> acknowledgements;
  private final BooleanSupplier stopRequested;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<TaskKey, RunningTask> tasks = new LinkedHashMap<>();

  /** The revision of each open campaign, least recently used first. */
  private final Map<String, Long> revisions = new LinkedHashMap<>();

  private long sequence;
  private boolean connected;
  private boolean receivedLease = true;
  private @Nullable Lease nextInSeries;
  private long seriesDeadlineNanos;
  private int consecutiveFailureCount;
  private long backoffEndNanos = System.nanoTime();

  TaskPool(
      IsolatedExecutor executor,
      Spool spool,
      Consumer<Acknowledgement> acknowledgements,
      BooleanSupplier stopRequested) {
    this.executor = executor;
    this.spool = spool;
    this.acknowledgements = acknowledgements;
    this.stopRequested = stopRequested;
  }

  synchronized Exchange.Request createRequest(boolean leaving) {
    List<Completion> completions =
        spool.listTasks().stream().map(ExecutedTask::completion).toList();
    // After a failure, one completion finds out as well as many whether the ledger is back.
    int sentCount = Math.min(connected ? Integer.MAX_VALUE : 1, spool.countSendableTasks());
    List<Exchange.HeldTask> heldTasks =
        Stream.concat(
                tasks.values().stream().map(RunningTask::describeTask),
                completions.stream()
                    .skip(sentCount)
                    .map(completion -> new Exchange.HeldTask(completion.lease(), "")))
            .toList();
    int freeCount = countFreeThreads();
    long waitMillis = tasks.isEmpty() ? IDLE_WAIT_MILLIS : PARTLY_IDLE_WAIT_MILLIS;
    return new Exchange.Request(
        workerId,
        ++sequence,
        completions.subList(0, sentCount),
        heldTasks,
        freeCount,
        freeCount == 0 || receivedLease ? 0 : waitMillis,
        revisions,
        leaving);
  }

  /** An idle worker has one thread, because the next campaign may have memory for no more. */
  private int getThreadCount() {
    return tasks.values().stream()
        .mapToInt(task -> executor.getThreadCount(task.lease))
        .min()
        .orElse(1);
  }

  private int countFreeThreads() {
    return stopRequested.getAsBoolean() || System.nanoTime() - backoffEndNanos < 0
        ? 0
        : Math.max(0, getThreadCount() - tasks.size());
  }

  synchronized void applyResponse(Exchange.Response response)
      throws IOException, InterruptedException {
    connected = true;
    receivedLease = !response.leases().isEmpty();
    List<ExecutedTask> sent = spool.listTasks();
    for (int index = 0; index < response.outcomes().size(); index++) {
      acknowledgements.accept(
          sent.get(index).createAcknowledgement(response.outcomes().get(index)));
      spool.removeTask(sent.get(index).getKey());
    }
    response.stoppedTasks().stream()
        .map(tasks::get)
        .filter(Objects::nonNull)
        .forEach(RunningTask::requestStop);
    response.cancelledTasks().stream()
        .map(tasks::get)
        .filter(Objects::nonNull)
        .forEach(RunningTask::cancelTask);
    for (Lease lease : response.leases()) {
      if (tasks.size() >= getThreadCount()) {
        // The answer was late, or the task needs more of the heap.
        tasks.values().stream()
            .filter(task -> task.lease.isPreemptible() && !task.stopRequest.isDone())
            .findFirst()
            .ifPresent(RunningTask::requestStop);
      }
      startTask(lease);
    }
    Exchange.CampaignNotice series =
        nextInSeries == null ? null : response.campaigns().get(nextInSeries.campaignId());
    seriesDeadlineNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(series == null ? 0 : series.seriesMillis());
    notifyAll();
    updateCampaigns(response.campaigns());
  }

  private void updateCampaigns(Map<String, Exchange.CampaignNotice> notices)
      throws IOException, InterruptedException {
    notices.forEach((campaignId, notice) -> revisions.replace(campaignId, notice.revision()));
    for (String campaignId : List.copyOf(revisions.keySet())) {
      if ((!notices.containsKey(campaignId) || revisions.size() > MAX_OPEN_CAMPAIGN_COUNT)
          && tasks.keySet().stream().noneMatch(key -> key.campaignId().equals(campaignId))) {
        revisions.remove(campaignId);
        executor.closeCampaign(campaignId, tasks.isEmpty());
      }
    }
  }

  /** Lets free threads continue their series at once, until the next response. */
  synchronized void recordLostContact() {
    connected = false;
    notifyAll();
  }

  /**
   * Returns once the next request is due: when there is a result or a free thread, or after {@code
   * heartbeatMillis}.
   */
  synchronized void waitUntilRequestIsDue(long heartbeatMillis) throws InterruptedException {
    waitUntil(() -> spool.countSendableTasks() > 0 || countFreeThreads() > 0, heartbeatMillis);
  }

  private synchronized void waitUntil(BooleanSupplier condition, long timeoutMillis)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  synchronized void stopSeriesTasks() {
    tasks.values().stream()
        .filter(task -> task.lease.isPreemptible())
        .forEach(RunningTask::requestStop);
  }

  /** Returns the number of tasks that are running or unanswered. */
  synchronized int countTasks() {
    return tasks.size() + spool.listTasks().size();
  }

  /** A task that this worker still has from an expired lease is not started again. */
  private void startTask(Lease lease) {
    RunningTask task = new RunningTask(lease);
    if (!spool.containsTask(lease.getKey()) && tasks.putIfAbsent(lease.getKey(), task) == null) {
      revisions.put(
          lease.campaignId(), Objects.requireNonNullElse(revisions.remove(lease.campaignId()), 0L));
      if (lease.isPreemptible()) {
        nextInSeries = lease.continueSeries();
      }
      threads.execute(
          () -> {
            try {
              finishTask(executor.executeTask(task));
            } catch (InterruptedException exception) {
              Thread.currentThread().interrupt();
            }
          });
    }
  }

  private synchronized void finishTask(ExecutedTask executed) throws InterruptedException {
    Completion.Failure failure = executed.completion().failure();
    if (failure == null) {
      consecutiveFailureCount = 0;
    } else {
      LOG.warn(
          "{} failed in the step '{}': {}",
          executed.getKey(),
          failure.lastStep(),
          failure.message());
      // A broken worker is always free, and would otherwise use up the attempts of many tasks.
      backoffEndNanos =
          System.nanoTime()
              + TimeUnit.SECONDS.toNanos(Math.min(MAX_BACKOFF_SECONDS, consecutiveFailureCount++));
    }
    tasks.remove(executed.getKey());
    spool.addTask(executed);
    notifyAll();
    waitUntil(() -> !connected || !spool.containsTask(executed.getKey()), LEASE_TIMEOUT_MILLIS);
    if (spool.containsTask(executed.getKey())
        && countFreeThreads() > 0
        && nextInSeries != null
        && System.nanoTime() - seriesDeadlineNanos < 0) {
      startTask(nextInSeries);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
