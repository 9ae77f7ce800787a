package io.crashpoint.fleet.protocol;

import io.crashpoint.explorer.CoverageMap;
import io.crashpoint.explorer.RunTask;
import io.crashpoint.ledger.Batch;
import io.crashpoint.ledger.CampaignOutcome;
import io.crashpoint.ledger.CampaignStatus;
import io.crashpoint.ledger.ResultTable;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** The bodies of requests and responses, encoded by {@link Codec}. */
public final class Messages {
  /** The header in which every request names its sender's checker build. */
  public static final String CHECKER_HEADER = "Crashpoint-Checker";

  public static final int MAX_REQUEST_BYTES = 64 << 20;

  /** The most batches that one request may complete, lease or release. */
  public static final int MAX_BATCH_COUNT = 512;

  private Messages() {}

  /**
   * A campaign to run.
   *
   * @param id chosen by the client, so that a repeated request creates no second campaign
   * @param timeLimitMillis 0 for none
   */
  public record Submission(
      String id, CampaignSpecification specification, int priority, long timeLimitMillis) {}

  /**
   * A campaign's status and its next closed rounds.
   *
   * @param workerContactStamp changes while any worker is in contact with any coordinator
   */
  public record CampaignProgress(
      CampaignStatus status,
      List<ResultTable.StoredRound> rounds,
      List<ResultTable.Conflict> conflicts,
      long workerContactStamp) {}

  /** The verdict and the HTML report of a campaign that has stopped. */
  public record ReportUpload(CampaignOutcome outcome, byte[] html) {}

  /**
   * Asks for batches. A worker sends one at least once a second.
   *
   * @param campaignId the campaign that the worker is executing; empty if it is idle
   * @param idleCount how many of the {@code batchCount} requested batches would start at once
   * @param mayWait whether the coordinator may hold the request until it has a batch
   * @param knownRoundCounts by campaign id, the number of rounds whose keys the worker has
   */
  public record LeaseRequest(
      String workerId,
      String campaignId,
      int batchCount,
      int idleCount,
      boolean mayWait,
      Map<String, Integer> knownRoundCounts) {}

  public record LeaseResponse(List<Assignment> assignments, List<KeyDelta> keyDeltas) {}

  /** The last request of a worker that stops, with the leased batches that it did not execute. */
  public record Departure(String workerId, List<Batch> batches) {}

  public record Assignment(Batch batch, List<RunTask> tasks) {}

  /** The new keys of consecutive rounds, each as big-endian 64-bit integers. */
  public record KeyDelta(String campaignId, int firstRoundIndex, List<byte[]> rounds) {
    public static byte[] encodeKeys(long[] keys) {
      ByteBuffer buffer = ByteBuffer.allocate(keys.length * Long.BYTES);
      buffer.asLongBuffer().put(keys);
      return buffer.array();
    }

    public void addToCoverage(CoverageMap coverage) {
      for (int offset = 0; offset < rounds.size(); offset++) {
        long[] keys = new long[rounds.get(offset).length / Long.BYTES];
        ByteBuffer.wrap(rounds.get(offset)).asLongBuffer().get(keys);
        coverage.addKeys(firstRoundIndex + offset, keys);
      }
    }
  }
}
