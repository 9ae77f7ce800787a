package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Database;
import io.crashpoint.ledger.database.Transaction;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.TeamUsage;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Answers the requests of many workers in one transaction, a cycle. Each cycle holds the ledger's
 * lock, so all coordinators together act as one scheduler.
 *
 * <p>A row can be visible on a primary although no standby has it. Every cycle writes the clock, so
 * its commit waits until the standby has all that the cycle read.
 */
public final class Scheduler {
  /**
   * A build's clock advances by at most this between two cycles. So no lease expires because of an
   * outage of the store or of all coordinators, or because the database's clock jumps.
   */
  private static final long MAX_TICK_MILLIS = 2_000;

  /** Bounds how long a dead worker keeps its tasks under overload. */
  private static final long MAX_DELAY_MILLIS = 60_000;

  private static final long MIN_HEARTBEAT_MILLIS = 250;
  private static final long MAX_HEARTBEAT_MILLIS = 4_000;

  /**
   * The result of a cycle.
   *
   * @param responses those to the new requests, and then those to the waiting ones
   */
  public record Cycle(List<Exchange.Response> responses, int campaignCount, int workerCount) {}

  /**
   * The requests that one coordinator has collected.
   *
   * @param waitingRequests those that an earlier cycle has recorded, and that still ask for a task
   * @param delayMillis how long its requests wait for their answers. Every coordinator then waits
   *     longer for a silent worker, whose heartbeat may be among them.
   */
  public record Batch(
      List<Exchange.Request> newRequests,
      List<Exchange.Request> waitingRequests,
      long delayMillis) {}

  private record Tick(long clockMillis, long wallMillis, long delayMillis) {}

  private final Database database;
  private final String checkerId;

  /** Schedules the campaigns and workers of the Crashpoint build {@code checkerId}. */
  public Scheduler(Database database, String checkerId) {
    this.database = database;
    this.checkerId = checkerId;
  }

  /** Runs a {@link Batch} without a delay. */
  public Cycle runCycle(
      List<Exchange.Request> newRequests, List<Exchange.Request> waitingRequests) {
    return runCycle(new Batch(newRequests, waitingRequests, 0));
  }

  public Cycle runCycle(Batch batch) {
    return database.runLockedTransaction(
        transaction ->
            serveSessions(
                transaction,
                batch.newRequests().stream().map(WorkerSession::new).toList(),
                batch.waitingRequests().stream().map(WorkerSession::new).toList(),
                Math.min(batch.delayMillis(), MAX_DELAY_MILLIS)));
  }

  private Cycle serveSessions(
      Transaction transaction,
      List<WorkerSession> arrived,
      List<WorkerSession> waiting,
      long ownDelayMillis)
      throws SQLException {
    Tick tick =
        transaction
            .queryFirst(
                "SELECT max(millis), ? - coalesce(max(ticked_at), 0), max(delay_millis) FROM clock WHERE checker_id = ?",
                row -> new Tick(row.getLong(1), row.getLong(2), row.getLong(3)),
                transaction.getTimeMillis(),
                checkerId)
            .orElseThrow();
    long clockMillis =
        tick.clockMillis() + Math.max(0, Math.min(tick.wallMillis(), MAX_TICK_MILLIS));
    long delayMillis =
        Math.max(ownDelayMillis, tick.delayMillis() - (clockMillis - tick.clockMillis()));
    transaction.deferUpdate(
        "INSERT INTO clock VALUES (?, ?, ?, ?) ON CONFLICT (checker_id) DO UPDATE SET millis = excluded.millis, ticked_at = clock.ticked_at + excluded.ticked_at, delay_millis = excluded.delay_millis",
        checkerId,
        clockMillis,
        tick.wallMillis(),
        delayMillis);

    Map<String, RunningCampaign> campaigns = RunningCampaign.loadCampaigns(transaction, checkerId);
    List<RunningCampaign> loadedCampaigns = List.copyOf(campaigns.values());

    RollbackCheck.stopRolledBackCampaigns(transaction, campaigns, arrived);

    WorkerTable workers = new WorkerTable(transaction, checkerId, clockMillis);
    List<WorkerSession> sessions = new ArrayList<>(workers.saveContacts(arrived));
    campaigns.values().forEach(campaign -> countExecutedTime(campaign, sessions, clockMillis));
    new RequestRecorder(transaction, campaigns, workers, clockMillis).recordRequests(sessions);
    List<WorkerSession> leaving =
        sessions.stream().filter(session -> session.request.leaving()).toList();
    if (!leaving.isEmpty() || clockMillis / 1_000 != tick.clockMillis() / 1_000) {
      RetentionClock.advanceClock(transaction);
      workers.expireWorkers(leaving, delayMillis);
      for (RunningCampaign campaign : campaigns.values()) {
        workers.removeExpiredIds(campaign.schedule.faultNumbersByWorker.keySet());
      }
    }
    for (RunningCampaign campaign : loadedCampaigns) {
      if (!campaign.isStopped()) {
        campaign.reviewTasks();
      }
    }
    campaigns.values().removeIf(RunningCampaign::isStopped);

    sessions.addAll(waiting);
    WorkerTable.Totals totals = workers.countWorkers();
    new LeaseAllocator(transaction, campaigns.values(), totals, clockMillis)
        .allocateWorkers(sessions);
    workers.saveFreeThreads(sessions);
    List<TeamUsage> usage = new ArrayList<>();
    for (RunningCampaign campaign : loadedCampaigns) {
      campaign.saveSchedule();
      usage.add(campaign.computeUsage());
    }
    TeamTable.addUsage(transaction, usage);
    // Between the bounds, the whole fleet sends 1,000 heartbeats a second.
    long heartbeatMillis =
        Math.max(MIN_HEARTBEAT_MILLIS, Math.min(MAX_HEARTBEAT_MILLIS, totals.workerCount()));
    return new Cycle(
        Stream.concat(arrived.stream(), waiting.stream())
            .map(session -> session.createResponse(campaigns, heartbeatMillis))
            .toList(),
        campaigns.size(),
        totals.workerCount());
  }

  private static void countExecutedTime(
      RunningCampaign campaign, List<WorkerSession> sessions, long clockMillis) {
    sessions.stream()
        .map(session -> session.request.campaigns().get(campaign.id))
        .filter(Objects::nonNull)
        .mapToLong(Exchange.CampaignReport::executedMillis)
        .filter(millis -> millis > 0)
        .max()
        .ifPresent(millis -> campaign.advanceTime(clockMillis, millis));
  }
}
