package io.crashpoint.fleet.worker;

import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.ledger.message.Completion;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.TaskKey;
import java.lang.management.ManagementFactory;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's tasks, from their leases to the ledger's answers. No task is prefetched: a thread that
 * finishes one asks for the next. So the ledger has a row for every task that starts.
 */
final class TaskPool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskPool.class);

  /**
   * While some threads are free, a request waits no longer, because it delays the results of the
   * others.
   */
  private static final long PARTLY_IDLE_WAIT_MILLIS = 100;

  private static final long IDLE_WAIT_MILLIS = 2_000;

  /** Nothing else reads the clock of a task that waits for its JVM, and a gap counts as a pause. */
  private static final long CLOCK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_BACKOFF_SECONDS = 10;
  private static final int MAX_OPEN_CAMPAIGN_COUNT = 4;

  /** How long a JVM that was started for other system properties is kept, to repay its warm-up. */
  private static final long PIN_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Starts with "PID@HOST", by which an operator finds the worker. */
  private final String workerId =
      "%.80s/%016x"
          .formatted(ManagementFactory.getRuntimeMXBean().getName(), new SecureRandom().nextLong());

  private final IsolatedExecutor executor;
  private final Spool spool;
  private final Consumer<Acknowledgement> acknowledgements;
  private final BooleanSupplier stopRequested;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<TaskKey, RunningTask> tasks = new LinkedHashMap<>();

  private final RevisionFile revisionFile;

  /** Least recently used first. */
  private final Set<String> openCampaignIds = new LinkedHashSet<>();

  /** By campaign, the longest execution of a task that has ended since the last request. */
  private final Map<String, Long> executedMillis = new HashMap<>();

  private Set<String> runningCampaignIds = Set.of();

  private long sequence;
  private boolean connected;
  private boolean receivedLease = true;

  private int consecutiveFailureCount;
  private long backoffEndNanos = System.nanoTime();
  private Map<String, String> newestProperties = Map.of();
  private long pinEndNanos = System.nanoTime();

  TaskPool(
      IsolatedExecutor executor,
      Spool spool,
      RevisionFile revisionFile,
      Consumer<Acknowledgement> acknowledgements,
      BooleanSupplier stopRequested) {
    this.executor = executor;
    this.spool = spool;
    this.revisionFile = revisionFile;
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
                    .map(
                        completion ->
                            new Exchange.HeldTask(
                                completion.lease(), "", 0, Exchange.HeldTask.ALL_RUNS)))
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
        createReports(),
        System.nanoTime() - pinEndNanos < 0 ? newestProperties : null,
        leaving);
  }

  /** After an outage, the ledger may be a backup in which a stopped campaign is still running. */
  private Map<String, Exchange.CampaignReport> createReports() {
    tasks.values().forEach(this::recordExecutedTime);
    Map<String, Exchange.CampaignReport> reports = new HashMap<>();
    revisionFile
        .getRevisions()
        .forEach(
            (id, revision) -> {
              if (!connected || runningCampaignIds.contains(id)) {
                reports.put(
                    id,
                    new Exchange.CampaignReport(
                        revision,
                        openCampaignIds.contains(id),
                        executedMillis.getOrDefault(id, 0L)));
              }
            });
    executedMillis.clear();
    return reports;
  }

  private void recordExecutedTime(RunningTask task) {
    executedMillis.merge(task.lease.campaignId(), task.getExecutedMillis(), Math::max);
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

  synchronized void applyResponse(Exchange.Request request, Exchange.Response response) {
    connected = true;
    receivedLease = !response.leases().isEmpty();
    updateRevisions(request, response);
    List<ExecutedTask> sent = spool.listTasks();
    for (int index = 0; index < response.outcomes().size(); index++) {
      acknowledgements.accept(
          sent.get(index).createAcknowledgement(response.outcomes().get(index)));
      spool.removeTask(sent.get(index).getKey());
    }
    findTasks(response.stoppedTasks()).forEach(RunningTask::requestStop);
    findTasks(response.cancelledTasks()).forEach(RunningTask::cancelTask);
    findTasks(response.overdueTasks()).forEach(RunningTask::markOverdue);
    for (Exchange.HeldTask held : request.heldTasks()) {
      findTasks(List.of(held.lease().getKey())).forEach(task -> task.allowRuns(held.maxRunCount()));
    }
    for (Lease lease : response.leases()) {
      if (tasks.size() >= getThreadCount()) {
        // The task needs more of the heap.
        tasks.values().stream()
            .filter(task -> task.lease.isPreemptible() && !task.stopRequest.isDone())
            .findFirst()
            .ifPresent(RunningTask::requestStop);
      }
      startTask(lease, response);
    }
    tasks.values().forEach(task -> updateServedTime(task, response));
    closeUnusedCampaigns();
  }

  private static void updateServedTime(RunningTask task, Exchange.Response response) {
    task.servedMillis =
        response.servedMillis().getOrDefault(task.lease.campaignId(), task.servedMillis);
  }

  private Stream<RunningTask> findTasks(List<TaskKey> keys) {
    return keys.stream().map(tasks::get).filter(Objects::nonNull);
  }

  /** Replaces only a revision that the ledger has checked, which it does for those in a request. */
  private void updateRevisions(Exchange.Request request, Exchange.Response response) {
    runningCampaignIds = response.revisions().keySet();
    response
        .revisions()
        .forEach(
            (id, revision) -> {
              if (request.campaigns().containsKey(id)
                  || !revisionFile.getRevisions().containsKey(id)) {
                revisionFile.setRevision(id, revision);
              }
            });
    if (!response.outcomes().isEmpty()) {
      revisionFile.saveRevisions();
    }
  }

  private void closeUnusedCampaigns() {
    for (String campaignId : List.copyOf(openCampaignIds)) {
      if ((!runningCampaignIds.contains(campaignId)
              || openCampaignIds.size() > MAX_OPEN_CAMPAIGN_COUNT)
          && tasks.keySet().stream().noneMatch(key -> key.campaignId().equals(campaignId))) {
        openCampaignIds.remove(campaignId);
        executor.closeCampaign(campaignId);
      }
    }
  }

  /** Turns a result that cannot be delivered into a failure, so that it blocks no heartbeat. */
  synchronized void discardResult(TaskKey key, String message) {
    spool.discardResult(key, message);
  }

  synchronized void recordLostContact() {
    connected = false;
    executedMillis.clear();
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
      TimeUnit.NANOSECONDS.timedWait(
          this, Math.min(CLOCK_INTERVAL_NANOS, deadlineNanos - System.nanoTime()));
      tasks.values().forEach(RunningTask::updateClock);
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
  private void startTask(Lease lease, Exchange.Response response) {
    RunningTask task = new RunningTask(lease);
    updateServedTime(task, response);
    if (response.stoppedTasks().contains(lease.getKey())) {
      task.requestStop();
    }
    if (!spool.containsTask(lease.getKey()) && tasks.putIfAbsent(lease.getKey(), task) == null) {
      if (!lease.systemProperties().equals(newestProperties)) {
        newestProperties = lease.systemProperties();
        pinEndNanos = System.nanoTime() + PIN_NANOS;
      }
      openCampaignIds.remove(lease.campaignId());
      openCampaignIds.add(lease.campaignId());
      threads.execute(
          () -> {
            try {
              finishTask(task, executor.executeTask(task));
            } catch (InterruptedException exception) {
              Thread.currentThread().interrupt();
            }
          });
    }
  }

  private synchronized void finishTask(RunningTask task, ExecutedTask executed) {
    Completion.Failure failure = executed.completion().failure();
    if (failure == null) {
      consecutiveFailureCount = 0;
      recordExecutedTime(task);
    } else {
      LOG.warn(
          "{} failed in the step '{}': {}",
          executed.getKey(),
          failure.lastStep(),
          failure.message());
      // A broken worker is always free, and would otherwise delay many tasks.
      backoffEndNanos =
          System.nanoTime()
              + TimeUnit.SECONDS.toNanos(Math.min(MAX_BACKOFF_SECONDS, consecutiveFailureCount++));
    }
    tasks.remove(executed.getKey());
    spool.addTask(executed);
    notifyAll();
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
