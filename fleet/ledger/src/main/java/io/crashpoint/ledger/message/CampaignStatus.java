package io.crashpoint.ledger.message;

import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import io.crashpoint.task.FindingProgress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A stored campaign.
 *
 * @param stopCause why a campaign that has stopped has no outcome; otherwise empty
 * @param ageMillis the time since submission, on the database's clock
 * @param retainedMillis the part of that time in which the ledger has committed. No wrong clock can
 *     step it, so it decides whether the campaign may be deleted.
 * @param timeLimitMillis 0 for none
 * @param oldestTask null if no task that has started is open
 * @param findingCounts see {@link #countFindings}; complete also if {@code progress} omits its
 *     findings
 */
public record CampaignStatus(
    String id,
    String checkerId,
    Map<String, String> labels,
    int priority,
    CampaignState state,
    String stopCause,
    long createdAtMillis,
    long ageMillis,
    long retainedMillis,
    long timeLimitMillis,
    Activity activity,
    GrowthAges growthAges,
    @Nullable OldestTask oldestTask,
    CampaignProgress progress,
    @Nullable CampaignOutcome outcome,
    Map<String, Long> findingCounts) {
  /** Returns the number of findings that are not muted, by severity, most severe first. */
  public static Map<String, Long> countFindings(CampaignProgress progress) {
    return progress.findings().stream()
        .filter(finding -> !finding.muted())
        .collect(
            Collectors.groupingBy(
                FindingProgress::severity, LinkedHashMap::new, Collectors.counting()));
  }

  public Position getPosition() {
    return new Position(createdAtMillis, id);
  }

  /** Orders the campaigns by submission. */
  public record Position(long createdAtMillis, String id) {
    public static final Position START = new Position(Long.MIN_VALUE, "");
  }

  /**
   * For how long workers have served a campaign without a new finding, and a new recovered state.
   */
  public record GrowthAges(long findingAgeMillis, long stateAgeMillis) {}

  /**
   * The open task whose first attempt started first.
   *
   * @param workerId empty while it waits for another attempt
   * @param lastStep the last step that was slow or failed; empty if there was none
   */
  public record OldestTask(
      TaskKey key, String workerId, long ageMillis, int attemptCount, String lastStep) {}

  /**
   * How the fleet serves a campaign.
   *
   * @param elapsedMillis the time that has counted against the time limit
   * @param resultAgeMillis the time for which workers have served it since its last result
   * @param workerCount the workers that execute its tasks
   * @param fleetSize the workers of its Crashpoint build that are in contact
   * @param workerFault the newest fault if each of those has had one since the last result;
   *     otherwise empty
   * @param workerFaultCount the attempts that a fault of their worker has ended
   * @param retriedFaultNumber the lowest number, counted from 1, of the newest fault of a worker
   *     that holds a task
   */
  public record Activity(
      long elapsedMillis,
      boolean searchEnded,
      long resultAgeMillis,
      double runsPerSecond,
      long retriedTaskCount,
      int workerCount,
      int fleetSize,
      String workerFault,
      long workerFaultCount,
      long retriedFaultNumber) {}
}
