package io.crashpoint.ledger.message;

import io.crashpoint.ledger.database.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
   * @param campaigns what the worker knows of each campaign, by its id
   * @param pinnedProperties the system properties of its executor JVM if that is too new to be
   *     replaced; a worker with tasks then gets none with other properties
   * @param leaving whether this is the worker's last request, which ends its leases
   */
  public record Request(
      String workerId,
      long sequence,
      List<Completion> completions,
      List<HeldTask> heldTasks,
      int freeThreadCount,
      long waitMillis,
      Map<String, CampaignReport> campaigns,
      @Nullable Map<String, String> pinnedProperties,
      boolean leaving) {
    public Request {
      if (workerId.isEmpty() || workerId.length() > 100 || freeThreadCount < 0) {
        throw new IllegalArgumentException(
            "expected a workerId of 1 to 100 characters and a freeThreadCount of at least 0");
      }
      workerId = Transaction.sanitizeText(workerId);
      completions = List.copyOf(completions);
      heldTasks = List.copyOf(heldTasks);
      campaigns = Collections.unmodifiableMap(new TreeMap<>(campaigns));
    }

    /** Creates a request without {@code pinnedProperties}. */
    public Request(
        String workerId,
        long sequence,
        List<Completion> completions,
        List<HeldTask> heldTasks,
        int freeThreadCount,
        long waitMillis,
        Map<String, CampaignReport> campaigns,
        boolean leaving) {
      this(
          workerId,
          sequence,
          completions,
          heldTasks,
          freeThreadCount,
          waitMillis,
          campaigns,
          null,
          leaving);
    }
  }

  /**
   * What a worker reports of a campaign.
   *
   * @param revision the newest that it has received
   * @param open whether it has loaded the campaign's jars
   * @param executedMillis for how long, up to this request, it has executed a task of the campaign
   *     without a pause
   */
  public record CampaignReport(Revision revision, boolean open, long executedMillis) {
    public CampaignReport {
      Objects.requireNonNull(revision, "revision");
    }
  }

  /**
   * A task that is running, or whose completion follows in a later request.
   *
   * @param slowStep its current step if that has lasted for seconds, and otherwise empty
   * @param stepMillis for how long it has made no progress, also while its JVM starts or loads the
   *     campaign
   * @param maxRunCount how many runs it starts at most, until a later request is answered
   */
  public record HeldTask(Lease lease, String slowStep, long stepMillis, int maxRunCount) {
    public static final int ALL_RUNS = Integer.MAX_VALUE;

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
   * @param overdueTasks those whose current step must fail, since it outlasts the end of the search
   * @param revisions of the running campaigns that the request or {@code leases} name
   * @param servedMillis by campaign, as in {@code revisions}, the time that counts against its
   *     limit
   * @param heartbeatMillis the time after which a busy worker sends its next request
   * @param ignored whether the ledger already had this request or a later one of the worker. The
   *     response then lacks what the ledger decided, so the worker must not act on it.
   */
  public record Response(
      List<CompletionOutcome> outcomes,
      List<Lease> leases,
      List<TaskKey> stoppedTasks,
      List<TaskKey> cancelledTasks,
      List<TaskKey> overdueTasks,
      Map<String, Revision> revisions,
      Map<String, Long> servedMillis,
      long heartbeatMillis,
      boolean ignored) {
    /** Returns whether the response of a later cycle to the same request can replace this one. */
    public boolean isReplaceable() {
      return !ignored
          && Stream.of(outcomes, leases, stoppedTasks, cancelledTasks, overdueTasks)
              .allMatch(List::isEmpty);
    }
  }
}
