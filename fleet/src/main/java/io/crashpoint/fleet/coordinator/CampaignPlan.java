package io.crashpoint.fleet.coordinator;

import io.crashpoint.explorer.Campaign;
import io.crashpoint.explorer.RunResult;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.explorer.plan.Planner;
import io.crashpoint.explorer.plan.Round;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.fleet.protocol.Prefetcher;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.BatchQueue;
import io.crashpoint.ledger.CampaignState;
import io.crashpoint.ledger.Ledger;
import io.crashpoint.ledger.ResultTable;
import io.crashpoint.model.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * One coordinator's planner for one campaign, fed from the ledger. Every coordinator computes the
 * same rounds, so the ledger holds only ranges of run ids, and whichever plans a round first queues
 * its batches. One thread advances the plan, another publishes it, and others read it.
 */
final class CampaignPlan {

  private static final int MAX_DELTA_BYTES = 2 << 20;
  private static final long RECOUNT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A campaign stops when it has this many errors and they are most of its runs. */
  private static final int MAX_ERROR_COUNT = 16;

  private static final long SNAPSHOT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Half a minute of work for 1,000 workers. */
  private static final int MAX_RESERVE_BATCH_COUNT = 30_000;

  private final String campaignId;

  private final Ledger ledger;
  private final Planner planner;
  private final BatchSizer sizer;
  private final Prefetcher<List<List<RunResult>>> prefetcher;
  private final SnapshotWriter snapshots;
  private final BatchReserve reserve = new BatchReserve();
  private final Map<Integer, Round> openRounds = new ConcurrentHashMap<>();
  private final Map<Integer, byte[]> encodedKeys = new ConcurrentHashMap<>();
  private volatile int closedRoundCount;
  private volatile int plannedRoundCount;
  private int publishedRoundCount;
  private long nextRecountNanos = System.nanoTime();
  private long nextSnapshotNanos = System.nanoTime();
  private boolean rebuilding = true;

  CampaignPlan(String campaignId, Campaign campaign, Ledger ledger) {
    this.campaignId = campaignId;

    this.ledger = ledger;
    planner = new Planner(campaign);
    sizer = new BatchSizer(campaign.config());
    prefetcher =
        new Prefetcher<>(
            (firstRoundIndex, maxRoundCount) ->
                ledger
                    .results()
                    .readClosedRounds(campaignId, firstRoundIndex, maxRoundCount)
                    .stream()
                    .map(ResultTable.StoredRound::unpackResults)
                    .toList(),
            List::size);
    snapshots = new SnapshotWriter(campaignId, campaign, ledger);
    planner.getOpenRounds().forEach(this::addRound);
    captureTotals();
  }

  /**
   * Closes the rounds that have all their results, plans new ones, and returns whether any closed.
   */
  boolean advancePlan() throws IOException, InterruptedException {
    List<List<RunResult>> closedRounds = prefetcher.readRounds(planner.getOpenRounds().get(0));
    for (List<RunResult> results : closedRounds) {
      Round planned = planner.closeRound(results);
      List<RunTask> tasks = Objects.requireNonNull(openRounds.remove(closedRoundCount)).tasks();
      sizer.recordCosts(tasks, results);
      addRound(planned);
      closedRoundCount = planned.index() + 1 - openRounds.size();
    }
    if (rebuilding) {
      snapshots.resetRate();
      rebuilding = prefetcher.isBehind();
    }
    if (!closedRounds.isEmpty()) {
      captureTotals();
    }
    long errorCount = planner.getTotals().getRunCount(Verdict.ERROR);
    boolean failed =
        errorCount >= MAX_ERROR_COUNT && 2 * errorCount > planner.getTotals().getCompletedCount();
    if (planner.isFinished() || failed) {
      snapshots.saveSnapshot();
      ledger
          .campaigns()
          .stopCampaign(
              campaignId, planner.isFinished() ? CampaignState.FINISHED : CampaignState.FAILED);
      return false;
    }
    return !closedRounds.isEmpty();
  }

  private void captureTotals() {
    snapshots.captureTotals(planner.getTotals(), closedRoundCount, plannedRoundCount);
  }

  /** Queues new rounds and saves the page. Its commits would delay the planner's thread. */
  void publishPlan() {
    publishRounds();
    if (System.nanoTime() - nextSnapshotNanos >= 0) {
      snapshots.saveSnapshot();
      reserve.replaceBatches(
          ledger
              .queue()
              .listUnleasedBatches(
                  campaignId, closedRoundCount, plannedRoundCount, MAX_RESERVE_BATCH_COUNT));
      nextSnapshotNanos = System.nanoTime() + SNAPSHOT_INTERVAL_NANOS;
    }
  }

  private void addRound(Round round) {
    openRounds.put(round.index(), round);
    encodedKeys.put(round.index(), Messages.KeyDelta.encodeKeys(round.newKeys()));
    plannedRoundCount = round.index() + 1;
  }

  private void publishRounds() {
    if (System.nanoTime() - nextRecountNanos >= 0) {
      // A restored ledger may lack open rounds. Publishing returns the number that it has.
      publishedRoundCount = 0;
      nextRecountNanos = System.nanoTime() + RECOUNT_INTERVAL_NANOS;
    }
    int firstIndex = Math.max(publishedRoundCount, closedRoundCount);
    List<Round> rounds =
        IntStream.range(firstIndex, plannedRoundCount)
            .mapToObj(openRounds::get)
            .takeWhile(Objects::nonNull)
            .toList();
    if (!rounds.isEmpty()) {
      List<BatchQueue.PlannedBatch> batches =
          rounds.stream().flatMap(round -> sizer.splitRound(campaignId, round).stream()).toList();
      publishedRoundCount =
          ledger.queue().publishRounds(campaignId, firstIndex, rounds.size(), batches);
    }
  }

  /** See {@link BatchQueue#leaseBatches}. */
  List<Messages.Assignment> leaseAssignments(int batchCount, int idleCount) {
    reserve.recordLeases(ledger.queue());
    List<Batch> batches =
        ledger
            .queue()
            .leaseBatches(campaignId, closedRoundCount, plannedRoundCount, batchCount, idleCount);
    batches.forEach(reserve::skipBatches);
    // The reserve may have granted the same batches while a slow ledger answered.
    batches.removeIf(reserve::isUnrecorded);
    return createAssignments(batches);
  }

  /** Leases without the ledger; see {@link BatchReserve}. */
  List<Messages.Assignment> leaseFromReserve(int batchCount, FleetMembers.Rank rank) {
    return createAssignments(reserve.leaseBatches(batchCount, rank));
  }

  private List<Messages.Assignment> createAssignments(List<Batch> batches) {
    List<Messages.Assignment> assignments = new ArrayList<>();
    for (Batch batch : batches) {
      Round round = openRounds.get(batch.roundIndex());
      if (round != null) {
        int offset = (int) (batch.firstRunId() - round.tasks().get(0).runId());
        assignments.add(
            new Messages.Assignment(
                batch, round.tasks().subList(offset, offset + batch.runCount())));
      }
    }
    return assignments;
  }

  /** Returns the keys of the planned rounds in the given range, cut off after a bounded size. */
  Messages.KeyDelta getKeys(int firstRoundIndex, int endRoundIndex) {
    List<byte[]> rounds = new ArrayList<>();
    long byteCount = 0;
    for (int index = Math.max(0, firstRoundIndex);
        index < Math.min(endRoundIndex, plannedRoundCount) && byteCount < MAX_DELTA_BYTES;
        index++) {
      byte[] keys = Objects.requireNonNull(encodedKeys.get(index));
      rounds.add(keys);
      byteCount += keys.length;
    }
    return new Messages.KeyDelta(campaignId, Math.max(0, firstRoundIndex), rounds);
  }
}
