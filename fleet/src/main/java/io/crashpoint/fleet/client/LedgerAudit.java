package io.crashpoint.fleet.client;

import io.crashpoint.explorer.RunResult;
import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.fleet.protocol.Messages;
import io.crashpoint.ledger.CampaignState;
import io.crashpoint.ledger.Completion;
import io.crashpoint.ledger.CompletionOutcome;
import io.crashpoint.scenario.config.Option;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The comparison of a campaign's stored results with the workers' own acknowledgement logs.
 *
 * @param ledgerRunCount results in the ledger
 * @param acknowledgedRunCount distinct runs that some log records as acknowledged
 * @param lostRunCount acknowledged runs that the ledger lacks, or holds with another digest
 * @param doubleCountedRunCount runs that the ledger holds twice, or reported as newly stored twice
 * @param repeatedRunCount runs that were acknowledged as duplicates
 */
public record LedgerAudit(
    long ledgerRunCount,
    long acknowledgedRunCount,
    long lostRunCount,
    long doubleCountedRunCount,
    long repeatedRunCount,
    long conflictCount) {
  /** Audits a stopped campaign; throws {@link IllegalArgumentException} for a running one. */
  public static LedgerAudit auditCampaign(
      CoordinatorClient client, String campaignId, List<Path> logFiles, Duration timeout)
      throws IOException, InterruptedException {
    Messages.CampaignProgress progress =
        CoordinatorClient.retryRequest(timeout, () -> client.fetchProgress(campaignId, 0, 0));
    if (progress.status().state() == CampaignState.RUNNING) {
      throw new IllegalArgumentException(
          "campaign " + campaignId + " is running; audit it after it has stopped");
    }
    Map<Long, Long> digestsByFirstRunId = new HashMap<>();
    BitSet ledgerRuns = new BitSet();
    long ledgerRunCount = 0;
    int lag =
        CoordinatorClient.retryRequest(timeout, () -> client.fetchSpecification(campaignId))
            .createCampaign()
            .config()
            .getInt(Option.ROUND_LAG);
    // A round is planned only after the one that is a lag earlier has all its results.
    for (int index = 0, endIndex = lag; index < endIndex; index++) {
      int roundIndex = index;
      for (byte[] batch :
          CoordinatorClient.retryRequest(timeout, () -> client.fetchRound(campaignId, roundIndex))
              .encodedBatches()) {
        List<RunResult> results = Completion.unpackResults(batch);
        digestsByFirstRunId.put(results.get(0).runId(), Completion.computeDigest(results));
        results.forEach(result -> ledgerRuns.set(Math.toIntExact(result.runId())));
        ledgerRunCount += results.size();
        endIndex = index + lag + 1;
      }
    }
    BitSet acknowledged = new BitSet();
    BitSet lost = new BitSet();
    Set<Long> storedBatches = new HashSet<>();
    long doubleCountedRunCount = ledgerRunCount - ledgerRuns.cardinality();
    long repeatedRunCount = 0;
    for (Acknowledgement entry : readLogs(logFiles)) {
      if (entry.campaignId().equals(campaignId) && entry.outcome().isAcknowledged()) {
        int firstRunId = Math.toIntExact(entry.firstRunId());
        acknowledged.set(firstRunId, firstRunId + entry.runCount());
        if (!Objects.equals(digestsByFirstRunId.get(entry.firstRunId()), entry.digest())) {
          lost.set(firstRunId, firstRunId + entry.runCount());
        }
        // A batch that was lost and then recomputed shows as stored twice.
        if (entry.outcome() == CompletionOutcome.DUPLICATE) {
          repeatedRunCount += entry.runCount();
        } else if (!storedBatches.add(entry.firstRunId())) {
          doubleCountedRunCount += entry.runCount();
        }
      }
    }
    return new LedgerAudit(
        ledgerRunCount,
        acknowledged.cardinality(),
        lost.cardinality(),
        doubleCountedRunCount,
        repeatedRunCount,
        progress.conflicts().size());
  }

  private static List<Acknowledgement> readLogs(List<Path> logFiles) throws IOException {
    List<Acknowledgement> entries = new ArrayList<>();
    for (Path file : logFiles) {
      List<String> lines = Files.readAllLines(file);
      for (int index = 0; index < lines.size(); index++) {
        String line = lines.get(index).replace("\uFEFF", "");
        try {
          if (!line.isBlank()) {
            entries.add(Acknowledgement.parseLine(line));
          }
        } catch (IOException exception) {
          throw new IllegalArgumentException(
              file + ":" + (index + 1) + ": not an acknowledgement: " + exception.getMessage(),
              exception);
        }
      }
    }
    return entries;
  }

  /**
   * Returns whether the logs cover some of the campaign, and the ledger agrees with all of them.
   */
  public boolean isClean() {
    return acknowledgedRunCount > 0
        && lostRunCount == 0
        && doubleCountedRunCount == 0
        && conflictCount == 0;
  }
}
