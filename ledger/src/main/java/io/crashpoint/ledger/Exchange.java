package io.crashpoint.ledger;

import io.crashpoint.ledger.database.Transaction;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A worker's only request to the scheduler: it is the heartbeat, delivers results and asks for
 * tasks.
 */
public final class Exchange {
  private Exchange() {}

  /**
   * A worker's whole state. A lease that it names nowhere never reached it, and is released.
   *
   * @param sequence rises with each request of the worker, so that a delayed one is ignored
   * @param freeThreadCount how many more tasks would start at once
   * @param waitMillis how long the coordinator may wait for a task before it answers
   * @param revisions by campaign that the worker has open, its last {@link CampaignNotice#revision}
   * @param leaving whether this is the worker's last request, which ends its leases
   */
  public record Request(
      String workerId,
      long sequence,
      List<Completion> completions,
      List<HeldTask> heldTasks,
      int freeThreadCount,
      long waitMillis,
      Map<String, Long> revisions,
      boolean leaving) {
    public Request {
      if (workerId.isEmpty() || workerId.length() > 100 || freeThreadCount < 0) {
        throw new IllegalArgumentException(
            "expected a workerId of 1 to 100 characters and a freeThreadCount of at least 0");
      }
      workerId = Transaction.sanitizeText(workerId);
      completions = List.copyOf(completions);
      heldTasks = List.copyOf(heldTasks);
      revisions = Map.copyOf(revisions);
    }
  }

  /**
   * A task that is running, or whose completion follows in a later request.
   *
   * @param slowStep its current step if that has lasted for seconds, and otherwise empty
   */
  public record HeldTask(Lease lease, String slowStep) {
    public HeldTask {
      Objects.requireNonNull(lease, "lease");
      slowStep = Transaction.sanitizeText(slowStep);
    }
  }

  /**
   * The durable answer.
   *
   * @param outcomes one for each completion, in order; none for a request that is ignored
   * @param stoppedTasks those that should return what they have
   * @param cancelledTasks those whose results are not needed any more
   * @param campaigns those of the request's revisions and of {@code leases} that are running
   * @param heartbeatMillis the time after which a busy worker sends its next request
   */
  public record Response(
      List<CompletionOutcome> outcomes,
      List<Lease> leases,
      List<TaskKey> stoppedTasks,
      List<TaskKey> cancelledTasks,
      Map<String, CampaignNotice> campaigns,
      long heartbeatMillis) {}

  /**
   * What a worker knows of a running campaign.
   *
   * @param revision falls only if the ledger is restored from an older copy
   * @param seriesMillis for how long the worker may continue the series without a further answer
   */
  public record CampaignNotice(long revision, long seriesMillis) {}
}
