package io.crashpoint.ledger;

import io.crashpoint.ledger.message.CompletionOutcome;
import io.crashpoint.ledger.message.Exchange;
import io.crashpoint.ledger.message.Lease;
import io.crashpoint.ledger.message.Revision;
import io.crashpoint.ledger.message.TaskKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** One worker's request in a cycle, and the response that the cycle builds. */
final class WorkerSession {
  final Exchange.Request request;
  final List<CompletionOutcome> outcomes = new ArrayList<>();
  final List<Lease> leases = new ArrayList<>();
  final List<TaskKey> stoppedTasks = new ArrayList<>();
  final List<TaskKey> cancelledTasks = new ArrayList<>();
  final List<TaskKey> overdueTasks = new ArrayList<>();
  final List<OpenTask> preemptibleTasks = new ArrayList<>();

  /** See {@link Exchange.Response#ignored}. */
  boolean ignored;

  WorkerSession(Exchange.Request request) {
    this.request = request;
  }

  String getWorkerId() {
    return request.workerId();
  }

  /** Returns whether the worker has an attempt at {@code key}, and so would start no other. */
  boolean holdsTask(TaskKey key) {
    return request.heldTasks().stream().anyMatch(held -> held.lease().getKey().equals(key));
  }

  boolean hasOpened(String campaignId) {
    Exchange.CampaignReport report = request.campaigns().get(campaignId);
    return report != null && report.open();
  }

  /**
   * Returns whether a task with {@code systemProperties} suits the worker's only executor JVM. To
   * replace that JVM costs the worker its compiled code, and a wait for all of its tasks.
   *
   * @param fallback whether no campaign with the pinned properties has a task for the worker
   */
  boolean acceptsProperties(Map<String, String> systemProperties, boolean fallback) {
    if (!leases.isEmpty()) {
      return leases.get(0).systemProperties().equals(systemProperties);
    }
    Map<String, String> pinnedProperties = request.pinnedProperties();
    return pinnedProperties == null
        || pinnedProperties.equals(systemProperties)
        || (fallback && request.heldTasks().isEmpty());
  }

  int countFreeThreads() {
    return request.leaving() ? 0 : request.freeThreadCount() - leases.size();
  }

  Exchange.Response createResponse(Map<String, RunningCampaign> campaigns, long heartbeatMillis) {
    Map<String, Revision> revisions = new HashMap<>();
    Map<String, Long> servedMillis = new HashMap<>();
    Stream.concat(request.campaigns().keySet().stream(), leases.stream().map(Lease::campaignId))
        .map(campaigns::get)
        .filter(Objects::nonNull)
        .forEach(
            campaign -> {
              revisions.put(campaign.id, campaign.schedule.getRevision());
              servedMillis.put(campaign.id, campaign.schedule.servedMillis);
            });
    return new Exchange.Response(
        outcomes,
        leases,
        stoppedTasks,
        cancelledTasks,
        overdueTasks,
        revisions,
        servedMillis,
        heartbeatMillis,
        ignored);
  }
}
