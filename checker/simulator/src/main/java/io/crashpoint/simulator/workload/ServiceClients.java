package io.crashpoint.simulator.workload;

import io.crashpoint.model.coverage.Precondition;
import io.crashpoint.scenario.setting.TrafficSettings;
import io.crashpoint.scenario.step.RandomStream;
import io.crashpoint.simulator.application.Bytes;
import io.crashpoint.simulator.application.Observation;
import io.crashpoint.simulator.application.ReplayHistory;
import io.crashpoint.simulator.application.WorkloadProblem;
import io.crashpoint.simulator.cluster.ClusterNode;
import io.crashpoint.simulator.node.Replica;
import io.crashpoint.simulator.run.RunContext;
import io.crashpoint.target.workload.RetryPolicy;
import io.crashpoint.target.workload.ServiceClient;
import io.crashpoint.target.workload.ServiceWorkload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The clients of a {@link ServiceWorkload}. Each call of {@link Clients} goes to an idle one, which
 * retries its unanswered command or makes a new request.
 *
 * <p>A command's result is taken from the replay. Every node's result is compared with that, so
 * this needs no support from an adapter.
 */
final class ServiceClients {
  /** Makes retries of committed commands frequent, which few failures of a node would. */
  private static final int LOST_REPLY_PERCENT = 20;

  /** Idle clients beyond the concurrent ones, so that other commands precede a retry. */
  private static final int SPARE_CLIENT_COUNT = 3;

  /** A state keeps data for each client, and its digest is computed after each command. */
  private static final int MAX_OPEN_ATTEMPT_COUNT = 64;

  /** One command or query, over all of its attempts. */
  private static final class Request {
    final Bytes bytes;
    final RetryPolicy policy;

    /** The index of its first copy in the log, or 0. */
    long firstIndex;

    Request(Bytes bytes, RetryPolicy policy) {
      this.bytes = bytes;
      this.policy = policy;
    }
  }

  /** One client, and the command that it must retry, or null. */
  private static final class Session {
    final ServiceClient client;
    @Nullable Request unanswered;

    Session(ServiceClient client) {
      this.client = client;
    }
  }

  private record Attempt(Session session, Request request) {}

  /** The success of a command at {@code index}, which {@code node} has reported. */
  private record Acknowledgement(ClusterNode node, long callId, long index) {}

  private final RunContext context;
  private final ServiceWorkload workload;
  private final ReplayCheck check;
  private final ReplayHistory history;
  private final RandomStream random;
  private final List<Session> idleSessions = new ArrayList<>();
  private final Map<Long, Request> commandsByCallId = new HashMap<>();

  /** The attempts that have neither a result nor a timeout yet. */
  private final NavigableMap<Long, Attempt> openCommandsByCallId = new TreeMap<>();

  private final NavigableMap<Long, Attempt> openQueriesByCallId = new TreeMap<>();

  /** Those whose command the replay has not applied yet, since a library may reply before that. */
  private final List<Acknowledgement> pendingAcknowledgements = new ArrayList<>();

  private final long clientIdBase;
  private long sessionCount;

  ServiceClients(
      RunContext context,
      ServiceWorkload workload,
      ReplayCheck check,
      ReplayHistory history,
      RandomStream random,
      int groupId) {
    clientIdBase = (long) groupId << Integer.SIZE;
    this.context = context;
    this.workload = workload;
    this.check = check;
    this.history = history;
    this.random = random;
  }

  /**
   * Returns the command of the call {@code callId}.
   *
   * @param sized whether the scenario chose {@code suggestedBytes}. The library may refuse that
   *     size for ever, so such a command has a client of its own and no retry
   */
  byte[] startCommand(long callId, int suggestedBytes, boolean sized) {
    Session session = sized ? createSession() : takeIdleSession();
    Request request = session.unanswered;
    if (request == null) {
      byte[] command = session.client.createCommand(new Random(random.nextLong()), suggestedBytes);
      request = new Request(new Bytes(command), session.client.getRetryPolicy(command));
      session.unanswered = request.policy == RetryPolicy.NEVER ? null : request;
    }
    if (!sized) {
      commandsByCallId.put(callId, request);
      openAttempt(openCommandsByCallId, callId, new Attempt(session, request));
    }
    return request.bytes.toArray();
  }

  /** Lets a client send a query, which runs when the call {@code callId} has succeeded. */
  void startQuery(long callId) {
    Session session = takeIdleSession();
    byte[] query =
        session.unanswered == null
            ? session.client.createQuery(new Random(random.nextLong()))
            : null;
    if (query == null) {
      idleSessions.add(session);
    } else {
      Request request = new Request(new Bytes(query), RetryPolicy.NEVER);
      openAttempt(openQueriesByCallId, callId, new Attempt(session, request));
    }
  }

  private Session takeIdleSession() {
    int candidateCount = (int) context.getSetting(TrafficSettings.CLIENTS) + SPARE_CLIENT_COUNT;
    expireOldestAttempt(openCommandsByCallId, candidateCount);
    expireOldestAttempt(openQueriesByCallId, candidateCount);
    if (idleSessions.isEmpty() || sessionCount < candidateCount) {
      return createSession();
    }
    // After a burst there are many, and the latest ones still retry soon.
    int size = idleSessions.size();
    return idleSessions.remove(size - 1 - random.nextInt(Math.min(size, candidateCount)));
  }

  /** In a burst, the client that has waited longest times out early. */
  private void expireOldestAttempt(NavigableMap<Long, Attempt> attempts, int candidateCount) {
    if (attempts.size() >= Math.max(MAX_OPEN_ATTEMPT_COUNT, candidateCount)) {
      closeAttempt(attempts, attempts.firstKey());
    }
  }

  private Session createSession() {
    return new Session(workload.createClient(clientIdBase + ++sessionCount));
  }

  private void openAttempt(Map<Long, Attempt> attempts, long callId, Attempt attempt) {
    attempts.put(callId, attempt);
    context
        .queue()
        .scheduleAfter(context.getElectionTimeouts(1), () -> closeAttempt(attempts, callId));
  }

  private void closeAttempt(Map<Long, Attempt> attempts, long callId) {
    Attempt attempt = attempts.remove(callId);
    if (attempt != null) {
      idleSessions.add(attempt.session());
    }
  }

  void handleFailure(long callId) {
    closeAttempt(openCommandsByCallId, callId);
    closeAttempt(openQueriesByCallId, callId);
  }

  /**
   * Handles the success of a call, inside the task of {@code replica}.
   *
   * @param index that of the command, or the applied index of a read
   */
  void handleSuccess(ClusterNode node, Replica replica, long callId, long index) {
    // Neither may start inside the task that replies.
    context
        .queue()
        .scheduleAfter(
            0,
            () -> {
              if (openCommandsByCallId.containsKey(callId)) {
                pendingAcknowledgements.add(new Acknowledgement(node, callId, index));
                check.runPendingChecks();
              }
              Bytes query = findQuery(callId);
              if (query != null && replica.isAlive()) {
                replica.submitWorkloadCall(driver -> driver.executeQuery(callId, query, index));
              }
            });
  }

  /** Returns the query of the call {@code callId}, or null if no client waits for one. */
  @Nullable Bytes findQuery(long callId) {
    Attempt attempt = openQueriesByCallId.get(callId);
    return attempt == null ? null : attempt.request().bytes;
  }

  /** Checks a command that {@code node} was the first to apply, after its replay. */
  void recordCommand(ClusterNode node, Observation.CommandGiven given) {
    Request request = commandsByCallId.get(given.callId());
    if (request == null || request.policy != RetryPolicy.EXACTLY_ONCE || !check.isEnabled()) {
      return;
    } else if (request.firstIndex == 0) {
      request.firstIndex = given.index();
      return;
    }
    check.recordPrecondition(Precondition.WORKLOAD_RETRY);
    if (history.isDigestChangedAt(given.index())) {
      check.reportProblem(
          node,
          WorkloadProblem.createWrongResult(
              "the command %s at index %s changed the state, although it is a retry of that at index %s"
                  .formatted(given.command(), given.index(), request.firstIndex),
              "effect of a retry"));
    }
  }

  /** Delivers the result of each acknowledged command that the replay has applied. */
  void deliverCommandResults() {
    pendingAcknowledgements.removeIf(
        pending -> !openCommandsByCallId.containsKey(pending.callId()));
    for (Acknowledgement pending : List.copyOf(pendingAcknowledgements)) {
      Bytes result = history.findResult(pending.index());
      if (result != null || !check.isEnabled()) {
        deliverCommandResult(pending.node(), pending.callId(), pending.index(), result);
      }
    }
  }

  private void deliverCommandResult(
      ClusterNode node, long callId, long index, @Nullable Bytes result) {
    Attempt attempt = openCommandsByCallId.get(callId);
    closeAttempt(openCommandsByCallId, callId);
    if (attempt == null || result == null || !check.isEnabled()) {
      return;
    }
    Request request = attempt.request();
    Bytes firstResult = history.findResult(request.firstIndex);
    if (firstResult != null && !firstResult.equals(result)) {
      check.reportProblem(
          node,
          WorkloadProblem.createWrongResult(
              "the retry at index %s returned %s, but its first copy at index %s returned %s"
                  .formatted(index, result, request.firstIndex, firstResult),
              "result of a retry"));
    } else if (request.policy == RetryPolicy.NEVER || !random.drawPercent(LOST_REPLY_PERCENT)) {
      attempt.session().unanswered = null;
      deliverResult(node, attempt, result);
    }
  }

  /** Gives a client an {@code answer} that equals the replay's. */
  void deliverQueryResult(ClusterNode node, Observation.QueryAnswered answer) {
    Attempt attempt = openQueriesByCallId.get(answer.callId());
    if (attempt != null) {
      closeAttempt(openQueriesByCallId, answer.callId());
      deliverResult(node, attempt, answer.result());
    }
  }

  private void deliverResult(ClusterNode node, Attempt attempt, Bytes result) {
    ServiceClient client = attempt.session().client;
    check.recordPrecondition(Precondition.WORKLOAD_CLIENT_RESULT);
    try {
      client.handleResult(attempt.request().bytes.toArray(), result.toArray());
    } catch (AssertionError error) {
      check.reportProblem(
          node, WorkloadProblem.createFailedAssertion("an invariant of a client", error));
    }
    check.recordGoals(client.getReachedSituations());
  }
}
