package io.crashpoint.fleet.client;

import io.crashpoint.fleet.protocol.Acknowledgement;
import io.crashpoint.fleet.protocol.CoordinatorClient;
import io.crashpoint.ledger.TaskTable;
import io.crashpoint.ledger.message.CampaignState;
import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.TaskKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The comparison of a campaign's stored results with the workers' own acknowledgement logs.
 *
 * @param ledgerTaskCount results in the ledger
 * @param acknowledgedTaskCount distinct tasks that some log records as acknowledged
 * @param lostTaskCount acknowledged tasks that the ledger lacks, or holds with another digest
 * @param doubleCountedTaskCount tasks and merges that were acknowledged as newly stored twice
 * @param repeatedTaskCount results that were acknowledged as duplicates
 */
public record LedgerAudit(
    long ledgerTaskCount,
    long acknowledgedTaskCount,
    long lostTaskCount,
    long doubleCountedTaskCount,
    long repeatedTaskCount,
    long conflictCount) {
  /** Audits a stopped campaign; throws {@link IllegalArgumentException} for a running one. */
  public static LedgerAudit auditCampaign(
      CoordinatorClient client, String campaignId, List<Path> logFiles, Duration timeout)
      throws IOException, InterruptedException {
    if (client.retryRequest(timeout, () -> client.fetchStatus(campaignId)).state()
        == CampaignState.RUNNING) {
      throw new IllegalArgumentException(
          "campaign " + campaignId + " is running; audit it after it has stopped");
    }
    Comparison comparison = new Comparison(client, campaignId, timeout);
    for (Path file : logFiles) {
      Acknowledgement.readLog(
          file,
          entry -> {
            if (entry.campaignId().equals(campaignId)) {
              comparison.compareEntry(entry);
            }
          });
    }
    return comparison.createAudit();
  }

  /**
   * Returns whether the logs cover some of the campaign, and the ledger agrees with all of them.
   */
  public boolean isClean() {
    return acknowledgedTaskCount > 0
        && lostTaskCount == 0
        && doubleCountedTaskCount == 0
        && conflictCount == 0;
  }

  /** Holds the ledger's digests in 16 bytes a task. */
  private static final class Comparison {
    private final long[] taskIds;
    private final long[] digests;
    private final BitSet acknowledged = new BitSet();
    private final BitSet stored = new BitSet();
    private final BitSet changed = new BitSet();
    private final Set<Long> missingIds = new HashSet<>();
    private final Set<Long> mergeIds = new HashSet<>();
    private final Set<Long> conflictIds = new HashSet<>();
    private long doubleCountedCount;
    private long repeatedCount;

    Comparison(CoordinatorClient client, String campaignId, Duration timeout)
        throws IOException, InterruptedException {
      LongStream.Builder idBuilder = LongStream.builder();
      LongStream.Builder digestBuilder = LongStream.builder();
      List<TaskTable.TaskDigest> page;
      long previousId = Long.MIN_VALUE;
      do {
        TaskKey previous = new TaskKey(campaignId, previousId);
        page = client.retryRequest(timeout, () -> client.listDigests(previous));
        for (TaskTable.TaskDigest task : page) {
          idBuilder.add(task.taskId());
          digestBuilder.add(task.digest());
          if (task.conflict()) {
            conflictIds.add(task.taskId());
          }
          previousId = task.taskId();
        }
      } while (!page.isEmpty());
      taskIds = idBuilder.build().toArray();
      digests = digestBuilder.build().toArray();
    }

    void compareEntry(Acknowledgement entry) {
      if (entry.outcome().isAcknowledged()) {
        compareResult(entry);
      } else if (entry.outcome() == CompletionOutcome.CONFLICT) {
        // The ledger stores no conflict that follows the campaign's end.
        conflictIds.add(entry.taskId());
      }
    }

    private void compareResult(Acknowledgement entry) {
      int index = Arrays.binarySearch(taskIds, entry.taskId());
      if (new TaskKey(entry.campaignId(), entry.taskId()).isMerge()) {
        doubleCountedCount += mergeIds.add(entry.taskId()) ? 0 : 1;
      } else if (index < 0) {
        missingIds.add(entry.taskId());
      } else {
        acknowledged.set(index);
        changed.set(index, changed.get(index) || digests[index] != entry.digest());
        if (entry.outcome() == CompletionOutcome.DUPLICATE) {
          repeatedCount++;
        } else {
          // A task that was lost and then repeated shows as stored twice.
          doubleCountedCount += stored.get(index) ? 1 : 0;
          stored.set(index);
        }
      }
    }

    LedgerAudit createAudit() {
      long missingCount = missingIds.size();
      return new LedgerAudit(
          taskIds.length,
          acknowledged.cardinality() + missingCount,
          changed.cardinality() + missingCount,
          doubleCountedCount,
          repeatedCount,
          conflictIds.size());
    }
  }
}
