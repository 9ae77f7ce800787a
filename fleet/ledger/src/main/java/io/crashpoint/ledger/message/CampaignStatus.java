package io.crashpoint.ledger.message;

import io.crashpoint.task.CampaignOutcome;
import io.crashpoint.task.CampaignProgress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stored campaign.
 *
 * @param stopCause why a campaign that has stopped has no outcome; otherwise empty
 * @param ageMillis the time since submission, on the database's clock
 * @param timeLimitMillis 0 for none
 */
public record CampaignStatus(
    String id,
    String checkerId,
    Map<String, String> labels,
    int priority,
    CampaignState state,
    String stopCause,
    long ageMillis,
    long timeLimitMillis,
    Activity activity,
    CampaignProgress progress,
    @Nullable CampaignOutcome outcome) {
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
